package io.sluice.execution.aggregate;

import io.sluice.execution.operator.Operator;

/** An aggregation that accepts the state of some rows in place of those rows. */
public interface MergingAggregation extends Operator {
  /** Like {@link #addInput}, for output of a {@link StateBuilder} with the same keys and calls. */
  void addState(StateBatch state);
}
