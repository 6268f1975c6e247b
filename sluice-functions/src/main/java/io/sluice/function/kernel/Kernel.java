package io.sluice.function.kernel;

import io.sluice.columnar.FlatVector;

/** Computes a function for a batch. An instance serves one call site of one stage instance. */
@FunctionalInterface
public interface Kernel {
  /**
   * Returns the result vector of {@code call} or one of its arguments. The arguments of a NULL row
   * hold arbitrary values, which must not raise an error.
   */
  FlatVector computeRows(Invocation call);
}
