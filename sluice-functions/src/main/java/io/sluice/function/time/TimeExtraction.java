package io.sluice.function.time;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowRuns;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.NumericRounding;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeField;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.NumericErrors;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** {@code extract}, which returns a decimal, and {@code date_part}, which returns a double. */
public final class TimeExtraction implements Kernel {
  private static final int MICROS_SCALE = 6;
  private static final double SECONDS_PER_DAY = 86_400;
  private static final DataType EPOCH_TYPE =
      DataType.createDecimal(DataType.MAX_INT64_DECIMAL_PRECISION, MICROS_SCALE);

  /** Twice this many days fit in {@link #EPOCH_TYPE}. */
  private static final int MAX_PLAIN_DAYS = 5_000_000;

  /** Days and microseconds of these many bits stay below {@link #MAX_PLAIN_DAYS}. */
  private static final int PLAIN_DAY_BITS = 22;

  private static final int PLAIN_MICRO_BITS = 58;

  private static final int CACHED_DAY_COUNT = 512;

  /** A direct-mapped cache of a date field, whose entries are {@code epochDay << 32 | value}. */
  private long[] cachedDays = {};

  public static void registerFunctions(Registry registry) {
    for (String type : List.of("timestamptz", "timestamp", "date", "time", "interval")) {
      registry.addKernel(
          "extract(text, " + type + ") numeric",
          TimeExtraction::getResultType,
          TimeExtraction::new);
      registry.addKernel("date_part(text, " + type + ") float8", TimeExtraction::new);
    }
  }

  static TimeField getField(Row row) {
    return row.getPrepared(
        0, 0, TimeField.class, current -> TimeField.parseField(current.getText(0)));
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    DataType type = call.getType(1);
    if (!call.isScalar(0)
        || call.getResultType().getLayout() != Layout.INT64
        || getField(call.getRow()) == TimeField.JULIAN) {
      return RowKernel.applyFunction(call, TimeExtraction::extractRow);
    }
    TimeField field = getField(call.getRow());
    checkField(field, call);
    Int64Vector result = call.startInt64Result();
    if (tryExtractRuns(call, field, result)) {
      return result;
    }
    if (call.getColumn(1) instanceof Int128Vector intervals) {
      if (isDoubleIntervalEpoch(call, field)) {
        long[] target = result.getValues();
        long[] highWords = intervals.getHighWords();
        long[] micros = intervals.getLowWords();
        for (int row = 0; row < call.getRowCount(); row++) {
          target[row] =
              Double.doubleToRawLongBits(computeIntervalEpoch(highWords[row], micros[row]));
        }
        return result;
      }
      extractIntervalRows(intervals, field, result);
    } else {
      extractRows(call, field, result);
    }
    DataType resultType = call.getResultType();
    int scale = getScale(field, type);
    long[] target = result.getValues();
    if (resultType.isFloatingPoint()) {
      double divisor = (double) Decimals.getPowerOfTen(scale);
      for (int row = 0; row < call.getRowCount(); row++) {
        target[row] = Double.doubleToRawLongBits(convertToDouble(field, target[row], divisor));
      }
    } else if (resultType.scale() > scale || field == TimeField.EPOCH) {
      rescaleRows(result, Decimals.getPowerOfTen(resultType.scale() - scale), resultType);
    }
    return result;
  }

  private static DataType getResultType(
      List<DataType> types, IntFunction<@Nullable Value> literals) {
    Value name = literals.apply(0);
    if (name == null || name.isNull()) {
      return DataType.NUMERIC;
    }
    TimeField field = TimeField.parseField(name.toText());
    int scale = getScale(field, types.get(1));
    if (field == TimeField.JULIAN && scale > 0) {
      return DataType.NUMERIC;
    }
    return DecimalTypes.createExactType(
        field == TimeField.EPOCH ? 12 : types.get(1).kind() == TypeKind.INTERVAL ? 10 : 9, scale);
  }

  /** Returns the fractional digits of the integers that represent a field. */
  private static int getScale(TimeField field, DataType type) {
    return switch (field) {
      case SECOND -> MICROS_SCALE;
      case MILLISECOND -> 3;
      case EPOCH, JULIAN -> type.kind() == TypeKind.DATE ? 0 : MICROS_SCALE;
      default -> 0;
    };
  }

  private static void rescaleRows(Int64Vector result, long factor, DataType type) {
    if (factor == 1 && Bounds.findBounds(result).isInside(Bounds.getTypeRange(type))) {
      return;
    }
    long[] values = result.getValues();
    long limit = Bounds.getTypeRange(type).upper() / factor;
    for (int row = 0; row < result.getRowCount(); row++) {
      if (Math.abs(values[row]) > limit && !result.isNull(row)) {
        throw NumericErrors.createOverflowError(type);
      }
      values[row] *= factor;
    }
  }

  private void extractRows(Invocation call, TimeField field, Int64Vector result) {
    TypeKind kind = call.getType(1).kind();
    long[] source = call.getLongs(1);
    long[] target = result.getValues();
    int count = call.getRowCount();
    if (field == TimeField.EPOCH && kind != TypeKind.DATE) {
      System.arraycopy(source, 0, target, 0, count);
      return;
    }
    ZoneConverter zone = kind == TypeKind.TIMESTAMPTZ ? call.getZoneConverter() : null;
    boolean dependsOnDay = isDateField(field);
    for (int row = 0; row < count; row++) {
      if (!result.isNull(row)) {
        long offset = zone == null ? 0 : zone.getOffset(source[row]);
        target[row] =
            dependsOnDay
                ? getDateField(
                    field,
                    kind == TypeKind.DATE ? source[row] : Dates.getEpochDay(source[row] + offset))
                : extractField(field, kind, source[row], offset);
      }
    }
  }

  /** Computes a field once for each hour or day of sorted timestamps. */
  private static boolean tryExtractRuns(Invocation call, TimeField field, Int64Vector result) {
    TypeKind kind = call.getType(1).kind();
    if ((kind != TypeKind.TIMESTAMP && kind != TypeKind.TIMESTAMPTZ)
        || (field != TimeField.HOUR && !isDateField(field))
        || call.getResultType().scale() > 0) {
      return false;
    }
    Int64Vector column = (Int64Vector) call.getColumn(1);
    ZoneConverter zone = kind == TypeKind.TIMESTAMPTZ ? call.getZoneConverter() : null;
    if (!TemporalCasts.hasOneOffset(column, zone)) {
      return false;
    }
    long offset = zone == null ? 0 : zone.getOffset(column.getLowerBound());
    long width = field == TimeField.HOUR ? Dates.MICROS_PER_HOUR : Dates.MICROS_PER_DAY;
    boolean isDouble = call.getResultType().isFloatingPoint();
    return RowRuns.tryMapBuckets(
        column,
        timestamp -> Math.floorDiv(timestamp + offset, width),
        bucket -> {
          long value = extractField(field, TypeKind.TIMESTAMP, bucket * width, 0);
          return isDouble ? Double.doubleToRawLongBits((double) value) : value;
        },
        result);
  }

  private static void extractIntervalRows(
      Int128Vector intervals, TimeField field, Int64Vector result) {
    long[] highWords = intervals.getHighWords();
    long[] micros = intervals.getLowWords();
    long[] target = result.getValues();
    if (field == TimeField.EPOCH && tryAddDays(highWords, micros, result.getRowCount(), target)) {
      return;
    }
    for (int row = 0, count = result.getRowCount(); row < count; row++) {
      target[row] =
          result.isNull(row) ? 0 : extractIntervalField(field, highWords[row], micros[row]);
    }
  }

  /** Computes the epochs of intervals, and returns whether none has months or is very long. */
  private static boolean tryAddDays(long[] highWords, long[] micros, int count, long[] target) {
    long excessBits = 0;
    for (int row = 0; row < count; row++) {
      long days = Intervals.getDays(highWords[row]);
      excessBits |=
          (highWords[row] >>> Integer.SIZE)
              | ((days ^ (days >> 63)) >>> PLAIN_DAY_BITS)
              | ((micros[row] ^ (micros[row] >> 63)) >>> PLAIN_MICRO_BITS);
      target[row] = days * Dates.MICROS_PER_DAY + micros[row];
    }
    return excessBits == 0;
  }

  private int getDateField(TimeField field, long epochDay) {
    if (cachedDays.length == 0) {
      cachedDays = new long[CACHED_DAY_COUNT];
      Arrays.fill(cachedDays, Long.MIN_VALUE);
    }
    int index = (int) epochDay & (CACHED_DAY_COUNT - 1);
    if (cachedDays[index] >> Integer.SIZE != epochDay) {
      cachedDays[index] =
          epochDay << Integer.SIZE | Integer.toUnsignedLong(extractDateField(field, epochDay));
    }
    return (int) cachedDays[index];
  }

  private static void extractRow(Row row) {
    Invocation call = row.getCall();
    TimeField field = getField(row);
    DataType type = row.getType(1);
    checkField(field, call);
    if (field == TimeField.JULIAN) {
      extractJulianDate(row);
      return;
    } else if (isDoubleIntervalEpoch(call, field)) {
      row.returnDouble(computeIntervalEpoch(row.getHighWord(1), row.getLowWord(1)));
      return;
    }
    long value =
        switch (type.kind()) {
          case INTERVAL -> extractIntervalField(field, row.getHighWord(1), row.getLowWord(1));
          case TIMESTAMPTZ ->
              extractField(
                  field,
                  type.kind(),
                  row.getLong(1),
                  call.getZoneConverter().getOffset(row.getLong(1)));
          default -> extractField(field, type.kind(), row.getLong(1), 0);
        };
    int scale = getScale(field, type);
    if (call.getResultType().isFloatingPoint()) {
      row.returnDouble(convertToDouble(field, value, (double) Decimals.getPowerOfTen(scale)));
    } else {
      row.returnDecimal(BigDecimal.valueOf(value, scale));
    }
  }

  private static void extractJulianDate(Row row) {
    long local = TemporalCasts.getLocalTime(row, 1);
    long julianDay = Dates.getEpochDay(local) + Dates.EPOCH_JULIAN_DAY;
    if (row.getCall().getResultType().isFloatingPoint()) {
      double seconds =
          convertToDouble(
              TimeField.SECOND, Dates.getTimeOfDay(local), (double) Dates.MICROS_PER_SECOND);
      row.returnDouble(julianDay + seconds / SECONDS_PER_DAY);
      return;
    }
    BigDecimal days = BigDecimal.valueOf(julianDay);
    if (row.getType(1).kind() != TypeKind.DATE) {
      days =
          days.add(
              NumericRounding.divideNumbers(
                  BigDecimal.valueOf(Dates.getTimeOfDay(local)),
                  BigDecimal.valueOf(Dates.MICROS_PER_DAY)));
    }
    row.returnDecimal(days);
  }

  /** Except for an epoch, PostgreSQL rounds the fraction of a second, and then its sum. */
  private static double convertToDouble(TimeField field, long value, double divisor) {
    if (field != TimeField.SECOND && field != TimeField.MILLISECOND) {
      return value / divisor;
    }
    long fraction = value % Dates.MICROS_PER_SECOND;
    return (value - fraction) / divisor + fraction / divisor;
  }

  private static boolean isDoubleIntervalEpoch(Invocation call, TimeField field) {
    return field == TimeField.EPOCH
        && call.getType(1).kind() == TypeKind.INTERVAL
        && call.getResultType().isFloatingPoint();
  }

  /** Adds the terms in PostgreSQL's order, which decides how the sum is rounded. */
  private static double computeIntervalEpoch(long highWord, long micros) {
    int years = Intervals.getMonths(highWord) / 12;
    int months = Intervals.getMonths(highWord) % 12;
    return (double) micros / Dates.MICROS_PER_SECOND
        + 365.25 * SECONDS_PER_DAY * years
        + Intervals.DAYS_PER_MONTH * SECONDS_PER_DAY * months
        + SECONDS_PER_DAY * Intervals.getDays(highWord);
  }

  private static boolean isDateField(TimeField field) {
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR, EPOCH -> false;
      default -> !isZoneField(field);
    };
  }

  private static boolean isZoneField(TimeField field) {
    return field == TimeField.TIMEZONE
        || field == TimeField.TIMEZONE_HOUR
        || field == TimeField.TIMEZONE_MINUTE;
  }

  private static void checkField(TimeField field, Invocation call) {
    DataType type = call.getType(1);
    boolean supported =
        switch (type.kind()) {
          case TIMESTAMPTZ -> true;
          case TIME -> !isDateField(field) && !isZoneField(field);
          case DATE ->
              isDateField(field)
                  || field == TimeField.EPOCH
                  || (call.getResultType().isFloatingPoint() && !isZoneField(field));
          case INTERVAL ->
              field.getMicros() > 0 || field.getMonths() > 0 || field == TimeField.EPOCH;
          default -> !isZoneField(field);
        };
    if (!supported) {
      throw field.createUnsupportedError(type);
    }
  }

  private static long extractField(TimeField field, TypeKind kind, long value, long offset) {
    boolean date = kind == TypeKind.DATE;
    long local = date ? value * Dates.MICROS_PER_DAY : value + offset;
    long timeOfDay = kind == TypeKind.TIME ? value : Dates.getTimeOfDay(local);
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND -> timeOfDay % Dates.MICROS_PER_MINUTE;
      case MINUTE -> timeOfDay / Dates.MICROS_PER_MINUTE % 60;
      case HOUR -> timeOfDay / Dates.MICROS_PER_HOUR;
      case EPOCH -> date ? local / Dates.MICROS_PER_SECOND : value;

      case TIMEZONE -> offset / Dates.MICROS_PER_SECOND;
      case TIMEZONE_HOUR -> offset / Dates.MICROS_PER_HOUR;
      case TIMEZONE_MINUTE -> offset / Dates.MICROS_PER_MINUTE % 60;
      default -> extractDateField(field, Dates.getEpochDay(local));
    };
  }

  static int extractDateField(TimeField field, long epochDay) {
    int civilDate = Dates.computeCivilDate(epochDay);
    int year = Dates.getYear(civilDate);
    return switch (field) {
      case DAY -> Dates.getDayOfMonth(civilDate);
      case WEEK -> Dates.getIsoWeek(epochDay);
      case MONTH -> Dates.getMonth(civilDate);
      case QUARTER -> (Dates.getMonth(civilDate) + 2) / 3;
      case DECADE -> Math.floorDiv(year, 10);
      case CENTURY -> skipZero(Math.ceilDiv(year, 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(year, 1000));
      case DAY_OF_WEEK -> Dates.getIsoDayOfWeek(epochDay) % 7;
      case ISO_DAY_OF_WEEK -> Dates.getIsoDayOfWeek(epochDay);
      case DAY_OF_YEAR -> Dates.getDayOfYear(epochDay);
      case ISO_YEAR -> skipZero(Dates.getIsoYear(epochDay));
      default -> skipZero(year);
    };
  }

  /** The year before 1 AD is -1, and likewise for centuries and millennia. */
  private static int skipZero(int ordinal) {
    return ordinal > 0 ? ordinal : ordinal - 1;
  }

  private static long extractIntervalField(TimeField field, long highWord, long micros) {
    int months = Intervals.getMonths(highWord);
    int days = Intervals.getDays(highWord);
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND -> micros % Dates.MICROS_PER_MINUTE;
      case MINUTE -> micros / Dates.MICROS_PER_MINUTE % 60;
      case HOUR -> micros / Dates.MICROS_PER_HOUR;
      case DAY -> days;
      case WEEK -> days / 7;
      case MONTH -> months % 12;
      case QUARTER -> months % 12 / 3 + (months < 0 ? -1 : 1);
      case EPOCH -> {
        if (months == 0
            && Math.abs((long) days) < MAX_PLAIN_DAYS
            && Math.abs(micros / Dates.MICROS_PER_DAY) < MAX_PLAIN_DAYS) {
          yield days * Dates.MICROS_PER_DAY + micros;
        }
        // A year has 365.25 days, which is 1461 quarter days.
        MutableInt128 total = new MutableInt128();
        total.set(months / 12 * 1461L + 4 * (months % 12 * (long) Intervals.DAYS_PER_MONTH + days));
        total.multiply(Dates.MICROS_PER_DAY / 4);
        total.add(micros >> 63, micros);
        NumericErrors.checkRange(total, EPOCH_TYPE);
        yield total.getLow();
      }
      default -> months / field.getMonths();
    };
  }
}
