package io.sluice.execution.window;

import io.sluice.columnar.FlatVector;

/** The state of an aggregate whose values leave in the order in which they entered. */
sealed interface IncrementalState permits IncrementalSum, IncrementalExtremum, IncrementalMoments {
  void clear();

  /** Adds the non-NULL value at {@code index} of {@code values}. */
  void addValue(FlatVector values, int index);

  /** Removes the oldest value, which is at {@code index} of {@code values}. */
  void removeValue(FlatVector values, int index);

  void appendResult(FlatVector results);
}
