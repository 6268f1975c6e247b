package io.sluice.columnar.text;

import io.sluice.columnar.Intervals;
import io.sluice.columnar.time.Dates;

/** Formats dates, times, timestamps and intervals. */
final class TemporalFormatter {
  private TemporalFormatter() {}

  static void appendDate(long epochDay, TextBuffer target) {
    appendEra(appendDateDigits(epochDay, target), target);
  }

  static void appendTimestamp(long timestamp, TextBuffer target) {
    appendEra(appendTimestampDigits(timestamp, target), target);
  }

  static void appendZonedTimestamp(long instant, long offset, TextBuffer target) {
    int year = appendTimestampDigits(instant + offset, target);
    appendOffset(offset, target);
    appendEra(year, target);
  }

  /** Appends a UTC offset, with minutes if they are not zero. */
  private static void appendOffset(long offsetMicros, TextBuffer target) {
    int seconds = (int) (Math.abs(offsetMicros) / Dates.MICROS_PER_SECOND);
    target.appendTwoDigits(offsetMicros < 0 ? '-' : '+', seconds / 3600);
    if (seconds % 3600 != 0) {
      target.appendTwoDigits(':', seconds / 60 % 60);
    }
    if (seconds % 60 != 0) {
      target.appendTwoDigits(':', seconds % 60);
    }
  }

  /** Appends the magnitude of {@code micros} as hours, minutes and seconds. */
  static void appendTime(long micros, TextBuffer target) {
    long hours = micros / Dates.MICROS_PER_HOUR;
    long microsOfHour = Math.abs(micros - hours * Dates.MICROS_PER_HOUR);
    int seconds = (int) (microsOfHour / Dates.MICROS_PER_SECOND);
    target.appendThreeFields(Math.abs(hours), 2, ':', seconds / 60, seconds % 60);
    long fraction = microsOfHour - seconds * Dates.MICROS_PER_SECOND;
    if (fraction != 0) {
      target.appendFraction(fraction);
    }
  }

  static void appendInterval(long highWord, long micros, TextBuffer target) {
    int months = Intervals.getMonths(highWord);
    int previous = appendIntervalPart(months / 12, " year", 0, target);
    previous = appendIntervalPart(months % 12, " mon", previous, target);
    previous = appendIntervalPart(Intervals.getDays(highWord), " day", previous, target);
    if (previous == 0 || micros != 0) {
      appendPartPrefix(micros, previous, target);
      if (micros < 0) {
        target.appendByte('-');
      }
      appendTime(micros, target);
    }
  }

  /** Appends {@code count} unless it is zero, and returns the last count that was appended. */
  private static int appendIntervalPart(int count, String unit, int previous, TextBuffer target) {
    if (count == 0) {
      return previous;
    }
    appendPartPrefix(count, previous, target);
    target.appendLong(count);
    target.appendText(unit);
    if (count != 1) {
      target.appendByte('s');
    }
    return count;
  }

  private static void appendPartPrefix(long count, int previous, TextBuffer target) {
    if (previous != 0) {
      target.appendByte(' ');
    }
    if (previous < 0 && count > 0) {
      target.appendByte('+');
    }
  }

  private static int appendTimestampDigits(long timestamp, TextBuffer target) {
    int year = appendDateDigits(Dates.getEpochDay(timestamp), target);
    target.appendByte(' ');
    appendTime(Dates.getTimeOfDay(timestamp), target);
    return year;
  }

  /** Appends the date without its era, and returns the astronomical year. */
  private static int appendDateDigits(long epochDay, TextBuffer target) {
    int civilDate = Dates.computeCivilDate(epochDay);
    int year = Dates.getYear(civilDate);
    target.appendThreeFields(
        year > 0 ? year : 1L - year,
        4,
        '-',
        Dates.getMonth(civilDate),
        Dates.getDayOfMonth(civilDate));
    return year;
  }

  private static void appendEra(int year, TextBuffer target) {
    if (year <= 0) {
      target.appendText(" BC");
    }
  }
}
