package io.sluice.function.time;

import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.ZoneConverter;
import io.sluice.function.kernel.Bounds;
import io.sluice.function.kernel.Conversions;
import io.sluice.function.kernel.Implementation;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Row;
import io.sluice.function.number.ConstantDivisor;
import io.sluice.function.number.IntegerArithmetic;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Conversions among dates, times, timestamps and intervals. */
public final class TemporalCasts {
  private static final ConstantDivisor DAY = new ConstantDivisor(Dates.MICROS_PER_DAY);

  private TemporalCasts() {}

  public static @Nullable Implementation findCast(TypeKind source, TypeKind target) {
    boolean fromTimestamp = source == TypeKind.TIMESTAMP || source == TypeKind.TIMESTAMPTZ;
    return switch (target) {
      case DATE -> fromTimestamp ? Conversions.createCast(TemporalCasts::convertToDates) : null;
      case TIMESTAMP, TIMESTAMPTZ ->
          fromTimestamp || source == TypeKind.DATE
              ? Conversions.createCast(TemporalCasts::convertToTimestamps)
              : null;
      case TIME -> {
        if (source == TypeKind.INTERVAL) {
          yield Conversions.createRowCast(
              row -> row.returnLong(Dates.getTimeOfDay(row.getLowWord(0))));
        }
        yield fromTimestamp ? Conversions.createCast(TemporalCasts::convertToTimes) : null;
      }
      case INTERVAL ->
          source == TypeKind.TIME
              ? Conversions.createRowCast(row -> row.returnWords(0, row.getLong(0)))
              : null;
      default -> null;
    };
  }

  /** Returns a date or timestamp argument as a timestamp in the session's local time. */
  static long getLocalTime(Row row, int index) {
    long value = row.getLong(index);
    return switch (row.getType(index).kind()) {
      case DATE -> value * Dates.MICROS_PER_DAY;
      case TIMESTAMPTZ -> row.getCall().getZoneConverter().convertToLocal(value);
      default -> value;
    };
  }

  /** Writes the local times of the non-NULL {@code instants} to {@code result}. */
  static void convertToLocal(long[] instants, ZoneConverter zone, Int64Vector result) {
    long[] target = result.getValues();
    for (int row = 0, count = result.getRowCount(); row < count; row++) {
      target[row] = result.isNull(row) ? 0 : zone.convertToLocal(instants[row]);
    }
  }

  /** Writes the instants of the non-NULL {@code localTimes} to {@code result}. */
  static void convertToInstants(long[] localTimes, ZoneConverter zone, Int64Vector result) {
    long[] target = result.getValues();
    for (int row = 0, count = result.getRowCount(); row < count; row++) {
      target[row] =
          result.isNull(row) ? 0 : Dates.checkTimestamp(zone.convertToInstant(localTimes[row]));
    }
  }

  /**
   * Converts the timestamp argument at {@code index} to an instant, or an instant to local time.
   */
  static FlatVector convertZone(Invocation call, int index, ZoneConverter zone) {
    boolean toLocal = call.getType(index).kind() == TypeKind.TIMESTAMPTZ;
    if (toLocal
        && !call.isScalar(index)
        && call.getVector(index) instanceof Int64Vector instants
        && instants.findDeferredRows() instanceof DeferredRows rows
        && hasOneOffset(instants, zone)) {
      long offset = zone.getOffset(instants.getLowerBound());
      Bounds bounds = Bounds.findBounds(instants).add(offset);
      Int64Vector result = call.startInt64Result();
      if (bounds.isInside(Bounds.TIMESTAMPS) && !result.mayHaveNulls()) {
        result.deferRows(call.getRowCount(), new ShiftedRows(rows, call.getRowCount(), offset));
        bounds.declareOn(result);
        return result;
      }
    }
    if (zone.isFixedOffset()) {
      long offset = zone.getOffset(0);
      return offset == 0 && !call.isScalar(index)
          ? call.getVector(index)
          : IntegerArithmetic.shiftRows(call, index, toLocal ? offset : -offset);
    }
    Int64Vector result = call.startInt64Result();
    if (toLocal) {
      convertToLocal(call.getLongs(index), zone, result);
    } else {
      convertToInstants(call.getLongs(index), zone, result);
    }
    return result;
  }

  /**
   * Returns whether the bounds of {@code column} are timestamps with no transition of {@code zone},
   * if any, between them.
   */
  static boolean hasOneOffset(Int64Vector column, @Nullable ZoneConverter zone) {
    return Bounds.TIMESTAMPS.contains(column.getLowerBound())
        && Bounds.TIMESTAMPS.contains(column.getUpperBound())
        && (zone == null || zone.hasOneOffset(column.getLowerBound(), column.getUpperBound()));
  }

  private static FlatVector convertToTimestamps(Invocation call) {
    if (call.getType(0).kind() != TypeKind.DATE) {
      return convertZone(call, 0, call.getZoneConverter());
    }
    if (call.getResultType().kind() == TypeKind.TIMESTAMP
        || call.getZone().equals(ZoneOffset.UTC)) {
      return IntegerArithmetic.scaleRows(call, Dates.MICROS_PER_DAY);
    }
    Int64Vector result = call.startInt64Result();
    long[] days = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = days[row] * Dates.MICROS_PER_DAY;
    }
    convertToInstants(target, call.getZoneConverter(), result);
    return result;
  }

  private static FlatVector convertToTimes(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    if (call.getType(0).kind() == TypeKind.TIMESTAMPTZ) {
      convertToLocal(source, call.getZoneConverter(), result);
      source = target;
    }
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = Dates.getTimeOfDay(source[row]);
    }
    return result;
  }

  private static FlatVector convertToDates(Invocation call) {
    Int64Vector result = call.startInt64Result();
    Int64Vector column = (Int64Vector) call.getColumn(0);
    ZoneConverter zone =
        call.getType(0).kind() == TypeKind.TIMESTAMPTZ ? call.getZoneConverter() : null;
    if (zone == null || zone.isFixedOffset() || hasOneOffset(column, zone)) {
      DAY.divideRows(
          column, zone == null ? 0 : -zone.getOffset(column.getLowerBound()), 1, 0, result);
      return result;
    }
    convertToLocal(column.getValues(), zone, result);
    DAY.divideRows(result, 0, 1, 0, result);
    if (column.hasBounds()) {
      result.setBounds(
          Dates.getEpochDay(column.getLowerBound()) - 1,
          Dates.getEpochDay(column.getUpperBound()) + 1);
    }
    return result;
  }
}
