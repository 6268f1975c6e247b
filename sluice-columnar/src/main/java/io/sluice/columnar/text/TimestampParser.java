package io.sluice.columnar.text;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeZones;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates, times and timestamps: ISO 8601, month-day-year with slashes, and month names, each
 * with an optional offset, zone name and era.
 */
final class TimestampParser {
  private static final int ABSENT = -1;
  private static final int MAX_DIGIT_COUNT = 9;
  private static final int MAX_OFFSET_HOURS = 15;

  private final DataType type;
  private final String text;
  private int position;
  private int year = ABSENT;
  private int month = ABSENT;
  private int day = ABSENT;
  private long timeOfDay = ABSENT;
  private boolean beforeCommonEra;
  private @Nullable ZoneId explicitZone;

  private TimestampParser(DataType type, String text) {
    this.type = type;
    this.text = text;
  }

  static long parseTemporal(DataType type, String text, ZoneId sessionZone) {
    int infinitySign =
        switch (text.strip().toLowerCase(Locale.ROOT)) {
          case "infinity", "+infinity" -> 1;
          case "-infinity" -> -1;
          default -> 0;
        };
    if (infinitySign != 0 && type.isDateOrTimestamp()) {
      return Dates.createInfinity(type.kind(), infinitySign);
    }
    TimestampParser parser = new TimestampParser(type, text);
    parser.readFields();
    return parser.computeValue(sessionZone);
  }

  private void readFields() {
    while (position < text.length()) {
      char character = peekCharacter();
      if (TextParser.isDigit(character)) {
        readNumericField();
      } else if (Character.isWhitespace(character) || character == ',') {
        position++;
      } else if (character == '-' && month != ABSENT && year == ABSENT) {
        position++;
      } else if (character == '+' || character == '-') {
        readOffset();
      } else {
        readWord();
      }
    }
  }

  private long computeValue(ZoneId sessionZone) {
    if (type.kind() == TypeKind.TIME) {
      requireSyntax(timeOfDay != ABSENT);
      return timeOfDay;
    }
    requireSyntax(year != ABSENT && month != ABSENT && day != ABSENT);
    requireRange(year > 0);
    long epochDay = Dates.createDate(beforeCommonEra ? 1L - year : year, month, day);
    if (type.kind() == TypeKind.DATE) {
      return epochDay;
    }
    long localTime = epochDay * Dates.MICROS_PER_DAY + Math.max(timeOfDay, 0);
    return type.kind() == TypeKind.TIMESTAMP
        ? localTime
        : new ZoneConverter(explicitZone != null ? explicitZone : sessionZone)
            .convertToInstant(localTime);
  }

  private void readNumericField() {
    int start = position;
    int number = readNumber();
    int digitCount = position - start;
    char separator = peekCharacter();
    if (separator == ':') {
      readTime(number);
    } else if (month == ABSENT
        && (separator == '-' || separator == '/' || separator == '.')
        && TextParser.isDigit(peekCharacter(1))) {
      readDate(number, digitCount, separator);
    } else if (digitCount == 8 && year == ABSENT) {
      setDate(number / 10_000, number / 100 % 100, number % 100);
    } else if (digitCount == 6 && (day != ABSENT || type.kind() == TypeKind.TIME)) {
      setTime(number / 10_000, number / 100 % 100, number % 100);
    } else if (digitCount <= 2 && day == ABSENT) {
      day = number;
      position += separator == '-' ? 1 : 0;
    } else {
      requireSyntax(year == ABSENT);
      year = expandYear(number, digitCount);
    }
  }

  private void readDate(int first, int firstDigitCount, char separator) {
    position++;
    int second = readNumber();
    requireSyntax(skipCharacter(separator));
    int start = position;
    int third = readNumber();
    if (firstDigitCount > 2) {
      setDate(first, second, third);
    } else {
      setDate(expandYear(third, position - start), first, second);
    }
  }

  private void readTime(int hour) {
    position++;
    int minute = readNumber();
    setTime(hour, minute, skipCharacter(':') ? readNumber() : 0);
  }

  private void setDate(int year, int month, int day) {
    this.year = year;
    this.month = month;
    this.day = day;
  }

  /** Sets the time of day, adding the fraction of a second that follows, if any. */
  private void setTime(int hour, int minute, int second) {
    requireSyntax(timeOfDay == ABSENT);
    long fraction = 0;
    if (skipCharacter('.')) {
      for (long weight = 100_000_000; TextParser.isDigit(peekCharacter()); weight /= 10) {
        fraction += weight * (text.charAt(position++) - '0');
      }
    }
    requireRange(hour <= 24 && minute < 60 && second <= 60);
    timeOfDay =
        (3600L * hour + 60L * minute + second) * Dates.MICROS_PER_SECOND
            + (long) Math.rint(fraction / 1000.0);
    requireRange(timeOfDay <= Dates.MICROS_PER_DAY);
  }

  private void readOffset() {
    int sign = text.charAt(position++) == '-' ? -1 : 1;

    int start = position;
    int hours = readNumber();
    int minutes = 0;
    int seconds = 0;
    if (position - start > 2) {
      minutes = hours % 100;
      hours /= 100;
    } else if (skipCharacter(':')) {
      minutes = readNumber();
      seconds = skipCharacter(':') ? readNumber() : 0;
    }
    requireRange(hours <= MAX_OFFSET_HOURS && minutes < 60 && seconds < 60);
    explicitZone = ZoneOffset.ofTotalSeconds(sign * (3600 * hours + 60 * minutes + seconds));
  }

  private void readWord() {
    int start = position;
    while (Character.isLetter(peekCharacter())) {
      position++;
    }
    String word = text.substring(start, position).toLowerCase(Locale.ROOT);
    switch (word) {
      case "t", "ad", "at" -> {}
      case "bc" -> beforeCommonEra = true;
      case "am", "pm" -> {
        long halfDay = Dates.MICROS_PER_DAY / 2;
        requireRange(timeOfDay != ABSENT && timeOfDay < halfDay + Dates.MICROS_PER_HOUR);
        timeOfDay = timeOfDay % halfDay + (word.equals("pm") ? halfDay : 0);
      }
      case "epoch" -> {
        setDate(1970, 1, 1);
        explicitZone = ZoneOffset.UTC;
      }
      case "now", "today", "tomorrow", "yesterday" ->
          throw QueryException.createUnsupported("%s value \"%s\"".formatted(type, text));
      default -> readName(word, start);
    }
  }

  private void readName(String word, int start) {
    if (word.length() >= 3) {
      String prefix = word.toUpperCase(Locale.ROOT);
      for (Month candidate : Month.values()) {
        if (candidate.name().startsWith(prefix)) {
          month = candidate.getValue();
          position += peekCharacter() == '-' ? 1 : 0;
          return;
        }
      }
      if (Arrays.stream(DayOfWeek.values()).anyMatch(name -> name.name().startsWith(prefix))) {
        return;
      }
    }
    while (position < text.length() && !Character.isWhitespace(peekCharacter())) {
      position++;
    }
    explicitZone = TimeZones.findZone(text.substring(start, position));
    requireSyntax(explicitZone != null);
  }

  private int readNumber() {
    int start = position;
    int number = 0;
    while (TextParser.isDigit(peekCharacter())) {
      number = 10 * number + (text.charAt(position++) - '0');
    }
    requireSyntax(position > start);
    requireRange(position - start <= MAX_DIGIT_COUNT);
    return number;
  }

  private static int expandYear(int year, int digitCount) {
    return digitCount > 2 ? year : year + (year < 70 ? 2000 : 1900);
  }

  private boolean skipCharacter(char expected) {
    boolean found = peekCharacter() == expected;
    position += found ? 1 : 0;
    return found;
  }

  private char peekCharacter() {
    return peekCharacter(0);
  }

  private char peekCharacter(int distance) {
    return position + distance < text.length() ? text.charAt(position + distance) : '\0';
  }

  private void requireSyntax(boolean condition) {
    if (!condition) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for type %s: \"%s\"".formatted(type, text));
    }
  }

  private void requireRange(boolean condition) {
    if (!condition) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
  }
}
