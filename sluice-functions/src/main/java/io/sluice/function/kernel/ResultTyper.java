package io.sluice.function.kernel;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes the result type of an overload that has no fixed one. */
@FunctionalInterface
public interface ResultTyper {
  /**
   * Returns the result type for converted arguments.
   *
   * @param literals returns the value of an argument that is a literal, and otherwise null
   */
  DataType getResultType(List<DataType> argumentTypes, IntFunction<@Nullable Value> literals);
}
