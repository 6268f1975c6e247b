package io.sluice.storage.source;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.parquet.ParquetFile;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.TransientMemory;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Recently parsed footers, which a node's catalog and segment cache share. It uses only free
 * memory, and gives all of it back on the first request. Thread-safe.
 */
public final class FooterCache {
  private static final int CAPACITY_DIVISOR = 16;

  private static final class Entry {
    final ParquetFooter footer;

    /** One of the file's parts, which all leave together. Null if none has been opened. */
    volatile @Nullable Long partId;

    Entry(ParquetFooter footer) {
      this.footer = footer;
    }
  }

  private final ObjectStore store;
  private final MemoryPool pool;
  private final CacheMemory memory;
  private final CacheMemory verificationMemory;
  private final Cache<StoredObject, Entry> footers;
  private final SharedInstances<BoundRanges.Key, BoundRanges> boundRanges = new SharedInstances<>();
  private final SharedInstances<ParquetSource.Key, ParquetSource> sources = new SharedInstances<>();
  private final TransientMemory parseMemory;
  private final TransientMemory openMemory;
  private final ContradictionRegistry contradictions = new ContradictionRegistry();
  private final VerifiedChunks verifiedChunks = new VerifiedChunks();

  public FooterCache(ObjectStore store, MemoryPool pool) {
    this.store = store;
    this.pool = pool;
    this.parseMemory = new TransientMemory(pool, store.getStallMonitor());
    this.openMemory = new TransientMemory(pool, store.getStallMonitor());
    this.footers =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(pool.getCapacityBytes() / CAPACITY_DIVISOR)
            .weigher((StoredObject _, Entry entry) -> getWeight(entry.footer))
            .removalListener(this::releaseFooter)
            .build();
    this.memory = pool.registerCache((_, _) -> evictAll());
    this.verificationMemory = pool.registerCache((_, _) -> 0);
  }

  public ObjectStore getStore() {
    return store;
  }

  ContradictionRegistry getContradictions() {
    return contradictions;
  }

  VerifiedChunks getVerifiedChunks() {
    return verifiedChunks;
  }

  SharedInstances<BoundRanges.Key, BoundRanges> getBoundRanges() {
    return boundRanges;
  }

  SharedInstances<ParquetSource.Key, ParquetSource> getSources() {
    return sources;
  }

  /** Returns the memory of the {@link FileVerifier}s, which no query owns. */
  CacheMemory getVerificationMemory() {
    return verificationMemory;
  }

  public MemoryPool getPool() {
    return pool;
  }

  /** Returns the memory of steps that parse the metadata in one file. */
  public TransientMemory getParseMemory() {
    return parseMemory;
  }

  /** Returns the memory of steps that hold the footers of several files at once. */
  TransientMemory getOpenMemory() {
    return openMemory;
  }

  /** Returns the footer of {@code object}, blocking while it is read. */
  public ParquetFooter getFooter(StoredObject object) {
    if (footers.getIfPresent(object) instanceof Entry cached) {
      return cached.footer;
    }
    ReadableObject input = store.openObject(object);
    ParquetFooter footer =
        input.runReads(() -> {
          try (ParquetFile file = new ParquetFile(object, input)) {
            return file.readFooter(parseMemory);
          }
        });
    if (memory.tryReserve(getWeight(footer))) {
      footers.put(object, new Entry(footer));
    }
    return footer;
  }

  /** Records that the file {@code object} has the part {@code partId}. */
  void recordPart(StoredObject object, long partId) {
    if (footers.getIfPresent(object) instanceof Entry cached) {
      cached.partId = partId;
    }
  }

  /**
   * Removes the footers of {@code partIds}, since their bounds are values of deleted rows. Also
   * removes those without a known part, such as the footers of delete files.
   */
  public void removeParts(LongPredicate partIds) {
    footers
        .asMap()
        .values()
        .removeIf(entry -> !(entry.partId instanceof Long id) || partIds.test(id));
  }

  private void releaseFooter(
      @Nullable StoredObject unusedObject, @Nullable Entry entry, RemovalCause unusedCause) {
    memory.release(getWeight(requireNonNull(entry).footer));
  }

  long evictAll() {
    long reservedBytes = memory.getReservedBytes();
    footers.invalidateAll();
    return Math.max(0, reservedBytes - memory.getReservedBytes());
  }

  private static int getWeight(ParquetFooter footer) {
    return (int) Math.min(footer.estimateRetainedBytes(), Integer.MAX_VALUE);
  }
}
