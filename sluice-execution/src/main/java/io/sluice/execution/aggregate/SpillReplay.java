package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.execution.spill.SpillReader;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A source that aggregates one spilled partition after the other, each with its own operator, which
 * may spill again.
 */
final class SpillReplay implements Operator {
  /** Spilled rows, and the method by which an operator accepts them. */
  record Source(PartitionedSpiller spiller, BiConsumer<AggregateOperator, Batch> consumer) {}

  private final List<Source> sources;
  private final @Nullable TopGroupFilter filter;
  private final AggregationPlan plan;
  private final OperatorContext context;
  private final int level;
  private int partition;
  private int sourceIndex;
  private @Nullable SpillReader reader;
  private @Nullable AggregateOperator operator;

  /** Takes ownership of {@code sources}, whose equal partitions are aggregated at {@code level}. */
  SpillReplay(
      List<Source> sources,
      AggregationPlan plan,
      @Nullable TopGroupFilter filter,
      OperatorContext context,
      int level) {
    this.sources = sources;
    this.filter = filter;
    this.plan = plan;
    this.context = context;
    this.level = level;
  }

  @Override
  public OperatorStatus advance() {
    if (operator == null) {
      return openNextPartition();
    }
    OperatorStatus status = operator.advance();
    if (status != OperatorStatus.FINISHED) {
      return status == OperatorStatus.NEEDS_INPUT ? supplyInput(operator) : status;
    }
    closePartition();
    partition++;
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public boolean advanceIdleSpill() {
    return operator != null && operator.advanceIdleSpill();
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(operator).getOutput();
  }

  @Override
  public void close() {
    closePartition();
    sources.forEach(source -> source.spiller().close());
  }

  private OperatorStatus supplyInput(AggregateOperator target) {
    if (sourceIndex == sources.size()) {
      target.finishInput();
      return OperatorStatus.IN_PROGRESS;
    }
    Source source = sources.get(sourceIndex);
    if (reader == null) {
      reader = source.spiller().getRun(partition).openReader(context.getWaker());
    }
    if (reader.isFinished()) {
      closeReader();
      sourceIndex++;
    } else if (reader.pollTransientBatch() instanceof Batch batch) {
      source.consumer().accept(target, batch);
    } else {
      return context.blockOn(WaitReason.SPILL);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus openNextPartition() {
    for (; partition < sources.getFirst().spiller().getPartitionCount(); partition++) {
      if (sources.stream()
          .anyMatch(source -> source.spiller().getRun(partition).getRowCount() > 0)) {
        sourceIndex = 0;
        operator = new AggregateOperator(plan, context, level);
        if (filter != null) {
          operator.setTopGroupFilter(filter);
        }
        return OperatorStatus.IN_PROGRESS;
      }
    }
    return OperatorStatus.FINISHED;
  }

  private void closePartition() {
    if (operator != null) {
      operator.close();
      operator = null;
    }
    closeReader();
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
