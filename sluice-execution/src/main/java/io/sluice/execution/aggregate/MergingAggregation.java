package io.sluice.execution.aggregate;

import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorFactory;

/** An aggregation that accepts the state of some rows in place of those rows. */
public interface MergingAggregation extends Operator {
  /** A compiled aggregation. */
  interface Factory extends OperatorFactory {
    @Override
    MergingAggregation createOperator(OperatorContext context);
  }

  /** Like {@link #addInput}, for output of a {@link StateBuilder} with the same keys and calls. */
  void addState(StateBatch state);

  /** Before any input, permits omitting the results that {@code filter} rejects. */
  default void setTopGroupFilter(TopGroupFilter filter) {}

  /** Before any input, replaces the scan's estimate of the rows and states that will arrive. */
  default void setExpectedRowCount(long rowCount) {}
}
