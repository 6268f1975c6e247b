package io.sluice.execution.candidate;

import io.sluice.columnar.Batch;
import io.sluice.execution.exchange.QueryExchanges;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a broadcast of buckets, and returns the spooled states that it lists. If those are few, the
 * stage's exchange takes them all to one partition, and needs no stream between the other nodes.
 */
public final class CandidateFilter implements Operator {
  private final OperatorContext context;
  private final StateSelector selector;
  private final CandidateBitmap candidates;
  private @Nullable Batch output;
  private boolean hasPendingOutput;
  private boolean hasReadCandidates;
  private boolean hasChosenExchange;
  private boolean hasReadStates;

  public CandidateFilter(PlanNode.CandidateFilter node, OperatorContext context) {
    this.context = context;
    this.selector = new StateSelector(node.states(), node.bucketBits(), context);
    this.candidates = selector.getBitmap();
  }

  @Override
  public OperatorStatus advance() {
    if (hasPendingOutput) {
      hasPendingOutput = false;
      return OperatorStatus.HAS_OUTPUT;
    }
    if (hasReadCandidates && !hasChosenExchange) {
      if (!candidates.isComplete()) {
        return context.blockOn(WaitReason.JOIN_BUILD);
      }
      hasChosenExchange = true;
      if (candidates.hasFewBuckets()
          && context.getQuery().findService(QueryExchanges.class)
              instanceof QueryExchanges exchanges) {
        exchanges.gatherOutput(context.getInstanceId().stageId());
      }
    }
    return hasReadStates ? OperatorStatus.FINISHED : OperatorStatus.NEEDS_INPUT;
  }

  @Override
  public int getRequestedInput() {
    return hasReadCandidates ? 0 : 1;
  }

  @Override
  public void addInput(Batch batch) {
    if (hasReadCandidates) {
      selectStates(batch);
    } else {
      candidates.addBuckets(batch);
    }
  }

  @Override
  public boolean retainsDictionaries() {
    return false;
  }

  @Override
  public void finishInput() {
    if (hasReadCandidates) {
      hasReadStates = true;
      return;
    }
    hasReadCandidates = true;
    candidates.finishReader();
    if (!candidates.isComplete()) {
      candidates.runWhenComplete(context.getWaker()::wake);
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    if (!hasReadCandidates) {
      candidates.finishReader();
    }
    selector.close();
  }

  private void selectStates(Batch batch) {
    output = selector.selectStates(batch, true);
    hasPendingOutput = output != null;
    if (output == null || output.getRowCount() < batch.getRowCount()) {
      FastPath.DISCARDED_PARTIAL_STATES.recordUse();
    }
  }
}
