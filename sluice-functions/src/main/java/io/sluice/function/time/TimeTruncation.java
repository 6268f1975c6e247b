package io.sluice.function.time;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.RowRuns;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.TimeField;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;
import io.sluice.function.number.ConstantDivisor;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import org.jspecify.annotations.Nullable;

/** {@code date_trunc} and {@code date_bin}. */
public final class TimeTruncation {
  /** 1969-12-29, the Monday on which the epoch's week starts. */
  private static final long WEEK_ORIGIN = -3 * Dates.MICROS_PER_DAY;

  private TimeTruncation() {}

  public static void registerFunctions(Registry registry) {
    registry.addKernel("date_trunc(text, timestamp) timestamp", TruncationKernel::new);
    registry.addKernel("date_trunc(text, timestamptz, text?) timestamptz", TruncationKernel::new);
    registry.addRowFunction(
        "date_trunc(text, interval) interval", TimeTruncation::truncateInterval);
    registry.addKernel("date_bin(interval, timestamp, timestamp) timestamp", BinKernel::new);
    registry.addKernel("date_bin(interval, timestamptz, timestamptz) timestamptz", BinKernel::new);
  }

  /** Uses division for units of fixed length, and otherwise reuses the previous row's result. */
  private static final class TruncationKernel implements Kernel {
    private @Nullable TimeField unit;
    private @Nullable ZoneConverter zone;

    /** Direct-mapped pairs of a day, with an offset that keeps it from 0, and its result. */
    private long[] dayCache = {};

    private @Nullable ConstantDivisor width;

    @Override
    public FlatVector computeRows(Invocation call) {
      if (!call.isScalar(0) || (call.getArgumentCount() > 2 && !call.isScalar(2))) {
        return RowKernel.applyFunction(
            call, row -> row.returnLong(truncate(getUnit(row), row.getLong(1), findZone(row))));
      }
      if (unit == null) {
        unit = getUnit(call.getRow());
        zone = findZone(call.getRow());
        boolean fixedWidth = unit.getMicros() > 0 && (zone == null || zone.isFixedOffset());
        width = fixedWidth ? new ConstantDivisor(unit.getMicros()) : null;
      }
      Int64Vector result = call.startInt64Result();
      Int64Vector column = (Int64Vector) call.getColumn(1);
      if (width != null) {
        long origin =
            (unit == TimeField.WEEK ? WEEK_ORIGIN : 0) - (zone == null ? 0 : zone.getOffset(0));
        binRows(column, origin, width, result);
      } else {
        if (!tryTruncateRuns(column, unit, zone, result)) {
          int cacheLength = 2 * Integer.highestOneBit(Math.ceilDiv(result.getRowCount(), 2));
          dayCache = dayCache.length < cacheLength ? new long[cacheLength] : dayCache;
          truncateRows(column, unit, zone, dayCache, result);
        }
        if (!isWithinDay(unit) && (zone == null || zone.isFixedOffset())) {
          result.setStep(Dates.MICROS_PER_DAY);
        }
      }
      return result;
    }
  }

  private static final class BinKernel implements Kernel {
    private @Nullable ConstantDivisor width;

    @Override
    public FlatVector computeRows(Invocation call) {
      if (!call.isScalar(0) || !call.isScalar(2)) {
        return RowKernel.applyFunction(call, TimeTruncation::binRow);
      }
      if (width == null) {
        width = new ConstantDivisor(getStride(call.getRow()));
      }
      Int64Vector result = call.startInt64Result();
      binRows(
          (Int64Vector) call.getColumn(1),
          call.getScalarLong(2) % width.getDivisor(),
          width,
          result);
      return result;
    }
  }

  private static void binRows(
      Int64Vector column, long origin, ConstantDivisor width, Int64Vector result) {
    width.divideRows(column, origin, width.getDivisor(), origin, result);
    result.setStep(width.getDivisor());
    if (result.getLowerBound() < Dates.MIN_TIMESTAMP) {
      for (int row = 0; row < result.getRowCount(); row++) {
        if (!result.isNull(row)) {
          Dates.checkTimestamp(result.getLong(row));
        }
      }
    }
  }

  private static boolean tryTruncateRuns(
      Int64Vector column, TimeField unit, @Nullable ZoneConverter zone, Int64Vector result) {
    return TemporalCasts.hasOneOffset(column, zone)
        && RowRuns.tryMapRows(column, timestamp -> truncate(unit, timestamp, zone), result);
  }

  private static void truncateRows(
      Int64Vector column,
      TimeField unit,
      @Nullable ZoneConverter zone,
      long[] cache,
      Int64Vector result) {
    long[] source = column.getValues();
    long[] target = result.getValues();
    boolean wholeDays = !isWithinDay(unit);
    int count = result.getRowCount();

    for (int row = 0; row < count; row++) {
      if (result.isNull(row)) {
        continue;
      }
      long day =
          Dates.getEpochDay(zone == null ? source[row] : zone.convertToLocal(source[row]))
              + Long.MIN_VALUE;
      int index = (2 * (int) day) & (cache.length - 1);
      if (cache[index] != day || !wholeDays) {
        cache[index] = day;
        cache[index + 1] = truncate(unit, source[row], zone);
      }
      target[row] = cache[index + 1];
    }

    if (zone == null && TemporalCasts.hasOneOffset(column, null)) {
      result.setBounds(
          truncate(unit, column.getLowerBound(), null),
          truncate(unit, column.getUpperBound(), null));
    }
  }

  private static boolean isWithinDay(TimeField unit) {
    return unit.getMicros() > 0 && unit.getMicros() < Dates.MICROS_PER_DAY;
  }

  /** As in PostgreSQL, a unit below a day keeps the offset of the original instant. */
  private static long truncate(TimeField unit, long timestamp, @Nullable ZoneConverter zone) {
    long local = zone == null ? timestamp : zone.convertToLocal(timestamp);
    if (unit == TimeField.HOUR) {
      return timestamp - Math.floorMod(local, Dates.MICROS_PER_HOUR);
    }
    if (isWithinDay(unit)) {
      return timestamp - Math.floorMod(local, unit.getMicros());
    }
    long start = truncateDate(unit, Dates.getEpochDay(local)) * Dates.MICROS_PER_DAY;
    return zone == null ? start : zone.convertToInstant(start);
  }

  private static long truncateDate(TimeField unit, long epochDay) {
    if (unit.getMonths() == 0) {
      return unit == TimeField.WEEK ? epochDay + 1 - Dates.getIsoDayOfWeek(epochDay) : epochDay;
    }
    int civilDate = Dates.computeCivilDate(epochDay);
    int year = Dates.getYear(civilDate);
    int month = Dates.getMonth(civilDate);
    return switch (unit) {
      case MONTH -> epochDay + 1 - Dates.getDayOfMonth(civilDate);
      case QUARTER -> Dates.computeEpochDay(year, month - (month - 1) % 3, 1);
      case YEAR -> Dates.computeEpochDay(year, 1, 1);
      case DECADE -> Dates.computeEpochDay(year - Math.floorMod(year, 10), 1, 1);
      default -> Dates.computeEpochDay(year - Math.floorMod(year - 1, unit.getMonths() / 12), 1, 1);
    };
  }

  private static void truncateInterval(Row row) {
    TimeField unit = getUnit(row);
    int months = Intervals.getMonths(row.getHighWord(1));
    long micros = row.getLowWord(1);
    if (unit == TimeField.WEEK) {
      throw unit.createUnsupportedError(DataType.INTERVAL);
    }
    if (unit.getMonths() > 0) {
      row.returnWords(Intervals.packHighWord(months - months % unit.getMonths(), 0), 0);
    } else {
      row.returnWords(
          row.getHighWord(1), unit == TimeField.DAY ? 0 : micros - micros % unit.getMicros());
    }
  }

  private static void binRow(Row row) {
    long stride = getStride(row);
    long timestamp = row.getLong(1);
    row.returnLong(timestamp - Math.floorMod(timestamp - row.getLong(2) % stride, stride));
  }

  private static long getStride(Row row) {
    if (Intervals.getMonths(row.getHighWord(0)) != 0) {
      throw QueryException.createUnsupported("date_bin with a stride of months or years");
    }
    double stride =
        Intervals.getDays(row.getHighWord(0)) * (double) Dates.MICROS_PER_DAY
            + (double) row.getLowWord(0);
    if (stride <= 0 || stride > (double) Dates.MAX_TIMESTAMP) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "stride must be greater than zero and within the timestamp range");
    }
    return Intervals.getDays(row.getHighWord(0)) * Dates.MICROS_PER_DAY + row.getLowWord(0);
  }

  private static TimeField getUnit(Row row) {
    TimeField unit = TimeExtraction.getField(row);
    if (unit.getMicros() == 0 && unit.getMonths() == 0) {
      throw unit.createUnsupportedError(row.getType(1));
    }
    return unit;
  }

  private static @Nullable ZoneConverter findZone(Row row) {
    if (row.getArgumentCount() > 2) {
      return TimeFunctions.getZone(row, 2);
    }
    return row.getType(1).kind() == TypeKind.TIMESTAMPTZ ? row.getCall().getZoneConverter() : null;
  }
}
