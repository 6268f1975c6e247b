package io.sluice.function.kernel;

/** A function that is computed one row at a time. */
@FunctionalInterface
public interface RowFunction {
  /** Calls exactly one of the {@code return} methods of {@code row}. */
  void computeRow(Row row);
}
