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
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.CredentialRegistry;
import io.sluice.storage.store.RoutingObjectStore;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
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
    this.store = new RoutingObjectStore(locations.values(), config.s3());
    this.footers = new FooterCache(store, pool);
    long stateBytes = config.diskCacheBytes() / StateStore.SHARE_DIVISOR;
    this.diskTier = openTier(config, "", config.diskCacheBytes() - stateBytes, pool);
    this.stateTier = openTier(config, "states", stateBytes, pool);
    this.segmentCache =
        new SegmentCache(footers, diskTier, stateTier, pool, clock, ioExecutor, timer);
  }

  /** Lists all tables and reads their footers. Blocks. */
  public RefreshingCatalog openCatalog(String tenantColumn) {
    return openCatalog(tenantColumn, PhysicalDesign.INFERRED);
  }

  /** The same, with a declared {@code design}. */
  public RefreshingCatalog openCatalog(String tenantColumn, PhysicalDesign design) {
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
    return new CacheReader(segmentCache);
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
