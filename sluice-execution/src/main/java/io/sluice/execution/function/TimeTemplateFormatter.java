package io.sluice.execution.function;

import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.text.TemporalFormatter;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeField;
import io.sluice.execution.function.TimeTemplate.Item;
import io.sluice.execution.function.TimeTemplate.Keyword;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** {@code to_char} for timestamps and intervals. */
final class TimeTemplateFormatter implements RowFunction {
  private static final int NAME_WIDTH = 9;
  private static final List<String> ROMAN_MONTHS =
      List.of("I II III IV V VI VII VIII IX X XI XII".split(" "));
  private static final DateTimeFormatter ZONE_NAME = DateTimeFormatter.ofPattern("zzz", Locale.US);

  private boolean interval;
  private long epochDay;
  private int year;
  private int month;
  private int day;
  private long time;
  private long offset;

  static void registerFunctions(Registry registry) {
    for (String type : List.of("timestamptz", "timestamp", "interval")) {
      registry.addKernel(
          "to_char(" + type + ", text) text", () -> new RowKernel(new TimeTemplateFormatter()));
    }
  }

  @Override
  public void computeRow(Row row) {
    if (row.getLength(1) == 0) {
      row.returnNull();
      return;
    }
    readFields(row);
    TextBuffer buffer = row.startBuffer();
    List<Item> items = TimeTemplate.getTemplate(row).items();
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      Keyword keyword = item.keyword();
      if (keyword == null) {
        buffer.appendText(item.text());
      } else if (keyword.getDigitCount() > 0) {
        appendNumber(item, keyword, buffer);
      } else {
        appendName(row, item, keyword, buffer);
      }
    }
    row.returnBuffer();
  }

  private void readFields(Row row) {
    interval = row.getType(0).kind() == TypeKind.INTERVAL;
    if (interval) {
      int months = Intervals.getMonths(row.getHighWord(0));
      year = months / 12;
      month = months % 12;
      day = Intervals.getDays(row.getHighWord(0));
      time = row.getLowWord(0);
      return;
    }
    long local = TemporalCasts.getLocalTime(row, 0);
    offset = local - row.getLong(0);
    epochDay = Dates.getEpochDay(local);
    time = Dates.getTimeOfDay(local);
    int civilDate = Dates.computeCivilDate(epochDay);
    year = Dates.getYear(civilDate);
    month = Dates.getMonth(civilDate);
    day = Dates.getDayOfMonth(civilDate);
  }

  private void appendNumber(Item item, Keyword keyword, TextBuffer target) {
    long value = getNumber(keyword);
    if (value < 0) {
      target.appendByte('-');
    }
    long magnitude = Math.abs(value);
    target.appendPadded(
        magnitude, item.padded() || keyword.isFraction() ? keyword.getDigitCount() : 1);
    if (!item.ordinalSuffix().isEmpty()) {
      int lastDigit = magnitude / 10 % 10 == 1 || magnitude % 10 > 3 ? 0 : (int) (magnitude % 10);
      target.appendText(
          applyCase(List.of("th", "st", "nd", "rd").get(lastDigit), item.ordinalSuffix()));
    }
  }

  private long getNumber(Keyword keyword) {
    long hour = time / Dates.MICROS_PER_HOUR;
    long eraYear = interval || year > 0 ? year : 1L - year;
    long modulus = Decimals.getPowerOfTen(keyword.getDigitCount());
    return switch (keyword) {
      case HH24 -> hour;
      case HH12, HH -> hour % 12 == 0 ? 12 : hour % 12;
      case MI -> time / Dates.MICROS_PER_MINUTE % 60;
      case SS -> time / Dates.MICROS_PER_SECOND % 60;
      case SSSS, SSSSS -> time / Dates.MICROS_PER_SECOND;
      case MS, US, FF1, FF2, FF3, FF4, FF5, FF6 ->
          time % Dates.MICROS_PER_SECOND * modulus / Dates.MICROS_PER_SECOND;
      case YYYY -> eraYear;
      case YYY, YY, Y -> eraYear % modulus;
      case MM -> month;
      case DD -> day;
      case W -> (day - 1) / 7 + 1;
      case Q -> (month + 2) / 3;
      case TZM -> Math.abs(offset) / Dates.MICROS_PER_MINUTE % 60;
      case DDD ->
          interval
              ? (12L * year + month) * Intervals.DAYS_PER_MONTH + day
              : Dates.getDayOfYear(epochDay);
      case WW -> (getNumber(Keyword.DDD) - 1) / 7 + 1;
      case IYYY -> Math.abs(getDateField(TimeField.ISO_YEAR));
      case IYY, IY, I -> getNumber(Keyword.IYYY) % modulus;
      case IW -> getDateField(TimeField.WEEK);
      case ID -> getDateField(TimeField.ISO_DAY_OF_WEEK);
      case IDDD -> 7 * (getNumber(Keyword.IW) - 1) + getNumber(Keyword.ID);
      case D -> getDateField(TimeField.DAY_OF_WEEK) + 1L;
      case CC -> getDateField(TimeField.CENTURY);
      default -> epochDay + Dates.EPOCH_JULIAN_DAY;
    };
  }

  private int getDateField(TimeField field) {
    if (interval) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid format specification for an interval value: it has no calendar date");
    }
    return TimeExtraction.extractDateField(field, epochDay);
  }

  private void appendName(Row row, Item item, Keyword keyword, TextBuffer target) {
    if (keyword == Keyword.OF) {
      TemporalFormatter.appendOffset(offset, false, target);
      return;
    }
    String name =
        switch (keyword) {
          case AM, PM -> time % Dates.MICROS_PER_DAY < Dates.MICROS_PER_DAY / 2 ? "AM" : "PM";
          case AD, BC -> getDateField(TimeField.YEAR) > 0 ? "AD" : "BC";
          case MONTH, MON -> TimeTemplate.MONTH_NAMES.get(getDateField(TimeField.MONTH) - 1);
          case DAY, DY -> TimeTemplate.DAY_NAMES.get(getDateField(TimeField.ISO_DAY_OF_WEEK) - 1);
          case RM -> ROMAN_MONTHS.get(getDateField(TimeField.MONTH) - 1);
          case TZH ->
              "%s%02d".formatted(offset < 0 ? "-" : "+", Math.abs(offset) / Dates.MICROS_PER_HOUR);
          default -> getZoneName(row);
        };
    boolean abbreviated = keyword == Keyword.MON || keyword == Keyword.DY;
    target.appendText(applyCase(abbreviated ? name.substring(0, 3) : name, item.text()));
    int width =
        keyword == Keyword.MONTH || keyword == Keyword.DAY
            ? NAME_WIDTH
            : keyword == Keyword.RM ? 4 : 0;
    for (int length = name.length(); item.padded() && length < width; length++) {
      target.appendByte(' ');
    }
  }

  private static String getZoneName(Row row) {
    if (row.getType(0).kind() != TypeKind.TIMESTAMPTZ) {
      return "";
    }
    ZoneId zone = row.getCall().getZone();
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(row.getLong(0), Dates.MICROS_PER_SECOND));
    return zone.equals(ZoneOffset.UTC) ? "UTC" : ZONE_NAME.format(instant.atZone(zone));
  }

  /** Converts {@code name} to the case of {@code pattern}, unless that is mixed. */
  private static String applyCase(String name, String pattern) {
    if (Character.isLowerCase(pattern.charAt(0))) {
      return name.toLowerCase(Locale.ROOT);
    }
    return Character.isLowerCase(pattern.charAt(1)) ? name : name.toUpperCase(Locale.ROOT);
  }
}
