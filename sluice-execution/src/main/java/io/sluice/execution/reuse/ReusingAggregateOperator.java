package io.sluice.execution.reuse;

import io.sluice.columnar.Batch;
import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.aggregate.TopGroupFilter;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.scheduler.WaitReason;
import org.jspecify.annotations.Nullable;

/** An aggregation that merges the states of its scan's spans before it asks for the other rows. */
final class ReusingAggregateOperator implements MergingAggregation {
  private final Fragment fragment;
  private final StateCache cache;
  private final OperatorContext context;
  private MergingAggregation aggregation;
  private @Nullable TopGroupFilter topGroupFilter;

  private @Nullable TaskRunner runner;
  private boolean hasPlannedTasks;
  private boolean hasMergedStates;

  ReusingAggregateOperator(Fragment fragment, StateCache cache, OperatorContext context) {
    this.fragment = fragment;
    this.cache = cache;
    this.context = context;
    this.aggregation = fragment.getAggregation().createOperator(context);
  }

  @Override
  public OperatorStatus advance() {
    OperatorStatus status = aggregation.advance();
    if (hasMergedStates || status != OperatorStatus.NEEDS_INPUT) {
      return status;
    }
    if (runner == null) {
      runner = new TaskRunner(fragment, cache, context, aggregation);
    }
    if (!hasPlannedTasks) {
      MergingAggregation planned = runner.planTasks();
      if (planned == null) {
        return context.blockOn(WaitReason.STORAGE_READ);
      }
      hasPlannedTasks = true;
      aggregation = planned;
      if (topGroupFilter != null) {
        aggregation.setTopGroupFilter(topGroupFilter);
      }
    }
    status = runner.advance();

    hasMergedStates = status == OperatorStatus.FINISHED;
    return status == OperatorStatus.BLOCKED ? status : OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    aggregation.addInput(input);
  }

  @Override
  public void addState(StateBatch state) {
    aggregation.addState(state);
  }

  @Override
  public void setTopGroupFilter(TopGroupFilter filter) {
    topGroupFilter = filter;
  }

  @Override
  public void finishInput() {
    closeRunner();
    aggregation.finishInput();
  }

  @Override
  public Batch getOutput() {
    return aggregation.getOutput();
  }

  /** No other query may wait for one that waits for its client. */
  @Override
  public boolean advanceIdleSpill() {
    if (runner != null) {
      runner.releaseClaim();
    }
    return aggregation.advanceIdleSpill();
  }

  @Override
  public void close() {
    try {
      closeRunner();
    } finally {
      aggregation.close();
    }
  }

  private void closeRunner() {
    if (runner != null) {
      runner.close();
      runner = null;
    }
  }
}
