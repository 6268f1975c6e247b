package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The union of all partitions' candidate buckets on one node. Its instances share the queue of the
 * broadcast, so the union is complete once each of them has finished reading. Thread-safe.
 */
final class CandidateBitmap {
  static final int WORD_COUNT = BucketTotals.BUCKET_COUNT / Long.SIZE;

  private final AtomicLongArray words = new AtomicLongArray(WORD_COUNT);
  private final AtomicInteger activeReaderCount;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  CandidateBitmap(int readerCount) {
    this.activeReaderCount = new AtomicInteger(readerCount);
  }

  /** Returns a row with the index and the bits of each word that is not 0. */
  static Batch encodeWords(long[] words) {
    Int64Vector indexes = new Int64Vector();
    Int64Vector bits = new Int64Vector();
    for (int index = 0; index < words.length; index++) {
      if (words[index] != 0) {
        indexes.appendLong(index);
        bits.appendLong(words[index]);
      }
    }
    return new Batch(indexes.getRowCount(), new ColumnVector[] {indexes, bits});
  }

  /** Adds rows of {@link #encodeWords}. */
  void addWords(Batch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      words.accumulateAndGet(
          (int) rows.getColumn(0).getValue(row).toLong(),
          rows.getColumn(1).getValue(row).toLong(),
          (left, right) -> left | right);
    }
  }

  /** Called once by each instance, after its last {@link #addWords}. */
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

  /** Writes the rows whose bucket is a candidate to {@code rows}, and returns their number. */
  int selectRows(long[] buckets, int rowCount, int[] rows) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += (int) (words.getPlain((int) buckets[row] >>> 6) >>> buckets[row]) & 1;
    }
    return count;
  }
}
