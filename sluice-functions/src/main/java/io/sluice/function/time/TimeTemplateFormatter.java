package io.sluice.function.time;

import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeField;
import io.sluice.columnar.time.TimeZones;
import io.sluice.columnar.time.ZoneAbbreviations;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowFunction;
import io.sluice.function.kernel.RowKernel;
import io.sluice.function.kernel.TemplateText;
import io.sluice.function.time.TimeTemplate.Item;
import io.sluice.function.time.TimeTemplate.Keyword;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** {@code to_char} for timestamps and intervals. */
public final class TimeTemplateFormatter implements RowFunction {
  private static final int NAME_WIDTH = 9;

  /** The fields whose padded width includes a minus sign. */
  private static final Set<Keyword> SIGN_IN_WIDTH =
      EnumSet.of(Keyword.DD, Keyword.DDD, Keyword.WW, Keyword.Y_YYY);

  private static final Set<Keyword> DATE_FIELDS = EnumSet.range(Keyword.Y_YYY, Keyword.RM);

  private boolean interval;
  private long epochDay;
  private int year;
  private int month;
  private int day;
  private long time;
  private long offset;

  /**
   * Whether the row's buffer holds the text of {@link #previousValue}, which time buckets repeat.
   */
  private boolean hasPreviousText;

  private long previousValue;

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("timestamptz", "timestamp", "interval")) {
      registry.addKernel(
          "to_char(" + type + ", text) text", () -> new RowKernel(new TimeTemplateFormatter()));
    }
  }

  /** Returns whether {@code template} gives the same text for all times of a day. */
  public static boolean readsOnlyDate(String template) {
    return TimeTemplate.parseTemplate(template).items().stream()
        .allMatch(item -> item.keyword() == null || DATE_FIELDS.contains(item.keyword()));
  }

  @Override
  public void computeRow(Row row) {
    if (row.getLength(1) == 0) {
      row.returnNull();
      return;
    }

    if (hasPreviousText && row.getLong(0) == previousValue) {
      row.returnBuffer();
      return;
    }
    hasPreviousText = false;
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
    hasPreviousText = !interval && row.areScalarsFrom(1);
    previousValue = hasPreviousText ? row.getLong(0) : 0;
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
    if (keyword == Keyword.Q && month == 0) {
      return;
    }
    long value = getNumber(keyword);
    if (keyword == Keyword.Y_YYY) {
      target.appendLong(getNumber(Keyword.YYYY) / 1_000);
      target.appendByte(',');
    }
    int width =
        item.padded() || keyword.isFraction() || keyword == Keyword.Y_YYY || keyword == Keyword.TZM
            ? keyword.getDigitCount()
            : 1;
    if (value < 0) {
      target.appendByte('-');
      width -= keyword.isFraction() || SIGN_IN_WIDTH.contains(keyword) ? 1 : 0;
    }
    // PostgreSQL pads for the sign of a negative hour even where that becomes 12.
    width +=
        value == 12
                && time <= -Dates.MICROS_PER_HOUR
                && item.padded()
                && (keyword == Keyword.HH || keyword == Keyword.HH12)
            ? 1
            : 0;
    target.appendPadded(Math.abs(value), width);
    if (!item.ordinalSuffix().isEmpty() && keyword != Keyword.TZM) {
      target.appendText(TemplateText.getOrdinalSuffix(Math.abs(value), item.ordinalSuffix()));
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
      case Y_YYY, YYY, YY, Y -> eraYear % modulus;
      case MM -> month;
      case DD -> day;
      case W -> (day - 1) / 7 + 1;
      case Q -> (month - 1) / 3 + 1;
      case TZM -> Math.abs(getOffset()) / Dates.MICROS_PER_MINUTE % 60;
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
      default -> {
        requireTimestamp();
        yield epochDay + Dates.EPOCH_JULIAN_DAY;
      }
    };
  }

  private int getDateField(TimeField field) {
    requireTimestamp();
    return TimeExtraction.extractDateField(field, epochDay);
  }

  private long getOffset() {
    requireTimestamp();
    return offset;
  }

  private void requireTimestamp() {
    if (interval) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid format specification for an interval value: it has no date or time zone");
    }
  }

  private void appendName(Row row, Item item, Keyword keyword, TextBuffer target) {
    if (keyword == Keyword.FX) {
      return;
    }
    if (keyword == Keyword.OF) {
      long minutes = Math.abs(getOffset()) / Dates.MICROS_PER_MINUTE;
      target.appendByte(offset < 0 ? '-' : '+');
      target.appendPadded(minutes / 60, item.padded() ? 2 : 1);
      if (minutes % 60 != 0) {
        target.appendTwoDigits(':', (int) (minutes % 60));
      }
      return;
    }
    String name =
        switch (keyword) {
          case AM, PM -> time % Dates.MICROS_PER_DAY < Dates.MICROS_PER_DAY / 2 ? "AM" : "PM";
          case A_M, P_M -> time % Dates.MICROS_PER_DAY < Dates.MICROS_PER_DAY / 2 ? "A.M." : "P.M.";
          case A_D, B_C -> getDateField(TimeField.YEAR) > 0 ? "A.D." : "B.C.";
          case AD, BC -> getDateField(TimeField.YEAR) > 0 ? "AD" : "BC";
          case MONTH, MON -> TimeTemplate.MONTH_NAMES.get(getDateField(TimeField.MONTH) - 1);
          case DAY, DY -> TimeTemplate.DAY_NAMES.get(getDateField(TimeField.ISO_DAY_OF_WEEK) - 1);
          case RM -> TimeTemplate.ROMAN_MONTHS.get(getDateField(TimeField.MONTH) - 1);
          case TZH ->
              "%s%02d"
                  .formatted(offset < 0 ? "-" : "+", Math.abs(getOffset()) / Dates.MICROS_PER_HOUR);
          default -> getZoneName(row);
        };
    boolean abbreviated = keyword == Keyword.MON || keyword == Keyword.DY;
    // TZ keeps the mixed case of an abbreviation such as ChST.
    target.appendText(
        item.text().equals("TZ")
            ? name
            : applyCase(abbreviated ? name.substring(0, 3) : name, item.text()));
    int width =
        keyword == Keyword.MONTH || keyword == Keyword.DAY
            ? NAME_WIDTH
            : keyword == Keyword.RM ? 4 : 0;
    for (int length = name.length(); item.padded() && length < width; length++) {
      target.appendByte(' ');
    }
  }

  private String getZoneName(Row row) {
    requireTimestamp();
    if (row.getType(0).kind() != TypeKind.TIMESTAMPTZ) {
      return "";
    }
    ZoneId zone = row.getCall().getZone();
    if (zone instanceof ZoneOffset) {
      return TimeZones.extractAbbreviation(row.getCall().getFormatSettings().timeZoneName());
    }
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(row.getLong(0), Dates.MICROS_PER_SECOND));
    return ZoneAbbreviations.getAbbreviation(zone, instant);
  }

  /** Converts {@code name} to the case of {@code pattern}, unless that is mixed. */
  private static String applyCase(String name, String pattern) {
    if (Character.isLowerCase(pattern.charAt(0))) {
      return name.toLowerCase(Locale.ROOT);
    }
    return Character.isLowerCase(pattern.charAt(1)) ? name : name.toUpperCase(Locale.ROOT);
  }
}
