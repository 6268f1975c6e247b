package io.sluice.columnar;

import io.sluice.runtime.memory.AllocationMeter;

/**
 * The values of one column for a run of rows. A vector is not thread-safe; only its producer may
 * modify it.
 */
public abstract sealed class ColumnVector permits FlatVector, DictionaryVector {
  int rowCount;

  public final int getRowCount() {
    return rowCount;
  }

  public abstract Layout getLayout();

  /** Returns false only if no row is NULL. */
  public abstract boolean mayHaveNulls();

  public abstract boolean isNull(int row);

  /** Returns one row's value. This allocates, so it is not for loops over rows. */
  public abstract Value getValue(int row);

  /** Returns the bytes that the vector's own arrays occupy, without any shared dictionary. */
  public abstract long getRetainedBytes();

  /**
   * Returns this vector if it is flat; otherwise decodes it into {@code buffer} and returns that.
   */
  public final FlatVector flattenInto(FlatVector buffer) {
    if (this instanceof FlatVector flat) {
      return flat;
    }
    buffer.clear();
    buffer.appendRange(this, 0, rowCount);
    return buffer;
  }

  /**
   * Returns a capacity of at least {@code required} that makes repeated growth amortized linear.
   */
  static int growCapacity(int capacity, int required) {
    AllocationMeter.checkGrowth((long) Long.BYTES * required);
    return Math.max(required, (int) Math.min(2L * capacity, Integer.MAX_VALUE - 8));
  }
}
