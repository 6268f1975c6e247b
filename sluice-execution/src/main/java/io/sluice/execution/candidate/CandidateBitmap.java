package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Int64Vector;
import io.sluice.execution.operator.OperatorContext;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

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

  /** The bitmap merges neighboring buckets as long as it has this many bits for each listed one. */
  private static final int MIN_BITS_PER_LISTED_BUCKET = 256;

  private static final int MIN_BIT_COUNT = 1 << 15;

  private final int bucketBits;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  // Guarded by this until the completion, after which they no longer change.
  private final Int64Vector listedBuckets = new Int64Vector();
  private int activeReaderCount;
  private boolean hasAllBuckets;
  private long[] words = {};
  private int bucketShift;

  private CandidateBitmap(int bucketBits, int readerCount) {
    this.bucketBits = bucketBits;
    this.activeReaderCount = readerCount;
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

  synchronized long getRetainedBytes() {
    return listedBuckets.getRetainedBytes() + (long) Long.BYTES * words.length;
  }

  synchronized void addBuckets(Batch rows) {
    listedBuckets.appendRange(rows.getColumn(0), 0, rows.getRowCount());
  }

  /** Called once by each instance, after its last {@link #addBuckets}. */
  void finishReader() {
    synchronized (this) {
      if (--activeReaderCount > 0) {
        return;
      }
      buildWords();
    }
    completion.complete(true);
  }

  private void buildWords() {
    long bitCount =
        Math.max(MIN_BIT_COUNT, (long) MIN_BITS_PER_LISTED_BUCKET * listedBuckets.getRowCount());
    bucketShift = Math.max(0, bucketBits - (Long.SIZE - Long.numberOfLeadingZeros(bitCount - 1)));
    words = new long[(1 << (bucketBits - bucketShift)) / Long.SIZE];
    for (int row = 0; row < listedBuckets.getRowCount(); row++) {
      long bucket = listedBuckets.getLong(row);
      if (bucket == ALL_BUCKETS) {
        hasAllBuckets = true;
        Arrays.fill(words, -1);
        return;
      }
      words[(int) (bucket >>> bucketShift >>> 6)] |= 1L << (bucket >>> bucketShift);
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
        && listedBuckets.getRowCount()
            <= Math.min(
                MAX_GATHERED_BUCKET_COUNT, (1 << bucketBits) / MIN_BUCKETS_PER_GATHERED_BUCKET);
  }

  /** Writes the rows whose bucket is or is not listed to {@code rows}, and returns their number. */
  int selectRows(long[] buckets, int rowCount, boolean isListed, int[] rows) {
    int complement = isListed ? 0 : 1;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      int bit = (int) buckets[row] >>> bucketShift;
      count += ((int) (words[bit >>> 6] >>> bit) & 1) ^ complement;
    }
    return count;
  }
}
