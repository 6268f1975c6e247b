package io.sluice.columnar;

/** The representation of INTERVAL: months and days in the high word, microseconds in the low. */
public final class Intervals {
  public static final long MICROS_PER_DAY = 86_400_000_000L;
  public static final int DAYS_PER_MONTH = 30;

  private Intervals() {}

  public static long packHighWord(int months, int days) {
    return ((long) months << 32) | Integer.toUnsignedLong(days);
  }

  /** Returns whether the fields are those with which PostgreSQL represents an infinity. */
  public static boolean isInfinite(long months, long days, long micros) {
    return months == days
        && ((days == Integer.MIN_VALUE && micros == Long.MIN_VALUE)
            || (days == Integer.MAX_VALUE && micros == Long.MAX_VALUE));
  }

  public static int getMonths(long highWord) {
    return (int) (highWord >> 32);
  }

  public static int getDays(long highWord) {
    return (int) highWord;
  }

  /**
   * Returns the whole days of the interval's span, with 30-day months. Intervals are ordered by
   * this value and then by {@link #getSpanMicros}.
   */
  public static long getSpanDays(long highWord, long micros) {
    return countDays(highWord) + Math.floorDiv(micros, MICROS_PER_DAY);
  }

  /** Returns the part of the span that {@link #getSpanDays} leaves, from 0 up to one day. */
  public static long getSpanMicros(long micros) {
    return Math.floorMod(micros, MICROS_PER_DAY);
  }

  /**
   * Returns the span in microseconds. From 100 million days on, all spans of one sign have the same
   * result.
   */
  public static long getSaturatedSpan(long highWord, long micros) {
    long days = getSpanDays(highWord, micros);
    return Math.abs(days) < 100_000_000
        ? days * MICROS_PER_DAY + getSpanMicros(micros)
        : (days >> 63) ^ Long.MAX_VALUE;
  }

  /** Returns the days of {@code highWord}, with 30-day months. */
  public static long countDays(long highWord) {
    return (long) getMonths(highWord) * DAYS_PER_MONTH + getDays(highWord);
  }
}
