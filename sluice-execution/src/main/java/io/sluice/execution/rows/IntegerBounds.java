package io.sluice.execution.rows;

/** The least and the greatest of some 64-bit values; {@code min > max} if there are none. */
public record IntegerBounds(long min, long max) {
  public static final IntegerBounds EMPTY = new IntegerBounds(Long.MAX_VALUE, Long.MIN_VALUE);
  public static final IntegerBounds ALL = new IntegerBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Returns {@code max - min}, at most {@link Long#MAX_VALUE}, or 0 if there are no values. */
  public long getSpan() {
    if (min > max) {
      return 0;
    }
    return max - min < 0 ? Long.MAX_VALUE : max - min;
  }
}
