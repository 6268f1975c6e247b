package io.sluice.cluster.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.api.QueryHandle;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.SnapshotSizes;
import io.sluice.storage.catalog.Split;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the manifests that unfinished queries retain and the catalog no longer has. They are
 * measured whenever a query meets a new snapshot, and beyond a share of the pool the oldest queries
 * fail. Thread-safe.
 */
final class RetainedManifests {
  private static final int POOL_DIVISOR = 3;

  /** {@code generation} counts the snapshots before the one of the query's start. */
  private record Reader(
      long sequenceId, QueryHandle query, List<List<Split>> splits, long generation) {}

  private final long limitBytes;
  private final Map<Long, Reader> readers = new ConcurrentHashMap<>();

  /** What is reserved for each query that was old at the latest measurement. */
  private final Map<Long, Long> reservedBytes = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private final MemoryAccount memory;

  /** Identifies the latest snapshot without retaining it. */
  private volatile int snapshotHash;

  private volatile long generation;

  RetainedManifests(MemoryPool pool) {
    this.limitBytes = pool.getCapacityBytes() / POOL_DIVISOR;
    this.memory = pool.createQueryMemory().createAccount();
  }

  /** Records what a query reads, in place of what an earlier plan of it did. */
  void retainSplits(
      long sequenceId, QueryHandle query, List<List<Split>> splits, CatalogSnapshot latest) {
    if (System.identityHashCode(latest) != snapshotHash) {
      releaseSplits(sequenceId);
      measureReaders(latest);
    }
    readers.put(sequenceId, new Reader(sequenceId, query, splits, generation));
  }

  void releaseSplits(long sequenceId) {
    // A concurrent measurement checks the readers after it has recorded a reservation.
    readers.remove(sequenceId);
    if (reservedBytes.containsKey(sequenceId)) {
      releaseReservation(sequenceId);
    }
  }

  private synchronized void measureReaders(CatalogSnapshot latest) {
    if (System.identityHashCode(latest) == snapshotHash) {
      return;
    }
    snapshotHash = System.identityHashCode(latest);
    long previousGeneration = generation;
    generation = previousGeneration + 1;
    List.copyOf(reservedBytes.keySet()).forEach(this::releaseReservation);
    // The queries of the previous snapshot are many, and together retain only one version.
    List<Reader> oldReaders =
        readers.values().stream()
            .filter(reader -> reader.generation() < previousGeneration)
            .sorted(
                Comparator.comparingLong(Reader::generation)
                    .thenComparingLong(Reader::sequenceId)
                    .reversed())
            .toList();
    if (!oldReaders.isEmpty()) {
      enforceLimit(oldReaders, new SnapshotSizes.SplitCounter(latest));
    }
  }

  @GuardedBy("this")
  private void enforceLimit(List<Reader> newestFirst, SnapshotSizes.SplitCounter counter) {
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    for (Reader reader : newestFirst) {
      if (!counter.tryAddSplits(reader.splits(), bytes -> tryAddBytes(reader, bytes, sizes))) {
        reader.query().cancelQuery(createLimitError());
      }
    }
  }

  private synchronized boolean tryAddBytes(Reader reader, long bytes, LongSummaryStatistics sizes) {
    // One change, however large, fails no query, and neither does a pool that queries have filled.
    if (sizes.getSum() + bytes - Math.max(sizes.getMax(), bytes) > limitBytes) {
      return false;
    }
    sizes.accept(bytes);
    if (bytes > 0 && memory.tryReserve(bytes)) {
      reservedBytes.put(reader.sequenceId(), bytes);
      if (!readers.containsKey(reader.sequenceId())) {
        releaseReservation(reader.sequenceId());
      }
    }
    return true;
  }

  private synchronized void releaseReservation(long sequenceId) {
    if (reservedBytes.remove(sequenceId) instanceof Long bytes) {
      memory.release(bytes);
    }
  }

  private QueryException createLimitError() {
    return new QueryException(
        SqlState.SNAPSHOT_TOO_OLD,
        "the query's snapshot was dropped, because outdated snapshots exceeded their memory: limit_bytes="
            + limitBytes);
  }
}
