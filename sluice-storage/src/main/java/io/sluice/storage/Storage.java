package io.sluice.storage;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.resource.StateStore;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.scan.CacheReader;
import io.sluice.storage.scan.TableReader;
import io.sluice.storage.segmentstore.generation.StoreDescriptor;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.segmentstore.page.DiskPageTier;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import io.sluice.storage.segmentstore.read.SegmentReader;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.CredentialRegistry;
import io.sluice.storage.store.RoutingObjectStore;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's access to its data locations: its catalog if it coordinates, its cache if it scans. */
public final class Storage implements AutoCloseable {
  /** By the prefix of their tables' names. */
  private final Map<String, String> locations = new HashMap<>();

  private final boolean guessesIcebergVersion;
  private final MemoryPool pool;
  private final Clock clock;
  private final RoutingObjectStore store;
  private final FooterCache footers;
  private final @Nullable DiskTier diskTier;
  private final @Nullable DiskTier stateTier;
  private final SegmentCache segmentCache;
  private final TableReader tableReader;

  // Null without a segment store.
  private final @Nullable StoreRoot storeRoot;
  private final @Nullable TieredPageCache pageCache;

  /** Creates the storage. This lists the disk tier, and reads nothing from the data location. */
  public Storage(
      StorageConfig config, MemoryPool pool, Clock clock, IoExecutor ioExecutor, Timer timer) {
    locations.put("", normalizeLocation(config.dataLocation()));
    config
        .schemaLocations()
        .forEach((schema, location) -> locations.put(schema + ".", normalizeLocation(location)));
    this.guessesIcebergVersion = config.guessesIcebergVersion();
    this.pool = pool;
    this.clock = clock;
    String storeLocation =
        config.segmentStoreLocation() instanceof String location
            ? normalizeLocation(location)
            : null;
    this.store =
        new RoutingObjectStore(
            Stream.concat(locations.values().stream(), Stream.ofNullable(storeLocation)).toList(),
            config.s3());
    this.footers = new FooterCache(store, pool);
    long privateBytes = storeLocation == null ? config.diskCacheBytes() : 0;
    long stateBytes = privateBytes / StateStore.SHARE_DIVISOR;
    this.diskTier = openTier(config, "", privateBytes - stateBytes, pool);
    this.stateTier = openTier(config, "states", stateBytes, pool);
    this.segmentCache =
        new SegmentCache(footers, diskTier, stateTier, pool, clock, ioExecutor, timer);

    if (storeLocation == null) {
      this.storeRoot = null;
      this.pageCache = null;
      this.tableReader = new CacheReader(segmentCache);
    } else {
      this.storeRoot = StoreRoot.openStore(storeLocation, store);
      DiskPageTier pageTier = openPageTier(config, storeRoot.getStore());
      this.pageCache = new TieredPageCache(storeRoot.getStore(), pageTier, pool, clock, ioExecutor);
      Executor logExecutor =
          storeRoot.getStore().isRemote()
              ? Thread::startVirtualThread
              : read -> ioExecutor.executeDiskRead(null, read);
      this.tableReader =
          new SegmentReader(
              storeRoot,
              pageCache,
              pageTier == null ? 0 : pageTier.getCapacityBytes(),
              footers,
              pool.getCapacityBytes(),
              clock,
              timer,
              ioExecutor,
              logExecutor);
    }
  }

  /** Lists all tables and reads their footers. Blocks. */
  public RefreshingCatalog openCatalog(String tenantColumn) {
    return openCatalog(tenantColumn, PhysicalDesign.INFERRED);
  }

  /**
   * The same, with a {@code declared} design. A segment store adds the columns by which it is
   * built, and is refused if it is for other data.
   */
  public RefreshingCatalog openCatalog(String tenantColumn, PhysicalDesign declared) {
    PhysicalDesign design =
        storeRoot == null
            ? declared
            : declared.withDefaults(
                storeRoot
                    .openGeneration(describeStore(tenantColumn))
                    .getDesignLog()
                    .readLatest()
                    .state());
    return RefreshingCatalog.openCatalog(
        locations, store, guessesIcebergVersion, tenantColumn, design, footers, pool, clock);
  }

  /** Returns the vended credentials, or null if no location is a catalog that could vend any. */
  public @Nullable CredentialRegistry findCredentialRegistry() {
    return locations.values().stream()
            .anyMatch(location -> location.startsWith(RestCatalogClient.SCHEME_PREFIX))
        ? store.getCredentials()
        : null;
  }

  public TableReader getTableReader() {
    return tableReader;
  }

  public @Nullable StoreRoot findStoreRoot() {
    return storeRoot;
  }

  public @Nullable TieredPageCache findPageCache() {
    return pageCache;
  }

  public FooterCache getFooters() {
    return footers;
  }

  /** Returns what a segment store of these tables must have been built for. */
  public StoreDescriptor describeStore(String tenantColumn) {
    return new StoreDescriptor(locations, tenantColumn);
  }

  public SegmentCache getSegmentCache() {
    return segmentCache;
  }

  @Override
  public void close() {
    store.close();
    if (diskTier != null) {
      diskTier.close();
    }
    if (stateTier != null) {
      stateTier.close();
    }
  }

  /** A local store needs no copy. */
  private static @Nullable DiskPageTier openPageTier(StorageConfig config, SegmentStore segments) {
    return segments.isRemote()
            && config.diskCacheBytes() > 0
            && config.diskCacheDirectory() instanceof Path directory
        ? new DiskPageTier(directory.resolve("pages"), config.diskCacheBytes())
        : null;
  }

  private static @Nullable DiskTier openTier(
      StorageConfig config, String subdirectory, long capacityBytes, MemoryPool pool) {
    Path root = config.diskCacheDirectory();
    if (root == null) {
      return null;
    }
    if (capacityBytes == 0) {
      DiskTier.deleteFiles(root.resolve(subdirectory));
      return null;
    }
    return new DiskTier(
        root.resolve(subdirectory), capacityBytes, pool, config.readsDiskCacheDirectly());
  }

  /** Returns {@code location} in the form that an object store takes. */
  public static String normalizeLocation(String location) {
    if (location.startsWith("file:")) {
      // Listings report plain paths, whose partition directories follow the table's location.
      return Path.of(URI.create(location.replace(" ", "%20"))).normalize().toString();
    }
    return location.contains("://")
        ? location.replaceAll("/+$", "")
        : Path.of(location).toAbsolutePath().normalize().toString();
  }
}
