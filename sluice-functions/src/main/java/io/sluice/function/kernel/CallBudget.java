package io.sluice.function.kernel;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.text.TextBuffer;

/** The memory and time that an {@link Invocation} may use. */
public interface CallBudget {
  /** Creates a vector that lives as long as the invocation, and reserves its growth. */
  FlatVector createBuffer(DataType type);

  /** Creates a buffer that lives as long as the invocation, and reserves its growth. */
  TextBuffer createTextBuffer();

  /** Counts steps of roughly 10 ns, and throws 54000 if the caller is to divide its batch. */
  void chargeWork(long stepCount);

  /** Reserves {@code byteCount} more bytes for a cache or workspace; negative to free them. */
  void addCacheBytes(long byteCount);
}
