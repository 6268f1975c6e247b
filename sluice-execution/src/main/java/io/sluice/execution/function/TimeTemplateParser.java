package io.sluice.execution.function;

import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.execution.function.TimeTemplate.Item;
import io.sluice.execution.function.TimeTemplate.Keyword;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;

/** {@code to_timestamp} and {@code to_date} with a template. An instance parses one value. */
final class TimeTemplateParser {
  private static final int MAX_DIGIT_COUNT = 9;

  private final String text;
  private int position;
  private int year;
  private int month = 1;
  private int day = 1;
  private int dayOfYear;
  private int isoWeek;
  private int isoDayOfWeek = 1;
  private int hour;
  private long micros;
  private boolean twelveHourClock;
  private boolean afternoon;
  private boolean beforeCommonEra;

  /** 0 if the text has no offset. */
  private int offsetSign;

  private long offset;

  private TimeTemplateParser(Row row) {
    text = row.getText(0);
    List<Item> items = TimeTemplate.getTemplate(row).items();
    for (int index = 0; index < items.size() && position < text.length(); index++) {
      Item item = items.get(index);
      Keyword keyword = item.keyword();
      Keyword next = index + 1 < items.size() ? items.get(index + 1).keyword() : null;
      if (keyword == null) {
        boolean separator = !Character.isLetterOrDigit(item.text().charAt(0));
        boolean keepsSign =
            (next == Keyword.TZH || next == Keyword.OF) && "+-".indexOf(text.charAt(position)) >= 0;
        position +=
            keepsSign || (separator && Character.isLetterOrDigit(text.charAt(position))) ? 0 : 1;
        continue;
      }
      while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
        position++;
      }
      if (keyword.getDigitCount() == 0) {
        readName(keyword);
      } else {
        readNumericField(keyword, item.padded() && next != null && next.getDigitCount() > 0);
        position += item.ordinalSuffix().length();
      }
    }
  }

  static void registerFunctions(Registry registry) {
    registry.addRowFunction(
        "to_date(text, text) date",
        row -> row.returnLong(new TimeTemplateParser(row).computeDate()));
    registry.addRowFunction(
        "to_timestamp(text, text) timestamptz",
        row ->
            row.returnLong(
                new TimeTemplateParser(row).computeInstant(row.getCall().getZoneConverter())));
  }

  private long computeDate() {
    long astronomicalYear = beforeCommonEra ? 1L - year : year;
    if (isoWeek > 0) {
      long fourthOfJanuary = Dates.createDate(astronomicalYear, 1, 4);
      return fourthOfJanuary
          - Dates.getIsoDayOfWeek(fourthOfJanuary)
          + 7L * (isoWeek - 1)
          + isoDayOfWeek;
    }
    return dayOfYear > 0
        ? Dates.createDate(astronomicalYear, 1, 1) + dayOfYear - 1
        : Dates.createDate(astronomicalYear, month, day);
  }

  private long computeInstant(ZoneConverter zone) {
    if (twelveHourClock && (hour < 1 || hour > 12)) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "hour \"" + hour + "\" is invalid for the 12-hour clock");
    }
    long hourOfDay = twelveHourClock ? hour % 12 + (afternoon ? 12 : 0) : hour;
    long local = computeDate() * Dates.MICROS_PER_DAY + hourOfDay * Dates.MICROS_PER_HOUR + micros;
    return offsetSign == 0 ? zone.convertToInstant(local) : local - offsetSign * offset;
  }

  /** A field directly before another number has its padded width; any other takes all digits. */
  private void readNumericField(Keyword keyword, boolean fixedWidth) {
    int start = position;
    int value =
        readNumber(
            keyword,
            fixedWidth || keyword.isFraction() ? keyword.getDigitCount() : MAX_DIGIT_COUNT);
    switch (keyword) {
      case YYYY, IYYY -> year = value;
      case YYY, YY, Y, IYY, IY, I ->
          year = position - start >= 4 ? value : value + getImpliedCentury(value);
      case MM -> month = Math.max(value, 1);
      case DD -> day = Math.max(value, 1);
      case DDD -> dayOfYear = checkRange(value, 366);
      case WW -> dayOfYear = 7 * (checkRange(value, 53) - 1) + 1;
      case IW -> isoWeek = checkRange(value, 53);
      case ID -> isoDayOfWeek = checkRange(value, 7);
      case HH24, HH12, HH -> {
        hour = checkRange(value, 23);
        twelveHourClock |= keyword != Keyword.HH24;
      }
      case MI -> micros += checkRange(value, 59) * Dates.MICROS_PER_MINUTE;
      case SS -> micros += checkRange(value, 59) * Dates.MICROS_PER_SECOND;
      case SSSS, SSSSS -> micros += checkRange(value, 86_399) * Dates.MICROS_PER_SECOND;
      case MS, US, FF1, FF2, FF3, FF4, FF5, FF6 ->
          micros += value * Decimals.getPowerOfTen(6 - (position - start));
      case TZM -> offset += checkRange(value, 59) * Dates.MICROS_PER_MINUTE;
      case D, Q -> {}
      default -> throw createUnsupportedError(keyword);
    }
  }

  /** A short year means the one nearest to 2020. */
  private static int getImpliedCentury(int shortYear) {
    return shortYear < 70 ? 2000 : shortYear < 100 ? 1900 : shortYear < 520 ? 2000 : 1000;
  }

  private void readName(Keyword keyword) {
    switch (keyword) {
      case AM, PM -> {
        afternoon = readChoice(keyword, List.of("AM", "PM")) == 1;
        twelveHourClock = true;
      }
      case AD, BC -> beforeCommonEra = readChoice(keyword, List.of("AD", "BC")) == 1;
      case MONTH, MON -> month = readChoice(keyword, TimeTemplate.MONTH_NAMES) + 1;
      case DAY, DY -> readChoice(keyword, TimeTemplate.DAY_NAMES);
      case TZH, OF -> {
        offsetSign = text.startsWith("-", position) ? -1 : 1;
        position += offsetSign < 0 || text.startsWith("+", position) ? 1 : 0;
        offset = checkRange(readNumber(keyword, 2), 15) * Dates.MICROS_PER_HOUR;
        if (keyword == Keyword.OF && text.startsWith(":", position)) {
          position++;
          readNumericField(Keyword.TZM, true);
        }
      }
      default -> throw createUnsupportedError(keyword);
    }
  }

  private int readChoice(Keyword keyword, List<String> names) {
    for (int index = 0; index < names.size(); index++) {
      int length = keyword == Keyword.MON || keyword == Keyword.DY ? 3 : names.get(index).length();
      if (text.regionMatches(true, position, names.get(index), 0, length)) {
        position += length;
        return index;
      }
    }
    throw createSyntaxError(keyword);
  }

  private int readNumber(Keyword keyword, int maxDigitCount) {
    int start = position;
    int end = Math.min(text.length(), start + maxDigitCount);
    while (position < end && text.charAt(position) >= '0' && text.charAt(position) <= '9') {
      position++;
    }
    if (position == start) {
      throw createSyntaxError(keyword);
    }
    return Integer.parseInt(text, start, position, 10);
  }

  private int checkRange(int value, int maxValue) {
    if (value > maxValue) {
      throw Dates.createRangeError("date/time field value %d in \"%s\"".formatted(value, text));
    }
    return value;
  }

  private QueryException createSyntaxError(Keyword keyword) {
    return new QueryException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"%s\" for \"%s\"".formatted(text.substring(position), keyword));
  }

  private static QueryException createUnsupportedError(Keyword keyword) {
    return QueryException.createUnsupported("template pattern " + keyword + " for input");
  }
}
