package io.sluice.columnar.text;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeZones;
import io.sluice.columnar.time.ZoneAbbreviations;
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
  private final ZoneId sessionZone;
  private int position;
  private int year = ABSENT;
  private int month = ABSENT;
  private int day = ABSENT;
  private long timeOfDay = ABSENT;
  private boolean beforeCommonEra;
  private boolean shortYear;
  private boolean namedMonth;
  private boolean hasMeridiem;
  private boolean hasEra;
  private boolean hasWeekday;

  /** The position after the last space or comma, or 0. */
  private int tokenStart;

  /** The value of {@link #tokenStart} when the first date field was read. */
  private int dateTokenStart;

  private @Nullable ZoneOffset offset;
  private @Nullable String zoneName;

  private TimestampParser(DataType type, String text, ZoneId sessionZone) {
    this.sessionZone = sessionZone;
    this.type = type;
    this.text = text;
  }

  static ZoneOffset parseOffset(String text) {
    TimestampParser parser = new TimestampParser(DataType.TIMESTAMPTZ, text, ZoneOffset.UTC);
    parser.requireSyntax(text.startsWith("+") || text.startsWith("-"));
    ZoneOffset offset = parser.readOffset();
    parser.requireSyntax(parser.position == text.length());
    return offset;
  }

  static long parseTemporal(DataType type, String text, ZoneId sessionZone) {
    int infinitySign =
        switch (TextParser.trimSpaces(text).toLowerCase(Locale.ROOT)) {
          case "infinity", "+infinity" -> 1;
          case "-infinity" -> -1;
          default -> 0;
        };
    if (infinitySign != 0 && type.isDateOrTimestamp()) {
      return Dates.createInfinity(type.kind(), infinitySign);
    }
    TimestampParser parser = new TimestampParser(type, text, sessionZone);
    parser.readFields();
    return parser.computeValue();
  }

  private void readFields() {
    while (position < text.length()) {
      char character = peekCharacter();
      if (!hasDateField()) {
        dateTokenStart = tokenStart;
      }
      if (TextParser.isDigit(character)) {
        readNumericField();
      } else if (TextParser.isSpace(character) || character == ',') {
        tokenStart = ++position;
      } else if (character == '-'
          && (year == ABSENT || month == ABSENT || day == ABSENT)
          && timeOfDay == ABSENT
          && position > 0
          && Character.isLetterOrDigit(text.charAt(position - 1))) {
        // A date with hyphens is one token.
        requireSyntax(tokenStart == dateTokenStart);
        position++;
      } else if (character == '+' || character == '-') {
        requireSyntax(offset == null && zoneName == null);
        offset = readOffset();
      } else {
        readWord();
      }
    }
  }

  private boolean hasDateField() {
    return year != ABSENT || month != ABSENT;
  }

  private long computeValue() {
    if (type.kind() == TypeKind.TIME) {
      requireSyntax(timeOfDay != ABSENT);
      if (hasDateField() || hasWeekday || hasEra) {
        // The date is not part of the value, but must be valid.
        computeEpochDay();
      }
      return timeOfDay;
    }
    long epochDay = computeEpochDay();
    if (type.kind() == TypeKind.DATE) {
      return epochDay;
    }
    long localTime = epochDay * Dates.MICROS_PER_DAY + Math.max(timeOfDay, 0);
    if (type.kind() == TypeKind.TIMESTAMP) {
      return Dates.checkTimestamp(localTime);
    }
    ZoneConverter zone =
        zoneName != null
            ? TimeZones.parseConverter(zoneName, sessionZone)
            : new ZoneConverter(offset != null ? offset : sessionZone);
    return Dates.checkTimestamp(zone.convertToInstant(localTime));
  }

  private long computeEpochDay() {
    requireSyntax(year != ABSENT && month != ABSENT && day != ABSENT);
    int fullYear = shortYear && !beforeCommonEra ? year + (year < 70 ? 2000 : 1900) : year;
    requireRange(fullYear > 0);
    return Dates.createDate(beforeCommonEra ? 1L - fullYear : fullYear, month, day);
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
    } else if ((digitCount == 6 || digitCount == 4)
        && ((day != ABSENT && year != ABSENT)
            || (type.kind() == TypeKind.TIME && !hasDateField()))) {
      int digits = digitCount == 4 ? 100 * number : number;
      setTime(digits / 10_000, digits / 100 % 100, digits % 100);
    } else if (digitCount >= 6) {
      setDate(number / 10_000, number / 100 % 100, number % 100);
      shortYear = digitCount == 6;
    } else {
      assignDateField(number, digitCount);
    }
  }

  /** Gives a separate number to the next field in the order month, day, year, unless it is long. */
  private void assignDateField(int number, int digitCount) {
    if (digitCount > 2 || day != ABSENT) {
      requireSyntax(year == ABSENT && (month == ABSENT || namedMonth || day != ABSENT));
      year = number;
      shortYear = digitCount <= 2;
    } else if (month == ABSENT) {
      month = number;
    } else {
      day = number;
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
      setDate(third, first, second);
      shortYear = position - start <= 2;
    }
  }

  /** Two fields are hours and minutes, or with a fraction minutes and seconds. */
  private void readTime(int leading) {
    position++;
    int trailing = readNumber();
    if (peekCharacter() == '.') {
      setTime(0, leading, trailing);
    } else {
      setTime(leading, trailing, skipCharacter(':') ? readNumber() : 0);
    }
  }

  private void setDate(int year, int month, int day) {
    requireSyntax(this.year == ABSENT && this.month == ABSENT);
    this.year = year;
    this.month = month;
    this.day = day;
  }

  /** Sets the time of day, adding the fraction of a second that follows, if any. */
  private void setTime(int hour, int minute, int second) {
    requireSyntax(timeOfDay == ABSENT);
    int start = position;
    if (skipCharacter('.')) {
      while (TextParser.isDigit(peekCharacter())) {
        position++;
      }
    }
    double fraction =
        position - start > 1 ? Double.parseDouble(text.substring(start, position)) : 0;
    requireRange(hour <= 24 && minute < 60 && second <= 60);
    timeOfDay =
        (3600L * hour + 60L * minute + second) * Dates.MICROS_PER_SECOND
            + (long) Math.rint(fraction * Dates.MICROS_PER_SECOND);
    requireRange(timeOfDay <= Dates.MICROS_PER_DAY);
  }

  private ZoneOffset readOffset() {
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
    return ZoneOffset.ofTotalSeconds(sign * (3600 * hours + 60 * minutes + seconds));
  }

  private void readWord() {
    int start = position;
    while (Character.isLetter(peekCharacter())) {
      position++;
    }
    String word = text.substring(start, position).toLowerCase(Locale.ROOT);
    switch (word) {
      case "at" -> {}
      case "t" -> readDesignatedTime();
      case "ad", "bc" -> {
        requireSyntax(!hasEra);
        hasEra = true;
        beforeCommonEra = word.equals("bc");
      }
      case "am", "pm" -> {
        requireSyntax(!hasMeridiem);
        hasMeridiem = true;
        long halfDay = Dates.MICROS_PER_DAY / 2;
        requireRange(timeOfDay != ABSENT && timeOfDay < halfDay + Dates.MICROS_PER_HOUR);
        timeOfDay = timeOfDay % halfDay + (word.equals("pm") ? halfDay : 0);
      }
      case "epoch" -> {
        requireSyntax(TextParser.trimSpaces(text).length() == word.length());
        setDate(1970, 1, 1);
        offset = ZoneOffset.UTC;
      }
      case "now", "today", "tomorrow", "yesterday" ->
          throw QueryException.createUnsupported("%s value \"%s\"".formatted(type, text));
      default -> readName(word, start);
    }
  }

  /** Reads the time that must follow ISO 8601's designator T. */
  private void readDesignatedTime() {
    while (TextParser.isSpace(peekCharacter())) {
      position++;
    }
    requireSyntax(timeOfDay == ABSENT);
    readNumericField();
    requireSyntax(timeOfDay != ABSENT);
  }

  private void readName(String word, int start) {
    if (word.length() >= 3) {
      String prefix = word.toUpperCase(Locale.ROOT);
      for (Month candidate : Month.values()) {
        if (candidate.name().startsWith(prefix)) {
          requireSyntax(!namedMonth && day == ABSENT);
          // A number before the name was the day.
          day = month;
          month = candidate.getValue();
          namedMonth = true;
          return;
        }
      }
      if (Arrays.stream(DayOfWeek.values()).anyMatch(name -> name.name().startsWith(prefix))) {
        requireSyntax(!hasWeekday);
        hasWeekday = true;
        return;
      }
    }
    while (position < text.length() && !Character.isWhitespace(peekCharacter())) {
      position++;
    }
    requireSyntax(offset == null && zoneName == null);
    zoneName = text.substring(start, position);
    requireSyntax(
        TimeZones.findZone(zoneName) != null
            || ZoneAbbreviations.findConverter(zoneName, sessionZone) != null);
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
