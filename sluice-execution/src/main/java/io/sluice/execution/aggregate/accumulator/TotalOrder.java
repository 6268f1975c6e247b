package io.sluice.execution.aggregate.accumulator;

import io.sluice.columnar.DataType;
import io.sluice.columnar.order.ValueOrder;
import java.util.Arrays;

/**
 * Refines {@link ValueOrder} so that only identical values tie. Whichever of -0.0 and 0.0, or of 1
 * day and 24 hours, a function selects, it then selects in every arrival order.
 */
public final class TotalOrder {
  private TotalOrder() {}

  /** Maps the bits of a double to a long with the same order, in which -0.0 precedes 0.0. */
  public static long encodeDouble(long bits) {
    return decodeDouble(Double.doubleToLongBits(Double.longBitsToDouble(bits)));
  }

  public static long decodeDouble(long key) {
    return key ^ ((key >> 63) >>> 1);
  }

  static int compareWords(DataType type, long high, long low, long otherHigh, long otherLow) {
    int order = ValueOrder.compareInt128(type, high, low, otherHigh, otherLow);
    return order != 0 ? order : Long.compare(high, otherHigh);
  }

  static int compareBytes(DataType type, byte[] data, int start, int end, byte[] other) {
    int order = ValueOrder.compareBytes(type, data, start, end, other, 0, other.length);
    return order != 0 ? order : Arrays.compareUnsigned(data, start, end, other, 0, other.length);
  }
}
