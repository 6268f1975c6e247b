package io.sluice.execution.candidate;

import io.sluice.plan.Ranking;

/**
 * The arithmetic of a {@link Ranking}. Each state has an <em>amount</em>, a group's is the
 * combination of those of its states, and greater amounts come first.
 */
record Amounts(Ranking.Kind kind) {
  /** A bound that excludes nothing. */
  static final long UNBOUNDED = Long.MAX_VALUE;

  /** The top-N of a greater limit exchanges all states. */
  static final int MAX_LIMIT = 2048;

  /** Returns the amount of a NULL, and of a bucket without states. */
  long getIdentity() {
    return kind == Ranking.Kind.TOTAL ? 0 : Long.MIN_VALUE;
  }

  /** Combines two amounts that are not below the identity. A total saturates. */
  long combineAmounts(long left, long right) {
    if (kind != Ranking.Kind.TOTAL) {
      return Math.max(left, right);
    }
    return left + right < 0 ? UNBOUNDED : left + right;
  }

  /** Returns what makes {@code amount} when it is combined with the smaller {@code base}. */
  long computeExcess(long amount, long base) {
    return kind == Ranking.Kind.TOTAL ? amount - base : amount;
  }
}
