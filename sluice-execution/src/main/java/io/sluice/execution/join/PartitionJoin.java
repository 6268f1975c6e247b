package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.spill.SpillReader;
import io.sluice.execution.spill.SpillRun;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Joins one left and one right run on disk.
 *
 * <p>It loads as many right rows as fit in memory, probes them with the whole left run, and repeats
 * that until no right row remains, which works for any keys. If that would take many passes and the
 * keys are diverse, it partitions both runs again instead.
 */
final class PartitionJoin implements Operator {
  /** Partitioning again costs about as much as this many passes over the left run. */
  private static final int MAX_PASS_COUNT = 4;

  private enum State {
    LOADING,
    INDEXING,
    PARTITIONING,
    PROBING
  }

  private final JoinFactory join;
  private final SpillRun leftRun;
  private final SpillRun rightRun;
  private final SpilledTable source;
  private final boolean splittable;
  private final OperatorContext context;
  private final QueryContext query;
  private final MemoryAccount historyMemory;
  private final StateArena historyArena;
  private final BuildSchedule schedule;
  private State state = State.LOADING;
  private SpillReader rightReader;
  private JoinTable table;
  private @Nullable MatchHistory history;
  private @Nullable RowPartitioner rightPartitioner;
  private @Nullable RowPartitioner leftPartitioner;
  private @Nullable SpillReader leftReader;
  private @Nullable Operator probe;

  PartitionJoin(
      SpilledTable source,
      SpillRun leftRun,
      SpillRun rightRun,
      boolean splittable,
      OperatorContext context) {
    this.join = source.join();
    this.leftRun = leftRun;
    this.rightRun = rightRun;
    this.source = source;
    this.splittable = splittable;
    this.context = context;
    this.query = context.getQuery();
    this.historyMemory = context.createMemoryAccount();
    this.historyArena = new StateArena(historyMemory, query.getMemory().getPool().getPagePool());
    this.schedule = new BuildSchedule(context.getWaker());
    this.rightReader = rightRun.openReader(context.getWaker());
    this.table = new JoinTable(join, false, query);
  }

  @Override
  public OperatorStatus advance() {
    return switch (state) {
      case LOADING -> loadTable();
      case INDEXING ->
          schedule.runStep(context) == OperatorStatus.FINISHED
              ? startProbe(
                  new Prober(join, table, table.getValueIndex(), history, () -> true, query))
              : OperatorStatus.IN_PROGRESS;
      case PARTITIONING -> partitionRightRun(Objects.requireNonNull(rightPartitioner));
      case PROBING -> advanceProbe(Objects.requireNonNull(probe));
    };
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(probe).getOutput();
  }

  @Override
  public void close() {
    closePass();
    rightReader.close();
    historyArena.releaseAll();
    if (leftPartitioner != null) {
      leftPartitioner.getSpiller().close();
    }
    if (rightPartitioner != null) {
      rightPartitioner.getSpiller().close();
    }
  }

  private OperatorStatus loadTable() {
    if (!rightReader.isFinished() && !table.mustSpill()) {
      Batch batch = rightReader.pollBatch();
      if (batch == null) {
        return context.blockOn(WaitReason.SPILL);
      }
      // A spilled batch is flat, and therefore needs no preparation.
      table.tryAppendBatch(batch, null, context.getWaker());
      return OperatorStatus.IN_PROGRESS;
    }
    if (history == null && !rightReader.isFinished()) {
      if (splittable && rightRun.getRowCount() > (long) MAX_PASS_COUNT * table.getRowCount()) {
        closePass();
        rightReader.close();
        rightReader = rightRun.openReader(context.getWaker());
        rightPartitioner =
            new RowPartitioner(
                join.rightTypes,
                join.rightKeyIndexes,
                source.level() + 1,
                query,
                context.getWaker());
        state = State.PARTITIONING;
        return OperatorStatus.IN_PROGRESS;
      }
      history = new MatchHistory(historyArena);
    }
    if (history != null) {
      history.startPass(rightReader.isFinished());
    }
    table.scheduleIndex(schedule);
    source.scheduleEarlierMatches(table, schedule);
    state = State.INDEXING;
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus partitionRightRun(RowPartitioner partitioner) {
    if (rightReader.isFinished()) {
      rightReader.close();
      partitioner.flushBuffers();
      leftPartitioner =
          new RowPartitioner(
              join.leftTypes, join.leftKeyIndexes, source.level() + 1, query, context.getWaker());
      return startProbe(
          new SpilledJoin(
              leftPartitioner,
              source.createNextLevel(partitioner.getSpiller()),
              () -> true,
              context));
    }
    Batch batch = partitioner.isWritable() ? rightReader.pollBatch() : null;
    if (batch == null) {
      return context.blockOn(WaitReason.SPILL);
    }
    partitioner.appendBatch(batch);
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus startProbe(Operator operator) {
    probe = operator;
    leftReader = leftRun.openReader(context.getWaker());
    state = State.PROBING;
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus advanceProbe(Operator operator) {
    OperatorStatus status = operator.advance();
    if (status == OperatorStatus.NEEDS_INPUT) {
      return Objects.requireNonNull(leftReader).supplyInput(operator)
          ? OperatorStatus.IN_PROGRESS
          : context.blockOn(WaitReason.SPILL);
    }
    if (status != OperatorStatus.FINISHED || rightReader.isFinished()) {
      return status;
    }
    closePass();
    state = State.LOADING;
    return OperatorStatus.IN_PROGRESS;
  }

  /** Releases what one pass over the left run holds, and leaves an empty table. */
  private void closePass() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
    if (leftReader != null) {
      leftReader.close();
      leftReader = null;
    }
    table.close();
    table = new JoinTable(join, false, query);
  }
}
