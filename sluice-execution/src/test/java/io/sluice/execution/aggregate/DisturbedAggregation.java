package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Deque;

/** An aggregation that gets some of its input as states, or is asked to spill. */
final class DisturbedAggregation implements Operator {
  enum Disturbance {
    NONE,
    /** Two of three batches arrive as their states. */
    STATES,
    SPILLS_DURING_INPUT,
    /** After each output, the consumer is blocked while the pool requests spills. */
    SPILLS_DURING_OUTPUT
  }

  private final AggregationPlan plan;
  private final OperatorContext context;
  private final Disturbance disturbance;
  private final MergingAggregation aggregation;
  private final Deque<StateBatch> states = new ArrayDeque<>();
  private int batchCount;

  DisturbedAggregation(AggregationPlan plan, OperatorContext context, Disturbance disturbance) {
    this.plan = plan;
    this.context = context;
    this.disturbance = disturbance;
    this.aggregation = plan.createOperator(context);
  }

  @Override
  public OperatorStatus advance() {
    OperatorStatus status = aggregation.advance();
    if (status == OperatorStatus.NEEDS_INPUT && !states.isEmpty()) {
      aggregation.addState(states.remove());
      return OperatorStatus.IN_PROGRESS;
    }
    if (status == OperatorStatus.HAS_OUTPUT && disturbance == Disturbance.SPILLS_DURING_OUTPUT) {
      do {
        requestSpill();
      } while (aggregation.advanceIdleSpill());
    }
    return status;
  }

  @Override
  public void addInput(Batch batch) {
    batchCount++;
    if (disturbance == Disturbance.SPILLS_DURING_INPUT && batchCount % 8 == 0) {
      requestSpill();
    }
    if (disturbance == Disturbance.STATES && (batchCount + batch.getRowCount()) % 3 != 1) {
      convertToStates(batch);
    } else {
      aggregation.addInput(batch);
    }
  }

  @Override
  public void finishInput() {
    aggregation.finishInput();
  }

  @Override
  public Batch getOutput() {
    return aggregation.getOutput();
  }

  @Override
  public void close() {
    aggregation.close();
  }

  private void convertToStates(Batch batch) {
    StateBuilder builder = new StateBuilder(plan, context);
    builder.addInput(batch);
    builder.finishInput();
    for (OperatorStatus status = builder.advance();
        status != OperatorStatus.FINISHED;
        status = builder.advance()) {
      if (status == OperatorStatus.HAS_OUTPUT) {
        states.add(new StateBatch(builder.getDistinctIndex(), builder.getOutput().copyBatch()));
      }
    }
    builder.close();
  }

  /** Fills the pool for a moment. */
  private void requestSpill() {
    MemoryAccount filler = context.createMemoryAccount();
    for (long bytes = filler.getPoolCapacityBytes(); bytes > 0; ) {
      bytes = filler.tryReserve(bytes) ? bytes : bytes / 2;
    }
    context.getQuery().getMemory().requestIdleSpill();
    filler.releaseAll();
  }
}
