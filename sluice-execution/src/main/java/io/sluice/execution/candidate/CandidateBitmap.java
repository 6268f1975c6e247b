package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.OperatorContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The buckets of a broadcast on one node. Its instances share the queue of the broadcast, so the
 * set is complete once each of them has finished reading, and is then the same on all nodes.
 * Thread-safe.
 */
final class CandidateBitmap {
  /** Stands for every bucket in a list of them. */
  static final long ALL_BUCKETS = -1;

  /** One partition merges the states of so few buckets faster than all nodes exchange them. */
  private static final int MAX_GATHERED_BUCKET_COUNT = 1 << 14;

  private static final int MIN_BUCKETS_PER_GATHERED_BUCKET = 32;

  private record Key(int spoolId) {}

  private final int bucketCount;
  private final AtomicLongArray words;
  private final AtomicInteger listedCount = new AtomicInteger();
  private final AtomicInteger activeReaderCount;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private volatile boolean hasAllBuckets;

  private CandidateBitmap(int bucketBits, int readerCount) {
    this.bucketCount = 1 << bucketBits;
    this.words = new AtomicLongArray(bucketCount / Long.SIZE);
    this.activeReaderCount = new AtomicInteger(readerCount);
  }

  /** Returns the bitmap of a spool on this node. */
  static CandidateBitmap findBitmap(int spoolId, int bucketBits, OperatorContext context) {
    int instanceCount = context.getInstanceId().localCount();
    return context
        .getQuery()
        .getSharedState(
            new Key(spoolId),
            CandidateBitmap.class,
            () -> new CandidateBitmap(bucketBits, instanceCount));
  }

  long getRetainedBytes() {
    return bucketCount / Byte.SIZE;
  }

  void addBuckets(Batch rows) {
    long[] buckets = ((Int64Vector) rows.getColumn(0).flattenInto(new Int64Vector())).getValues();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (buckets[row] == ALL_BUCKETS) {
        hasAllBuckets = true;
      } else {
        words.accumulateAndGet(
            (int) (buckets[row] >>> 6), 1L << buckets[row], (left, right) -> left | right);
      }
    }
    listedCount.addAndGet(rows.getRowCount());
  }

  /** Called once by each instance, after its last {@link #addBuckets}. */
  void finishReader() {
    if (activeReaderCount.decrementAndGet() == 0) {
      completion.complete(true);
    }
  }

  boolean isComplete() {
    return completion.isDone();
  }

  void runWhenComplete(Runnable action) {
    var _ = completion.thenRun(action);
  }

  boolean hasFewBuckets() {
    return !hasAllBuckets
        && listedCount.get()
            <= Math.min(MAX_GATHERED_BUCKET_COUNT, bucketCount / MIN_BUCKETS_PER_GATHERED_BUCKET);
  }

  /** Writes the rows whose bucket is or is not listed to {@code rows}, and returns their number. */
  int selectRows(long[] buckets, int rowCount, boolean isListed, int[] rows) {
    long allBits = hasAllBuckets ? -1 : 0;
    int complement = isListed ? 0 : 1;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count +=
          ((int) ((words.getPlain((int) buckets[row] >>> 6) | allBits) >>> buckets[row]) & 1)
              ^ complement;
    }
    return count;
  }
}
