package io.sluice.function.kernel;

import io.sluice.columnar.FlatVector;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A function that returns any number of values for one row of arguments. */
@FunctionalInterface
public interface SetFunction {
  /** Reads the arguments in {@code row}. The generator is valid until the row moves. */
  Generator createGenerator(Row row);

  /**
   * Appends all values without a generator if it is known that they are fewer than {@code limit}.
   */
  default boolean tryAppendAll(Row row, FlatVector target, int limit) {
    return false;
  }

  /** The values of one call. */
  @FunctionalInterface
  interface Generator {
    /**
     * Appends values until {@code target} has {@code maxRowCount} rows. If it has fewer afterwards,
     * no value remains and no further call follows.
     */
    void appendValues(FlatVector target, int maxRowCount);
  }

  /** Returns a generator that calls {@code appender} for as long as {@code advancer} is true. */
  static Generator iterateValues(BooleanSupplier advancer, Consumer<FlatVector> appender) {
    return (target, maxRowCount) -> {
      while (target.getRowCount() < maxRowCount && advancer.getAsBoolean()) {
        appender.accept(target);
      }
    };
  }

  /** Returns a generator of the rows of {@code values}. */
  static Generator copyRows(FlatVector values) {
    return new Generator() {
      private int nextRow;

      @Override
      public void appendValues(FlatVector target, int maxRowCount) {
        int count = Math.min(values.getRowCount() - nextRow, maxRowCount - target.getRowCount());
        target.appendRange(values, nextRow, count);
        nextRow += count;
      }
    };
  }
}
