package io.sluice.execution.function;

/** A function that is computed one row at a time. */
@FunctionalInterface
interface RowFunction {
  /** Calls exactly one of the {@code return} methods of {@code row}. */
  void computeRow(Row row);
}
