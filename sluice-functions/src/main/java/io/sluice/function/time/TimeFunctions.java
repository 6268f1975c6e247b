package io.sluice.function.time;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.columnar.text.TextParser;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeZones;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.function.array.SeriesFunctions;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.function.kernel.SetFunction;
import io.sluice.function.number.IntegerArithmetic;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arithmetic on timestamps, time zone conversion, constructors and series. */
public final class TimeFunctions {
  private TimeFunctions() {}

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("timestamp", "timestamptz", "date")) {
      String result = type.equals("date") ? "timestamp" : type;
      registry.addKernel(
          "+(%s, interval) %s".formatted(type, result), () -> call -> addIntervals(call, 0, 1));
      registry.addKernel(
          "+(interval, %s) %s".formatted(type, result), () -> call -> addIntervals(call, 1, 1));
      registry.addKernel(
          "-(%s, interval) %s".formatted(type, result), () -> call -> addIntervals(call, 0, -1));
    }
    for (String type : List.of("timestamp", "timestamptz")) {
      registry.addKernel(
          "-(%s, %s) interval".formatted(type, type), () -> TimeFunctions::subtractTimestamps);
      registry.addRowFunction(
          "age(%s, %s) interval".formatted(type, type), TimeFunctions::computeAge);
      registry.addSetFunction(
          "generate_series(%s, %s, interval) %s".formatted(type, type, type),
          TimeFunctions::generateTimestamps);
    }
    registry.addRowFunction(
        "+(time, interval) time", row -> shiftTime(row, row.getLong(0), row.getLowWord(1)));
    registry.addRowFunction(
        "+(interval, time) time", row -> shiftTime(row, row.getLong(1), row.getLowWord(0)));
    registry.addRowFunction(
        "-(time, interval) time", row -> shiftTime(row, row.getLong(0), -row.getLowWord(1)));
    registry.addRowFunction(
        "-(time, time) interval", row -> row.returnWords(0, row.getLong(0) - row.getLong(1)));
    registry.addKernel(
        "+(date, time) timestamp",
        () -> call -> IntegerArithmetic.addRows(call, Dates.MICROS_PER_DAY, 1));
    registry.addKernel(
        "+(time, date) timestamp",
        () -> call -> IntegerArithmetic.addRows(call, 1, Dates.MICROS_PER_DAY));
    for (String zone : List.of("text", "interval")) {
      registry.addKernel(
          "timezone(" + zone + ", timestamptz) timestamp", () -> TimeFunctions::convertZone);
      registry.addKernel(
          "timezone(" + zone + ", timestamp) timestamptz", () -> TimeFunctions::convertZone);
    }
    registry.addRowFunction("to_timestamp(float8) timestamptz", TimeFunctions::convertEpoch);
    registry.addRowFunction(
        "make_date(int4, int4, int4) date", row -> row.returnLong(createDate(row)));
    registry.addRowFunction(
        "make_time(int4, int4, float8) time", row -> row.returnLong(createTime(row, 0)));
    registry.addRowFunction(
        "make_timestamp(int4, int4, int4, int4, int4, float8) timestamp",
        row -> row.returnLong(createTimestamp(row)));
    registry.addRowFunction(
        "make_timestamptz(int4, int4, int4, int4, int4, float8, text?) timestamptz",
        TimeFunctions::createInstant);
    registry.addRowFunction("isfinite(interval) bool", row -> row.returnBoolean(true));
    registry.addRowFunction(
        "isfinite(timestamptz) bool",
        row -> row.returnBoolean(Dates.getInfinitySign(TypeKind.TIMESTAMPTZ, row.getLong(0)) == 0));
    registry.addRowFunction(
        "date_add(timestamptz, interval, text?) timestamptz", row -> shiftInZone(row, 1));
    registry.addRowFunction(
        "date_subtract(timestamptz, interval, text?) timestamptz", row -> shiftInZone(row, -1));
    registry.addSetFunction(
        "generate_series(timestamptz, timestamptz, interval, text) timestamptz",
        TimeFunctions::generateTimestamps);
  }

  /** Returns the zone that a text or interval argument identifies. */
  static ZoneConverter getZone(Row row, int index) {
    if (row.getType(index).kind() == TypeKind.TEXT) {
      return row.getPrepared(
          index,
          index,
          ZoneConverter.class,
          current ->
              TimeZones.parseConverter(
                  current.getText(index),
                  current.getCall().getZone(),
                  current.getCall().getFormatSettings().timeZoneName()));
    }
    long seconds = row.getLowWord(index) / Dates.MICROS_PER_SECOND;
    if (row.getHighWord(index) != 0 || Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "interval time zone must be within 18 hours");
    }
    return new ZoneConverter(ZoneOffset.ofTotalSeconds((int) seconds));
  }

  /** Adds months, then days, both in local time, and then microseconds. */
  private static long addInterval(
      long timestamp, long months, long days, long micros, @Nullable ZoneConverter zone) {
    long result = months == 0 ? timestamp : addToDate(timestamp, months, 0, zone);
    result = days == 0 ? result : addToDate(result, 0, days, zone);
    long sum = result + micros;
    if (((result ^ sum) & (micros ^ sum)) < 0) {
      throw Dates.createRangeError("timestamp");
    }
    return Dates.checkTimestamp(sum);
  }

  private static long addToDate(
      long timestamp, long months, long days, @Nullable ZoneConverter zone) {
    long local = zone == null ? timestamp : zone.convertToLocal(timestamp);
    long day = Dates.getEpochDay(local);
    long shifted = months == 0 ? Dates.checkDate(day + days) : Dates.addMonths(day, months);
    long result = local + (shifted - day) * Dates.MICROS_PER_DAY;
    return zone == null ? result : zone.convertToInstant(result);
  }

  private static @Nullable ZoneConverter findVariableZone(Invocation call) {
    boolean zoned = call.getResultType().kind() == TypeKind.TIMESTAMPTZ;
    return zoned
            && !(call.getZoneConverter().isFixedOffset()
                && call.getZoneConverter().getOffset(0) == 0)
        ? call.getZoneConverter()
        : null;
  }

  private static FlatVector addIntervals(Invocation call, int timestampIndex, long sign) {
    int intervalIndex = 1 - timestampIndex;
    long[] high = ((Int128Vector) call.getVector(intervalIndex)).getHighWords();
    long[] low = ((Int128Vector) call.getVector(intervalIndex)).getLowWords();
    ZoneConverter zone = findVariableZone(call);
    long unit = call.getType(timestampIndex).kind() == TypeKind.DATE ? Dates.MICROS_PER_DAY : 1;
    if (call.isScalar(intervalIndex)
        && unit == 1
        && Intervals.getMonths(high[0]) == 0
        && (zone == null || high[0] == 0)) {
      Bounds span =
          new Bounds(Intervals.getDays(high[0]), Intervals.getDays(high[0]))
              .multiply(Dates.MICROS_PER_DAY);
      if (span.isInside(Bounds.TIMESTAMPS) && span.add(low[0]).isInside(Bounds.TIMESTAMPS)) {
        return IntegerArithmetic.shiftRows(call, timestampIndex, sign * (span.lower() + low[0]));
      }
    }
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(timestampIndex);
    long[] target = result.getValues();
    int mask = call.getRowMask(intervalIndex);
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long word = high[row & mask];
      target[row] =
          result.isNull(row)
              ? 0
              : addInterval(
                  source[row] * unit,
                  sign * Intervals.getMonths(word),
                  sign * Intervals.getDays(word),
                  sign * low[row & mask],
                  zone);
    }
    return result;
  }

  private static FlatVector subtractTimestamps(Invocation call) {
    Int128Vector result = (Int128Vector) call.startFixedWidthResult();
    long[] left = call.getLongs(0);
    long[] right = call.getLongs(1);
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      long difference = left[row] - right[row];
      if (((left[row] ^ right[row]) & (left[row] ^ difference)) < 0 && !result.isNull(row)) {
        throw Dates.createRangeError("interval");
      }
      long days = difference / Dates.MICROS_PER_DAY;
      result.getHighWords()[row] = Intervals.packHighWord(0, (int) days);
      result.getLowWords()[row] = difference - days * Dates.MICROS_PER_DAY;
    }
    return result;
  }

  /** Subtracts field by field, and borrows the days of the earlier timestamp's month. */
  private static void computeAge(Row row) {
    int sign = row.getLong(0) < row.getLong(1) ? -1 : 1;
    long later = TemporalCasts.getLocalTime(row, sign > 0 ? 0 : 1);
    long earlier = TemporalCasts.getLocalTime(row, sign > 0 ? 1 : 0);
    int laterDate = Dates.computeCivilDate(Dates.getEpochDay(later));
    int earlierDate = Dates.computeCivilDate(Dates.getEpochDay(earlier));
    long micros = Dates.getTimeOfDay(later) - Dates.getTimeOfDay(earlier);
    int days = Dates.getDayOfMonth(laterDate) - Dates.getDayOfMonth(earlierDate);
    int months =
        12 * (Dates.getYear(laterDate) - Dates.getYear(earlierDate))
            + Dates.getMonth(laterDate)
            - Dates.getMonth(earlierDate);
    if (micros < 0) {
      micros += Dates.MICROS_PER_DAY;
      days--;
    }
    if (days < 0) {
      days += Dates.getMonthLength(Dates.getYear(earlierDate), Dates.getMonth(earlierDate));
      months--;
    }
    row.returnWords(Intervals.packHighWord(sign * months, sign * days), sign * micros);
  }

  private static void shiftInZone(Row row, long sign) {
    long high = row.getHighWord(1);
    row.returnLong(
        addInterval(
            row.getLong(0),
            sign * Intervals.getMonths(high),
            sign * Intervals.getDays(high),
            sign * row.getLowWord(1),
            row.getArgumentCount() > 2 ? getZone(row, 2) : findVariableZone(row.getCall())));
  }

  private static void shiftTime(Row row, long time, long micros) {
    row.returnLong(Dates.getTimeOfDay(time + micros % Dates.MICROS_PER_DAY));
  }

  private static FlatVector convertZone(Invocation call) {
    if (call.isScalar(0)) {
      return TemporalCasts.convertZone(call, 1, getZone(call.getRow(), 0));
    }
    boolean toLocal = call.getType(1).kind() == TypeKind.TIMESTAMPTZ;
    return RowKernel.applyFunction(
        call,
        row -> {
          ZoneConverter zone = getZone(row, 0);
          row.returnLong(
              toLocal
                  ? zone.convertToLocal(row.getLong(1))
                  : zone.convertToInstant(row.getLong(1)));
        });
  }

  /** Rounds relative to PostgreSQL's epoch, which decides the last microsecond. */
  private static void convertEpoch(Row row) {
    double seconds = row.getDouble(0);
    double micros =
        Math.rint(
            (seconds - (double) Dates.POSTGRES_EPOCH / Dates.MICROS_PER_SECOND)
                * Dates.MICROS_PER_SECOND);
    if (Double.isInfinite(seconds)) {
      row.returnLong(Dates.createInfinity(TypeKind.TIMESTAMPTZ, seconds > 0 ? 1 : -1));
    } else if (Math.abs(micros) < (double) Dates.MAX_TIMESTAMP) {
      row.returnLong(Dates.checkTimestamp((long) micros + Dates.POSTGRES_EPOCH));
    } else {
      throw Dates.createRangeError("timestamp");
    }
  }

  private static long createDate(Row row) {
    long year = row.getLong(0);
    if (year == 0) {
      throw Dates.createRangeError("year=0");
    }
    return Dates.createDate(year < 0 ? year + 1 : year, row.getLong(1), row.getLong(2));
  }

  private static long createTime(Row row, int hourIndex) {
    long hour = row.getLong(hourIndex);
    long minute = row.getLong(hourIndex + 1);
    double second = row.getDouble(hourIndex + 2);
    long time =
        hour * Dates.MICROS_PER_HOUR
            + minute * Dates.MICROS_PER_MINUTE
            + (long) Math.rint(second * Dates.MICROS_PER_SECOND);
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || !(second >= 0 && second <= 60)
        || time > Dates.MICROS_PER_DAY) {
      throw Dates.createRangeError("time field value %d:%02d:%s".formatted(hour, minute, second));
    }
    return time;
  }

  private static long createTimestamp(Row row) {
    return createDate(row) * Dates.MICROS_PER_DAY + createTime(row, 3);
  }

  private static SetFunction.Generator generateTimestamps(Row row) {
    long high = row.getHighWord(2);
    long micros = row.getLowWord(2);
    int direction = Integer.signum(ValueOrder.compareInt128(DataType.INTERVAL, high, micros, 0, 0));
    ZoneConverter zone =
        row.getArgumentCount() > 3 ? getZone(row, 3) : findVariableZone(row.getCall());
    return SeriesFunctions.createSeries(
        row.getLong(0),
        row.getLong(1),
        direction,
        value ->
            addInterval(value, Intervals.getMonths(high), Intervals.getDays(high), micros, zone));
  }

  /** Unlike in other functions, a numeric zone is an ISO 8601 offset, which counts eastward. */
  private static void createInstant(Row row) {
    ZoneConverter zone = row.getCall().getZoneConverter();
    if (row.getArgumentCount() > 6) {
      boolean numeric =
          row.getLength(6) > 0 && "+-0123456789".indexOf(row.getData(6)[row.getStart(6)]) >= 0;
      zone = numeric ? new ZoneConverter(TextParser.parseOffset(row.getText(6))) : getZone(row, 6);
    }
    row.returnLong(Dates.checkTimestamp(zone.convertToInstant(createTimestamp(row))));
  }
}
