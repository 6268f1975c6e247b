package io.sluice.storage.segmentstore.generation;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.netty.buffer.ByteBuf;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.generation.BufferManifestType.Codec;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.ManifestType;
import io.sluice.storage.segmentstore.object.DirectorySegmentStore;
import io.sluice.storage.segmentstore.object.MeteredStore;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.S3SegmentStore;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.RoutingObjectStore;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A segment store and its generations. A log of its own holds the descriptor and the id of the
 * current generation. Data objects have random ids, and lie outside the generations. Thread-safe.
 */
public final class StoreRoot {
  /** The format of manifests and data objects. A store of an earlier one is built again. */
  public static final int FORMAT_VERSION = SectionDirectory.FORMAT_VERSION;

  /** The objects that {@link #openGeneration} writes to test the store, and then deletes. */
  public static final String PROBE_PREFIX = "probes/";

  private static final String DESCRIPTOR_PREFIX = "descriptor/";
  private static final long NO_GENERATION = 0;

  private record Root(long generationId, int formatVersion, StoreDescriptor descriptor) {
    static Root decode(ByteBuf input) {
      return new Root(input.readLong(), input.readInt(), StoreDescriptor.decode(input));
    }

    void encode(ByteBuf output) {
      descriptor.encode(output.writeLong(generationId).writeInt(formatVersion));
    }
  }

  private static final ManifestType<Root, Root> ROOT_TYPE =
      BufferManifestType.createReplacing(
          new Root(NO_GENERATION, 0, new StoreDescriptor(Map.of(), "")),
          new Codec<>(Root::encode, Root::decode));

  private final MeteredStore store;
  private final LongSupplier randomIds;
  private final LoadingCache<Long, StoreGeneration> generations;
  private volatile @Nullable StoreGeneration current;

  /**
   * @param randomIds a thread-safe source of random numbers
   */
  public StoreRoot(SegmentStore store, LongSupplier randomIds) {
    this.store = new MeteredStore(store);
    this.randomIds = randomIds;
    this.generations =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofHours(1))
            .build(id -> new StoreGeneration(this.store, id, randomIds));
  }

  /**
   * Returns the store at a normalized directory or {@code s3://bucket/prefix}, without reading it.
   */
  public static StoreRoot openStore(String location, RoutingObjectStore objects) {
    return new StoreRoot(
        RoutingObjectStore.isLocal(location)
            ? new DirectorySegmentStore(Path.of(location))
            : new S3SegmentStore(objects.getS3Store(location), location),
        new SecureRandom()::nextLong);
  }

  public MeteredStore getStore() {
    return store;
  }

  /** Returns the generation that this node has last opened, if any. Does not block. */
  public @Nullable StoreGeneration findCurrent() {
    return current;
  }

  /** Reads the current generation, and returns null if the store is empty. It writes nothing. */
  public @Nullable StoreGeneration readCurrent() {
    Root root =
        new ManifestLog<>(store, DESCRIPTOR_PREFIX, ROOT_TYPE, randomIds).readLatest().state();
    return root.generationId() == NO_GENERATION || root.formatVersion() != FORMAT_VERSION
        ? null
        : getGeneration(root.generationId());
  }

  /** Returns the generation that another node has named. Does not block. */
  public StoreGeneration getGeneration(long id) {
    return current instanceof StoreGeneration known && known.getId() == id
        ? known
        : generations.get(id);
  }

  /**
   * Reads the current generation, and starts one if the store is empty. Call it regularly, to
   * notice that the store was deleted.
   *
   * @throws QueryException with SQLSTATE F0000 if the store is for other data, or does not support
   *     put-if-absent
   */
  public StoreGeneration openGeneration(StoreDescriptor descriptor) {
    return replaceGeneration(descriptor, NO_GENERATION);
  }

  /** Like {@link #openGeneration}, but starts another if the current one is {@code damagedId}. */
  public StoreGeneration replaceGeneration(StoreDescriptor descriptor, long damagedId) {
    // An instance with a cached version would not notice that the store has been deleted.
    Root root =
        new ManifestLog<>(store, DESCRIPTOR_PREFIX, ROOT_TYPE, randomIds)
            .commitDelta(latest -> planRoot(latest, descriptor, damagedId))
            .state();
    StoreGeneration generation = getGeneration(root.generationId());
    current = generation;
    return generation;
  }

  private @Nullable Root planRoot(Root latest, StoreDescriptor descriptor, long damagedId) {
    if (latest.generationId() != NO_GENERATION) {
      if (!descriptor.isCompatible(latest.descriptor())) {
        throw new QueryException(
            SqlState.CONFIG_FILE_ERROR,
            "segment store \"%s\" is for %s, but this node has %s; choose another --segment-store, or delete that one"
                .formatted(store.getLocation(), latest.descriptor(), descriptor));
      }
      if (latest.generationId() != damagedId && latest.formatVersion() == FORMAT_VERSION) {
        return null;
      }
    }
    probeStore();
    return new Root(randomIds.getAsLong() | 1, FORMAT_VERSION, descriptor);
  }

  private void probeStore() {
    ObjectKey key = new ObjectKey(PROBE_PREFIX + HexFormat.of().toHexDigits(randomIds.getAsLong()));
    boolean isExclusive =
        store.putIfAbsent(key, new byte[] {1}) && !store.putIfAbsent(key, new byte[] {2});
    store.deleteObject(key);
    if (!isExclusive) {
      throw new QueryException(
          SqlState.CONFIG_FILE_ERROR,
          "segment store \"%s\" overwrites an object in spite of \"If-None-Match: *\", so concurrent commits could lose rows"
              .formatted(store.getLocation()));
    }
  }
}
