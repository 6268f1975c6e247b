package io.sluice.function.comparison;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.order.JsonbOrder;
import io.sluice.columnar.time.Dates;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.function.kernel.RowKernel;

/** {@code normalize_key}, whose results have equal bits exactly when its arguments are equal. */
public final class KeyNormalization {
  private KeyNormalization() {}

  public static void registerFunctions(Registry registry) {
    registry.addKernel("normalize_key(T) T", () -> KeyNormalization::normalizeRows);
  }

  private static FlatVector normalizeRows(Invocation call) {
    return switch (call.getType(0).kind()) {
      case REAL, DOUBLE -> normalizeDoubles(call);
      case INTERVAL -> RowKernel.applyFunction(call, KeyNormalization::normalizeInterval);
      case JSONB -> RowKernel.applyFunction(call, KeyNormalization::normalizeJsonb);
      case NUMERIC -> RowKernel.applyFunction(call, KeyNormalization::normalizeNumeric);
      case ARRAY ->
          RowKernel.applyFunction(
              call, row -> row.returnElementResults(KeyNormalization::normalizeRows));
      default -> RowKernel.applyFunction(call, row -> row.returnArgument(0));
    };
  }

  private static FlatVector normalizeDoubles(Invocation call) {
    Int64Vector result = call.startInt64Result();
    long[] source = call.getLongs(0);
    long[] target = result.getValues();
    for (int row = 0, count = call.getRowCount(); row < count; row++) {
      target[row] = Double.doubleToLongBits(Double.longBitsToDouble(source[row]) + 0.0);
    }
    return result;
  }

  private static void normalizeNumeric(Row row) {
    byte[] data = row.getData(0);
    int start = row.getStart(0);
    int end = row.getEnd(0);
    if (end - start <= Numerics.MAX_NARROW_BYTES) {
      Numerics.appendTrimmed(
          Numerics.decodeUnscaled(data, start, end),
          Numerics.decodeScale(data, start),
          (BytesVector) row.getResult());
    } else {
      row.returnDecimal(Numerics.trimScale(row.getDecimal(0)));
    }
  }

  /** Represents a span as days and a time of the same sign, which is how timestamps differ. */
  private static void normalizeInterval(Row row) {
    long days = Intervals.getSpanDays(row.getHighWord(0), row.getLowWord(0));
    long micros = Intervals.getSpanMicros(row.getLowWord(0));
    if (days < 0 && micros > 0) {
      days++;
      micros -= Dates.MICROS_PER_DAY;
    }
    long months = days == (int) days ? 0 : days / Intervals.DAYS_PER_MONTH;
    row.returnWords(
        Intervals.packHighWord((int) months, (int) (days - months * Intervals.DAYS_PER_MONTH)),
        micros);
  }

  private static void normalizeJsonb(Row row) {
    JsonbOrder.appendKey(row.getData(0), row.getStart(0), row.getEnd(0), row.startBuffer());
    row.returnBuffer();
  }
}
