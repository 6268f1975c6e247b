package io.sluice.execution.exchange;

import io.sluice.columnar.VectorHasher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps hashes to the partitions of an attempt, so that a slow worker gets fewer keys. All exchanges
 * among the workers of an attempt use the same shares, and so put equal keys in the same partition.
 *
 * @param percents by worker, how many of the hashes that select it are not passed on to another
 *     partition; empty if all are kept. Nobody may modify the array
 */
public record HashShares(byte[] percents) {
  public static final HashShares EQUAL = new HashShares(new byte[0]);

  private static final int FULL_PERCENT = 100;

  /** A worker keeps some keys, by which its speed is measured. */
  private static final int MIN_PERCENT = 10;

  /** A smaller difference may be noise, and gains less than passing hashes on costs. */
  private static final double MIN_SLOWDOWN = 1.25;

  private static final int MAX_PASS_COUNT = 8;

  /** Returns the shares of workers that take {@code slowdowns} times as long as the median one. */
  public static HashShares createForSlowdowns(double[] slowdowns) {
    double reference = Math.max(1, Arrays.stream(slowdowns).min().orElse(1));
    byte[] percents = new byte[slowdowns.length];
    boolean isEqual = true;
    for (int index = 0; index < percents.length; index++) {
      double slowdown = slowdowns[index] / reference;
      isEqual &= slowdown < MIN_SLOWDOWN;
      percents[index] =
          (byte)
              (slowdown < MIN_SLOWDOWN
                  ? FULL_PERCENT
                  : Math.max(MIN_PERCENT, (int) (FULL_PERCENT / slowdown)));
    }
    return isEqual ? EQUAL : new HashShares(percents);
  }

  /**
   * Returns the partition of {@code hash}. The hash is mixed again, so that the rows of a partition
   * still differ in every bit that a hash table may use.
   */
  int choosePartition(long hash, int partitionCount) {
    long mixed = hash * 0xD6E8FEB86659FD93L;
    int partition = (int) Math.unsignedMultiplyHigh(mixed, partitionCount);
    for (int pass = 0; percents.length > 0 && pass < MAX_PASS_COUNT; pass++) {
      int percent = percents[partition % percents.length];
      if (percent == FULL_PERCENT) {
        break;
      }
      mixed = VectorHasher.hashLong(mixed + 1);
      if ((((mixed & 0xFFFF) * FULL_PERCENT) >>> Short.SIZE) < percent) {
        break;
      }
      partition = (int) Math.unsignedMultiplyHigh(mixed, partitionCount);
    }
    return partition;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HashShares shares && Arrays.equals(percents, shares.percents);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(percents);
  }
}
