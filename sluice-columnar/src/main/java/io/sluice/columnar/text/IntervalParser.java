package io.sluice.columnar.text;

import io.sluice.columnar.Intervals;
import io.sluice.columnar.Value;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeField;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads intervals in PostgreSQL's, the SQL standard's and ISO 8601's notation. */
final class IntervalParser {
  private static final int MAX_TEXT_LENGTH = 256;
  private static final String NUMBER = "[+-]?(?:\\d+\\.?\\d*|\\.\\d+)";
  private static final Pattern FIELD =
      Pattern.compile(
          "\\s*(?:(?<sign>[+-]?)(?:(?<time>\\d+(?::\\d+){1,2}(?:\\.\\d*)?)"
              + "|(?<years>\\d+)-(?<months>\\d++)(?![-.]))"
              + "|(?<number>"
              + NUMBER
              + ")\\s*(?!ago)(?<unit>[a-z]*)|(?<ago>ago$))[\\s,]*");
  private static final Pattern ISO_FIELD = Pattern.compile("(t?)(" + NUMBER + ")([ymwdhs])");

  private static final Pattern TIME_AFTER_DAYS = Pattern.compile("(?:[\\s,]+[+-]?|\\+)\\d+:");
  private static final Pattern DETACHED_SIGN = Pattern.compile("([+-])\\s+");

  private final String text;
  private final Set<TimeField> units = EnumSet.noneOf(TimeField.class);
  private long months;
  private long days;
  private long micros;

  private IntervalParser(String text) {
    this.text = text;
  }

  static Value parseInterval(String text) {
    IntervalParser parser = new IntervalParser(text);
    String fields =
        DETACHED_SIGN
            .matcher(TextParser.trimSpaces(text).toLowerCase(Locale.ROOT))
            .replaceAll("$1");
    parser.requireSyntax(!fields.isEmpty() && fields.length() <= MAX_TEXT_LENGTH);
    try {
      if (fields.startsWith("p")) {
        parser.readIsoFields(fields);
      } else {
        parser.readFields(fields.startsWith("@") ? fields.substring(1) : fields);
        parser.requireSyntax(!parser.units.isEmpty());
      }
      if (Intervals.isInfinite(parser.months, parser.days, parser.micros)) {
        throw QueryException.createUnsupported("an infinite interval");
      }
      return new Value.Int128(
          Intervals.packHighWord(Math.toIntExact(parser.months), Math.toIntExact(parser.days)),
          parser.micros);
    } catch (ArithmeticException _) {
      throw parser.createRangeError();
    }
  }

  private void readFields(String fields) {
    Matcher matcher = FIELD.matcher(fields);
    for (int start = 0; start < fields.length(); start = matcher.end()) {
      requireSyntax(matcher.region(start, fields.length()).lookingAt());
      if (matcher.group("ago") != null) {
        months = -months;
        days = -days;
        micros = Math.negateExact(micros);
      } else if (matcher.group("number") != null) {
        TimeField unit = findUnit(matcher.group("unit"), fields.substring(matcher.end("number")));
        BigDecimal amount = new BigDecimal(matcher.group("number"));
        addField(amount, unit);
        if (unit == TimeField.SECOND && amount.stripTrailingZeros().scale() > 0) {
          excludeFractionFields();
        }
      } else if (matcher.group("time") != null) {
        addTime(matcher.group("sign"), matcher.group("time"));
      } else {
        addField(new BigDecimal(matcher.group("sign") + matcher.group("years")), TimeField.YEAR);
        addBoundedField(matcher.group("sign") + matcher.group("months"), TimeField.MONTH, 12);
      }
    }
  }

  /** A number without a unit counts days before a time, and seconds at the end. */
  private @Nullable TimeField findUnit(String name, String remainder) {
    if (!name.isEmpty()) {
      return TimeField.findField(name);
    }
    if (TIME_AFTER_DAYS.matcher(remainder).lookingAt()) {
      return TimeField.DAY;
    }
    requireSyntax(remainder.replace(',', ' ').isBlank());
    return TimeField.SECOND;
  }

  private void readIsoFields(String fields) {
    Matcher matcher = ISO_FIELD.matcher(fields);
    boolean inTime = false;
    requireSyntax(fields.length() > 1);
    for (int start = 1; start < fields.length(); start = matcher.end()) {
      requireSyntax(matcher.region(start, fields.length()).lookingAt());
      inTime |= !matcher.group(1).isEmpty();
      String unit = matcher.group(3);
      addAmount(
          new BigDecimal(matcher.group(2)),
          !inTime && unit.equals("m") ? TimeField.MONTH : TimeField.findField(unit));
    }
  }

  /** Two fields are hours and minutes, or with a fraction minutes and seconds. */
  private void addTime(String sign, String time) {
    boolean complete = time.indexOf(':') != time.lastIndexOf(':');
    String[] fields =
        (complete ? time : time.contains(".") ? "0:" + time : time + ":0").split(":", -1);
    addField(new BigDecimal(sign + fields[0]), TimeField.HOUR);
    addBoundedField(sign + fields[1], TimeField.MINUTE, 60);
    addBoundedField(sign + fields[2], TimeField.SECOND, 61);
    excludeFractionFields();
  }

  private void excludeFractionFields() {
    requireSyntax(units.add(TimeField.MILLISECOND) && units.add(TimeField.MICROSECOND));
  }

  private void addBoundedField(String number, TimeField unit, int limit) {
    BigDecimal amount = new BigDecimal(number);
    if (amount.abs().compareTo(BigDecimal.valueOf(limit)) >= 0) {
      throw createRangeError();
    }
    addField(amount, unit);
  }

  /** A unit may occur once. */
  private void addField(BigDecimal amount, @Nullable TimeField unit) {
    requireSyntax(unit != null && units.add(unit));
    addAmount(amount, unit);
  }

  private QueryException createRangeError() {
    return new QueryException(
        SqlState.DATETIME_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
  }

  /** Adds the whole part in its own unit, and carries the fraction into the next smaller one. */
  private void addAmount(BigDecimal amount, @Nullable TimeField unit) {
    if (unit == TimeField.MONTH) {
      months = Math.addExact(months, amount.toBigInteger().longValueExact());
      addDays(amount.remainder(BigDecimal.ONE), Intervals.DAYS_PER_MONTH);
    } else if (unit == TimeField.DAY || unit == TimeField.WEEK) {
      addDays(amount, unit == TimeField.WEEK ? 7 : 1);
    } else if (unit != null && unit.getMonths() > 0) {
      months = Math.addExact(months, multiplyRounded(amount, unit.getMonths()));
    } else {
      long unitMicros = unit == null ? 0 : unit.getMicros();
      requireSyntax(unitMicros > 0);
      micros = Math.addExact(micros, multiplyRounded(amount, unitMicros));
    }
  }

  private void addDays(BigDecimal amount, int daysPerUnit) {
    BigDecimal dayCount = amount.multiply(BigDecimal.valueOf(daysPerUnit));
    days = Math.addExact(days, dayCount.toBigInteger().longValueExact());
    micros =
        Math.addExact(
            micros, multiplyRounded(dayCount.remainder(BigDecimal.ONE), Dates.MICROS_PER_DAY));
  }

  private static long multiplyRounded(BigDecimal amount, long factor) {
    return amount
        .multiply(BigDecimal.valueOf(factor))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }

  private void requireSyntax(boolean condition) {
    if (!condition) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for type interval: \"" + text + "\"");
    }
  }
}
