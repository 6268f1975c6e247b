package io.sluice.execution.candidate;

import io.sluice.execution.operator.FastPath;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * The bounds of {@link CandidateSearch} in one partition: the total of each bucket, and the N
 * greatest amounts of different buckets, which therefore belong to different groups.
 */
final class BucketTotals {
  static final int BUCKET_BITS = 15;
  static final int BUCKET_COUNT = 1 << BUCKET_BITS;

  /** With a greater limit, too many buckets would be candidates. */
  private static final int MAX_LIMIT = BUCKET_COUNT / 16;

  /** An {@link Amount} with its entries in both collections. */
  private static final int BYTES_PER_TOP_AMOUNT = 128;

  private record Amount(long value, int bucket) {}

  private final long limit;
  private final long[] totals = new long[BUCKET_COUNT];
  private final long[] candidateWords = new long[CandidateBitmap.WORD_COUNT];

  /** Has the buckets with any state, since a total of 0 may be in the result. */
  private final long[] usedWords = new long[CandidateBitmap.WORD_COUNT];

  private final Map<Integer, Amount> topAmountsByBucket = new HashMap<>();
  private final TreeSet<Amount> topAmounts =
      new TreeSet<>(Comparator.comparingLong(Amount::value).thenComparingInt(Amount::bucket));

  /** The least of {@link #topAmounts} once they are {@link #limit}, and 0 before. */
  private long lowerBound;

  /** False once an amount is negative or exceeds 63 bits, which voids all partitions' bounds. */
  private boolean hasBounds;

  BucketTotals(long limit) {
    this.limit = limit;
    this.hasBounds = limit > 0 && limit <= MAX_LIMIT;
  }

  static long estimateBytes(long limit) {
    return Long.BYTES * (BUCKET_COUNT + 4L * CandidateBitmap.WORD_COUNT)
        + BYTES_PER_TOP_AMOUNT * Math.min(limit, MAX_LIMIT);
  }

  void addAmounts(long[] buckets, long[] amounts, int rowCount) {
    if (!hasBounds) {
      return;
    }
    long signs = 0;
    for (int row = 0; row < rowCount; row++) {
      int bucket = (int) buckets[row];
      long amount = amounts[row];
      totals[bucket] += amount;
      usedWords[bucket >>> 6] |= 1L << bucket;
      signs |= amount | totals[bucket];
      if (amount > lowerBound) {
        addTopAmount(new Amount(amount, bucket));
      }
    }
    hasBounds = signs >= 0;
  }

  /** Takes the bits of sums above their lowest word. */
  void checkCarries(long[] carries, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      hasBounds &= carries[row] == 0;
    }
  }

  /** Makes candidates of the sums without values, whose result may be a NULL that sorts first. */
  void markEmptySums(long[] buckets, long[] valueCounts, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (valueCounts[row] == 0) {
        candidateWords[(int) buckets[row] >>> 6] |= 1L << buckets[row];
      }
    }
  }

  /** Returns a bit for each bucket, which is set if it may have one of the top groups. */
  long[] findCandidates(int partitionCount) {
    if (!hasBounds) {
      FastPath.UNBOUNDED_CANDIDATES.recordUse();
      Arrays.fill(candidateWords, -1L);
      return candidateWords;
    }
    for (int index = 0; lowerBound == 0 && index < usedWords.length; index++) {
      candidateWords[index] |= usedWords[index];
    }
    long minTotal = Math.max(1, Math.ceilDiv(lowerBound, partitionCount));
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (totals[bucket] >= minTotal) {
        candidateWords[bucket >>> 6] |= 1L << bucket;
      }
    }
    return candidateWords;
  }

  private void addTopAmount(Amount amount) {
    Amount previous = topAmountsByBucket.get(amount.bucket());
    if (previous != null && previous.value() >= amount.value()) {
      return;
    }
    if (previous != null) {
      topAmounts.remove(previous);
    } else if (topAmounts.size() == limit) {
      topAmountsByBucket.remove(topAmounts.removeFirst().bucket());
    }
    topAmounts.add(amount);
    topAmountsByBucket.put(amount.bucket(), amount);
    lowerBound = topAmounts.size() == limit ? topAmounts.first().value() : 0;
  }
}
