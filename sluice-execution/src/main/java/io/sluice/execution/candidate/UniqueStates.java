package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.StreamingOperator;
import io.sluice.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * Returns the spooled states that the {@link CandidateFilter} of the same spool has not, each of
 * which is a whole group. It runs after the exchange of that filter has ended.
 */
public final class UniqueStates extends StreamingOperator {
  private final StateSelector selector;

  public UniqueStates(PlanNode.UniqueStates node, OperatorContext context) {
    this.selector = new StateSelector(node.input(), PlanNode.KeyFingerprints.BUCKET_BITS, context);
  }

  @Override
  protected @Nullable Batch transformBatch(Batch input) {
    if (!selector.getBitmap().isComplete()) {
      throw new IllegalStateException("unique states are read before the repeated keys are known");
    }
    Batch states = selector.selectStates(input, false);
    if (states != null) {
      FastPath.UNIQUE_STATES.recordUse();
      states.setUniqueKeys(true);
    }
    return states;
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  public void close() {
    selector.close();
  }
}
