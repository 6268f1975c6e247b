package io.sluice.cluster.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts by the buckets of {@link QueryStatistics#LATENCY_BOUNDS}. It stores only the range of
 * buckets that it uses. Not thread-safe.
 */
public final class LatencyHistogram {
  private int firstBucket;
  private long[] counts = {};

  /** Restores the result of {@link #encodeCounts}. */
  @JsonCreator
  public static LatencyHistogram decodeCounts(long[] encoded) {
    LatencyHistogram histogram = new LatencyHistogram();
    histogram.firstBucket = (int) encoded[0];
    histogram.counts = Arrays.copyOfRange(encoded, 1, encoded.length);
    return histogram;
  }

  /** Returns the index of the first bucket, followed by the counts from that bucket on. */
  @JsonValue
  public long[] encodeCounts() {
    long[] encoded = new long[counts.length + 1];
    encoded[0] = firstBucket;
    System.arraycopy(counts, 0, encoded, 1, counts.length);
    return encoded;
  }

  public void addLatency(long elapsedNanos) {
    int bucket = QueryStatistics.findBucket(elapsedNanos);
    coverBuckets(bucket, bucket + 1);
    counts[bucket - firstBucket]++;
  }

  public void addHistogram(LatencyHistogram other) {
    if (other.counts.length > 0) {
      coverBuckets(other.firstBucket, other.firstBucket + other.counts.length);
      for (int index = 0; index < other.counts.length; index++) {
        counts[other.firstBucket - firstBucket + index] += other.counts[index];
      }
    }
  }

  public long countLatencies() {
    return Arrays.stream(counts).sum();
  }

  /** Interpolates within the bucket that holds {@code quantile}. Returns null if it is empty. */
  public @Nullable Double estimateMillis(double quantile) {
    List<Double> bounds = QueryStatistics.LATENCY_BOUNDS;
    double rank = quantile * (double) countLatencies();
    for (int index = 0; index < counts.length; index++) {
      double count = (double) counts[index];
      if (count > 0 && rank <= count) {
        int bucket = firstBucket + index;
        double lower = bucket == 0 ? 0 : bounds.get(bucket - 1);
        double upper = bucket == bounds.size() ? lower : bounds.get(bucket);
        return Math.round(1e6 * (lower + (upper - lower) * rank / count)) / 1e3;
      }
      rank -= count;
    }
    return null;
  }

  private void coverBuckets(int start, int end) {
    if (counts.length == 0) {
      firstBucket = start;
    }
    int newStart = Math.min(start, firstBucket);
    int newLength = Math.max(end, firstBucket + counts.length) - newStart;
    if (newLength > counts.length) {
      long[] grown = new long[newLength];
      System.arraycopy(counts, 0, grown, firstBucket - newStart, counts.length);
      counts = grown;
      firstBucket = newStart;
    }
  }
}
