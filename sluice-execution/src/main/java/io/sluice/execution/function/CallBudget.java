package io.sluice.execution.function;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;

/** The memory and time that an {@link Invocation} may use. The defaults reserve nothing. */
public interface CallBudget {
  /** For a call within one row of another call, which bounds its size. */
  CallBudget NESTED = new CallBudget() {};

  /** Returns whether SQLSTATE 54000 makes the caller repeat the batch with fewer rows. */
  default boolean isDivisible() {
    return false;
  }

  /** Creates a vector that lives as long as the invocation. */
  default FlatVector createBuffer(DataType type) {
    return type.createVector();
  }

  /** Reserves {@code byteCount} more bytes for a cache or workspace; negative to free them. */
  default void addCacheBytes(long byteCount) {}
}
