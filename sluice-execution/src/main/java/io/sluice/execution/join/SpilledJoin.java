package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.execution.spill.SpillRun;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins left rows with right rows that are in partitions on disk: it partitions the left rows in
 * the same way, and then joins one pair of partitions after the other.
 */
final class SpilledJoin implements Operator {
  private final JoinFactory join;
  private final PartitionedSpiller rightPartitions;
  private final SpilledTable rightRows;
  private final OperatorContext context;
  private final RowPartitioner leftPartitioner;
  private final BooleanSupplier leftFinisher;
  private boolean inputFinished;
  private int nextPartition;
  private @Nullable PartitionJoin partitionJoin;

  /**
   * Creates a join of partitions, which remain the caller's to close.
   *
   * @param leftFinisher see {@link JoinBuild#finishLeftRows}
   */
  SpilledJoin(
      RowPartitioner leftPartitioner,
      SpilledTable rightRows,
      BooleanSupplier leftFinisher,
      OperatorContext context) {
    this.join = rightRows.join();
    this.leftPartitioner = leftPartitioner;
    this.rightPartitions = rightRows.partitions();
    this.rightRows = rightRows;
    this.leftFinisher = leftFinisher;
    this.context = context;
  }

  @Override
  public OperatorStatus advance() {
    if (!inputFinished) {
      return leftPartitioner.isWritable()
          ? OperatorStatus.NEEDS_INPUT
          : context.blockOn(WaitReason.SPILL);
    }
    if (partitionJoin != null) {
      OperatorStatus status = partitionJoin.advance();
      if (status != OperatorStatus.FINISHED) {
        return status;
      }
      partitionJoin.close();
      partitionJoin = null;
    }
    if (nextPartition == rightPartitions.getPartitionCount()) {
      return OperatorStatus.FINISHED;
    }
    SpillRun left = leftPartitioner.getSpiller().getRun(nextPartition);
    SpillRun right = rightPartitions.getRun(nextPartition++);
    boolean hasLeft = left.getRowCount() > 0;
    boolean hasRight = right.getRowCount() > 0;
    if ((hasLeft && (hasRight || join.type.keepsUnmatchedLeftRows()))
        || (hasRight
            && (join.type.keepsUnmatchedRightRows() || rightRows.earlierMatches() != null))) {
      partitionJoin = new PartitionJoin(rightRows, left, right, canSplit(right), context);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    leftPartitioner.appendBatch(input);
  }

  @Override
  public void finishInput() {
    inputFinished = true;
    if (leftFinisher.getAsBoolean()) {
      leftPartitioner.flushBuffers();
    } else {
      nextPartition = rightPartitions.getPartitionCount();
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(partitionJoin).getOutput();
  }

  @Override
  public void close() {
    if (partitionJoin != null) {
      partitionJoin.close();
    }
  }

  /** A partition that received most of the rows has one dominant key, which no hash can split. */
  private boolean canSplit(SpillRun right) {
    long totalRowCount = 0;
    for (int partition = 0; partition < rightPartitions.getPartitionCount(); partition++) {
      totalRowCount += rightPartitions.getRun(partition).getRowCount();
    }
    return right.getRowCount() <= totalRowCount - totalRowCount / 4;
  }
}
