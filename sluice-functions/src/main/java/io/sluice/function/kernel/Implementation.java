package io.sluice.function.kernel;

import java.util.function.Supplier;

/** How a call with given types is computed. Immutable, and shared by all executions. */
public sealed interface Implementation {
  /**
   * A function with one result for each row.
   *
   * @param strict whether the result is NULL if any argument is
   * @param speculable whether it is cheap and never fails, so that it may be computed for rows that
   *     do not need it
   */
  record Scalar(Supplier<Kernel> kernelFactory, boolean strict, boolean speculable)
      implements Implementation {}

  /**
   * A function with any number of results for each row; if {@code strict}, none for a NULL
   * argument.
   */
  record SetReturning(SetFunction function, boolean strict) implements Implementation {}

  /** A function that returns its first argument, whose representation the result type shares. */
  record Identity() implements Implementation {}
}
