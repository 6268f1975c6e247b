package io.sluice.columnar.time;

import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Year;

/**
 * Calendar arithmetic without allocation. Years are astronomical: year 0 is 1 BC. A <i>civil
 * date</i> packs year, month and day into one int.
 */
public final class Dates {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = Intervals.MICROS_PER_DAY;

  /** The Julian day number of 1970-01-01. */
  public static final int EPOCH_JULIAN_DAY = 2_440_588;

  /** The timestamp of 2000-01-01, from which PostgreSQL counts. */
  public static final long POSTGRES_EPOCH = 10_957 * MICROS_PER_DAY;

  public static final int MAX_YEAR = 294_000;

  /** 4714-11-24 BC, as in PostgreSQL. */
  public static final long MIN_DAY = -EPOCH_JULIAN_DAY;

  public static final long MAX_DAY = computeEpochDay(MAX_YEAR, 12, 31);
  public static final long MIN_TIMESTAMP = MIN_DAY * MICROS_PER_DAY;
  public static final long MAX_TIMESTAMP = (MAX_DAY + 1) * MICROS_PER_DAY - 1;

  private static final int DAYS_PER_ERA = 146_097;

  /** A count of 400-year eras that makes every representable year positive. */
  private static final int ERA_SHIFT = 1_000;

  /** The days from March 1 of the first shifted year to 1970-01-01. */
  private static final long DAY_SHIFT = 719_468 + (long) ERA_SHIFT * DAYS_PER_ERA;

  private Dates() {}

  public static long computeEpochDay(int year, int month, int day) {
    long marchYear = year + 400L * ERA_SHIFT - (month <= 2 ? 1 : 0);
    int marchMonth = month <= 2 ? month + 9 : month - 3;
    long yearDays = marchYear * 365 + marchYear / 4 - marchYear / 100 + marchYear / 400;
    return yearDays + (153 * marchMonth + 2) / 5 + day - 1 - DAY_SHIFT;
  }

  /** Converts with the Euclidean affine functions of Neri and Schneider. */
  public static int computeCivilDate(long epochDay) {
    long quarterDays = 4 * (epochDay + DAY_SHIFT) + 3;
    int century = (int) (quarterDays / DAYS_PER_ERA);
    int centuryQuarterDays = (int) (quarterDays - (long) century * DAYS_PER_ERA) | 3;
    int yearOfCentury = centuryQuarterDays / 1461;
    int dayOfYear = (centuryQuarterDays - yearOfCentury * 1461) >> 2;
    int monthAndDay = 2141 * dayOfYear + 197_913;
    int yearCarry = dayOfYear >= 306 ? 1 : 0;
    int year = 100 * century + yearOfCentury + yearCarry - 400 * ERA_SHIFT;
    int month = (monthAndDay >> 16) - 12 * yearCarry;
    return (year << 9) | (month << 5) | ((monthAndDay & 0xFFFF) / 2141 + 1);
  }

  public static int getYear(int civilDate) {
    return civilDate >> 9;
  }

  public static int getMonth(int civilDate) {
    return (civilDate >> 5) & 15;
  }

  public static int getDayOfMonth(int civilDate) {
    return civilDate & 31;
  }

  public static int getMonthLength(int year, int month) {
    return month == 2 ? (Year.isLeap(year) ? 29 : 28) : 30 + ((month + (month >> 3)) & 1);
  }

  /** Returns 1 for Monday to 7 for Sunday. */
  public static int getIsoDayOfWeek(long epochDay) {
    return Math.floorMod(epochDay + 3, 7) + 1;
  }

  public static int getDayOfYear(long epochDay) {
    return (int) (epochDay - computeEpochDay(getYear(computeCivilDate(epochDay)), 1, 1)) + 1;
  }

  public static int getIsoYear(long epochDay) {
    return getYear(computeCivilDate(getThursdayOfWeek(epochDay)));
  }

  public static int getIsoWeek(long epochDay) {
    return (getDayOfYear(getThursdayOfWeek(epochDay)) - 1) / 7 + 1;
  }

  public static long getEpochDay(long timestamp) {
    return Math.floorDiv(timestamp, MICROS_PER_DAY);
  }

  public static long getTimeOfDay(long timestamp) {
    return Math.floorMod(timestamp, MICROS_PER_DAY);
  }

  /** Returns the epoch day of a date from user input, or throws 22008 if it does not exist. */
  public static long createDate(long year, long month, long day) {
    if (year < -MAX_YEAR
        || year > MAX_YEAR
        || month < 1
        || month > 12
        || day < 1
        || day > getMonthLength((int) year, (int) month)) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date field value out of range: year=%d, month=%d, day=%d".formatted(year, month, day));
    }
    return checkDate(computeEpochDay((int) year, (int) month, (int) day));
  }

  /** Adds months, and moves to the end of the resulting month if it lacks the day. */
  public static long addMonths(long epochDay, long monthCount) {
    int civilDate = computeCivilDate(epochDay);
    long months = 12L * getYear(civilDate) + getMonth(civilDate) - 1 + monthCount;
    int year = (int) Math.floorDiv(months, 12);
    int month = Math.floorMod(months, 12) + 1;
    return createDate(year, month, Math.min(getDayOfMonth(civilDate), getMonthLength(year, month)));
  }

  /** Returns 1 for infinity, -1 for -infinity and 0 for a finite date or timestamp. */
  public static int getInfinitySign(TypeKind kind, long value) {
    boolean isDate = kind == TypeKind.DATE;
    return value > (isDate ? MAX_DAY : MAX_TIMESTAMP)
        ? 1
        : value < (isDate ? MIN_DAY : MIN_TIMESTAMP) ? -1 : 0;
  }

  /**
   * Returns the infinite date or timestamp with the nonzero {@code sign}. It is the value that
   * DuckDB writes to Parquet, and compares like any other.
   */
  public static long createInfinity(TypeKind kind, int sign) {
    return sign * (kind == TypeKind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE);
  }

  /** Rounds to {@code digitCount} fractional digits of a second, with halves away from zero. */
  public static long roundMicros(long micros, int digitCount) {
    long unit = Decimals.getPowerOfTen(Math.max(6 - digitCount, 0));
    return Decimals.divideRounded(micros, unit) * unit;
  }

  /** Like {@link #roundMicros}, with halves away from PostgreSQL's epoch. */
  public static long roundTimestamp(long timestamp, int digitCount) {
    return checkTimestamp(roundMicros(timestamp - POSTGRES_EPOCH, digitCount) + POSTGRES_EPOCH);
  }

  public static long checkDate(long epochDay) {
    if (epochDay < MIN_DAY || epochDay > MAX_DAY) {
      throw createRangeError("date");
    }
    return epochDay;
  }

  public static long checkTimestamp(long timestamp) {
    if (timestamp < MIN_TIMESTAMP || timestamp > MAX_TIMESTAMP) {
      throw createRangeError("timestamp");
    }
    return timestamp;
  }

  public static QueryException createRangeError(String typeName) {
    return new QueryException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }

  private static long getThursdayOfWeek(long epochDay) {
    return epochDay + 4 - getIsoDayOfWeek(epochDay);
  }
}
