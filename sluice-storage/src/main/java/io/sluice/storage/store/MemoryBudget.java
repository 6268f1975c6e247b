package io.sluice.storage.store;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.AllocationMeter;

/** Accounts for the buffers of one read. Its owner releases everything when the read ends. */
public interface MemoryBudget {
  /** For a short computation of a bounded size, whose caller reserves the result. */
  MemoryBudget UNLIMITED =
      new MemoryBudget() {
        @Override
        public void reserve(long bytes) {}

        @Override
        public void release(long bytes) {}
      };

  /** Reserves {@code bytes}, or throws a {@link QueryException} with SQLSTATE 53200. */
  void reserve(long bytes);

  void release(long bytes);

  /** Reserves and returns an array of at least {@code minLength} elements, with any content. */
  default byte[] allocateBytes(int minLength) {
    reserve(minLength);
    return AllocationMeter.allocateArray(minLength);
  }

  /** See {@link #allocateBytes}. */
  default int[] allocateInts(int minLength) {
    reserve((long) Integer.BYTES * minLength);
    return new int[minLength];
  }

  /** See {@link #allocateBytes}. */
  default long[] allocateLongs(int minLength) {
    reserve((long) Long.BYTES * minLength);
    return new long[minLength];
  }

  /** Returns an empty vector that reserves the bytes of its strings before it allocates them. */
  default FlatVector createGrowingVector(Layout layout) {
    FlatVector vector = layout.createVector();
    reserveGrowth(vector);
    return vector;
  }

  /** Makes {@code vector} reserve further bytes of strings before it allocates them. */
  default void reserveGrowth(FlatVector vector) {
    if (vector instanceof BytesVector strings) {
      // Half as much again covers the old array while the vector grows.
      strings.setGrowthListener((_, addedBytes) -> reserve(addedBytes * 3L / 2));
    }
  }

  /**
   * Returns an empty vector whose current arrays are reserved. The caller reserves their growth.
   */
  default FlatVector allocateVector(Layout layout, int expectedRowCount, int expectedDataBytes) {
    FlatVector vector =
        switch (layout) {
          case INT64 -> new Int64Vector(allocateLongs(expectedRowCount));
          case INT128 -> layout.createVector();
          case BYTES -> {
            int[] offsets = allocateInts(expectedRowCount + 1);
            offsets[0] = 0;
            yield new BytesVector(allocateBytes(expectedDataBytes), offsets);
          }
        };
    vector.clear();
    return vector;
  }
}
