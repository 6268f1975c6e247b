package io.sluice.execution.function;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import java.util.Iterator;
import java.util.function.Function;

/** A function that returns any number of values for one row of non-NULL arguments. */
@FunctionalInterface
public interface SetFunction {
  /** Reads the arguments in {@code row}. The generator is valid until the row moves. */
  Generator createGenerator(Row row);

  /** Returns a generator of the values to which {@code converter} maps {@code items}. */
  static <T> Generator iterateValues(Iterator<T> items, Function<T, Value> converter) {
    return target -> {
      boolean hasNext = items.hasNext();
      if (hasNext) {
        target.appendValue(converter.apply(items.next()));
      }
      return hasNext;
    };
  }

  /** The values of one call. */
  @FunctionalInterface
  interface Generator {
    /** Appends the next value to {@code target}, or returns false if none remains. */
    boolean appendNext(FlatVector target);
  }
}
