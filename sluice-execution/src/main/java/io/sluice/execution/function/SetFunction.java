package io.sluice.execution.function;

import io.sluice.columnar.FlatVector;

/** A function that returns any number of values for one row of non-NULL arguments. */
@FunctionalInterface
public interface SetFunction {
  /** Reads the arguments in {@code row}. The generator is valid until the row moves. */
  Generator createGenerator(Row row);

  /** The values of one call. */
  @FunctionalInterface
  interface Generator {
    /** Appends the next value to {@code target}, or returns false if none remains. */
    boolean appendNext(FlatVector target);
  }
}
