package io.sluice.execution.aggregate;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.execution.aggregate.dense.DensePlan;
import io.sluice.execution.aggregate.dense.DenseReader;
import io.sluice.execution.aggregate.dense.DenseTable;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates in a {@link DenseTable} for as long as that accepts the input.
 *
 * <p>If the table has all rows at the end, and the step yields results, it emits them itself. A
 * PARTIAL step takes such a table over. In every other case it is <em>flushed</em>: its groups
 * become states in the input of the general operator, which hashes, merges and spills. That also
 * happens when memory is short, in any phase.
 */
final class DenseAggregateOperator implements MergingAggregation {
  /** Another table follows one that had this many rows for each group, and this many more. */
  private static final int MIN_ROWS_PER_GROUP = 16;

  private static final int MIN_ROWS_PER_TABLE = 2 * Batch.MAX_ROW_COUNT;

  /** A smaller table is not worth flushing when memory is short. */
  private static final long MIN_FLUSH_BYTES = 256 << 10;

  /** A table is released only after its flush, so the general operator needs the rest. */
  private static final int QUERY_BYTES_PER_TABLE_BYTE = 8;

  private final DensePlan plan;
  private final boolean emitsResults;
  private final MergingAggregation general;
  private final OperatorContext context;
  private final MemoryAccount memory;
  private final StateArena arena;

  private @Nullable DenseTable table;

  /** Set while the table emits its results or is being flushed. */
  private @Nullable DenseReader reader;

  private @Nullable Batch input;

  /** Null if the last output is that of {@link #general}. */
  private @Nullable Batch output;

  private @Nullable TopGroupFilter topGroupFilter;
  private boolean ownsArena = true;
  private boolean inputHasStates;
  private boolean isInputFinished;
  private boolean isFlushing;
  private boolean isAbandoned;
  private boolean hasStartedResults;
  private boolean hasGeneralInput;
  private boolean isGeneralInputFinished;
  private long flushedGroupCount;

  /** Negative while the estimate of the scan applies. */
  private long expectedRowCount = -1;

  DenseAggregateOperator(
      DensePlan plan, boolean emitsResults, MergingAggregation general, OperatorContext context) {
    this.plan = plan;
    this.emitsResults = emitsResults;
    this.general = general;
    this.context = context;
    this.memory = context.createMemoryAccount();
    this.arena = new StateArena(memory, context.getQuery().getMemory().getPool().getPagePool());
  }

  @Override
  public OperatorStatus advance() {
    output = null;
    OperatorStatus status = advanceGeneral();
    if (status != OperatorStatus.NEEDS_INPUT) {
      return status;
    }
    flushIfMemoryIsShort();
    if (reader != null && !isFlushing) {
      return emitResults(reader);
    }
    if (reader != null) {
      continueFlush(reader);
    } else if (input != null) {
      return addPendingInput(input);
    } else if (!isInputFinished) {
      return OperatorStatus.NEEDS_INPUT;
    } else if (table == null) {
      isGeneralInputFinished = true;
      general.finishInput();
    } else if (emitsResults && !hasGeneralInput && table.hasUniqueKeys()) {
      FastPath.DENSE_RESULTS.recordUse();
      hasStartedResults = true;
      reader = table.createReader(0, context.getQuery());
    } else if (general instanceof PartialAggregateOperator partial
        && !hasGeneralInput
        && table.hasUniqueKeys()) {
      memory.markUnspillable();
      partial.addDenseStates(
          new DenseStates(
              table.createReader(0, context.getQuery()),
              table.estimateGroupCount(),
              arena,
              memory));
      ownsArena = false;
      table = null;
      isGeneralInputFinished = true;
      general.finishInput();
    } else {
      if (general instanceof StateBuilder builder && !hasGeneralInput && table.hasUniqueKeys()) {
        FastPath.DENSE_BUILT_STATES.recordUse();
        builder.expectUniqueStates();
      }
      startFlush();
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public boolean advanceIdleSpill() {
    if (!hasStartedResults || isGeneralInputFinished) {
      return general.advanceIdleSpill();
    }
    // Before the end of its input, the general operator spills on request and has no output.
    OperatorStatus status = advanceGeneral();
    if (status != OperatorStatus.NEEDS_INPUT) {
      return status == OperatorStatus.IN_PROGRESS;
    }
    flushIfMemoryIsShort();
    if (!isFlushing) {
      return false;
    }
    continueFlush(requireNonNull(reader));
    return true;
  }

  @Override
  public void addInput(Batch batch) {
    acceptBatch(batch, false);
  }

  @Override
  public void addState(StateBatch state) {
    acceptBatch(state.rows(), true);
  }

  @Override
  public void setTopGroupFilter(TopGroupFilter filter) {
    topGroupFilter = filter;
    general.setTopGroupFilter(filter);
  }

  @Override
  public void setExpectedRowCount(long rowCount) {
    expectedRowCount = rowCount;
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return output == null ? general.getOutput() : output;
  }

  @Override
  public void close() {
    if (ownsArena) {
      releaseTable();
    }
    general.close();
  }

  private OperatorStatus advanceGeneral() {
    return hasGeneralInput || isGeneralInputFinished
        ? general.advance()
        : OperatorStatus.NEEDS_INPUT;
  }

  private void acceptBatch(Batch batch, boolean hasStates) {
    if (isAbandoned) {
      addGeneralInput(batch, hasStates);
    } else {
      input = batch;
      inputHasStates = hasStates;
    }
  }

  private void addGeneralInput(Batch batch, boolean hasStates) {
    hasGeneralInput = true;
    if (hasStates) {
      general.addState(new StateBatch(StateBatch.CALL_STATES, batch));
    } else {
      general.addInput(batch);
    }
  }

  private OperatorStatus addPendingInput(Batch batch) {
    if (isAbandoned) {
      input = null;
      addGeneralInput(batch, inputHasStates);
      return OperatorStatus.IN_PROGRESS;
    }
    if (table == null) {
      long instanceBytes =
          context.getQuery().getMemory().getMaxBytes() / context.getInstanceId().localCount();
      table = new DenseTable(plan, arena, instanceBytes / QUERY_BYTES_PER_TABLE_BYTE);
    }
    // The estimate is that of the whole input, so only the first table may spend it.
    DenseTable.Outcome outcome =
        table.addBatch(
            batch,
            inputHasStates,
            hasGeneralInput
                ? 0
                : expectedRowCount < 0 ? context.getExpectedRowCount() : expectedRowCount);
    if (outcome == DenseTable.Outcome.ADDED) {
      input = null;
      flushIfMemoryIsShort();
      return isFlushing ? OperatorStatus.IN_PROGRESS : OperatorStatus.NEEDS_INPUT;
    }
    if (outcome == DenseTable.Outcome.REFUSED) {
      startFlush();
    }
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus emitResults(DenseReader groups) {
    if (!groups.hasSlots()) {
      return OperatorStatus.FINISHED;
    }
    TopGroupFilter filter = topGroupFilter;
    int groupCount =
        groups.listGroups(
            filter == null ? Batch.MAX_ROW_COUNT : filter.limitGroupCount(Batch.MAX_ROW_COUNT));
    if (filter != null && groupCount > 0) {
      int selectedCount = filter.selectRows(groups::readResultColumn, groupCount);
      groups.retainGroups(filter.getRows(), selectedCount);
    }
    output = groups.readResults();
    return output == null ? OperatorStatus.IN_PROGRESS : OperatorStatus.HAS_OUTPUT;
  }

  private void flushIfMemoryIsShort() {
    if (isFlushing || !ownsArena || arena.getReservedBytes() < MIN_FLUSH_BYTES) {
      return;
    }
    memory.markSpillable(context.getWaker());
    if (arena.isExhausted()) {
      FastPath.DENSE_FLUSH_FOR_MEMORY.recordUse();
      isAbandoned = true;
      startFlush();
    }
  }

  /** Starts to flush the groups that have not been emitted. The last output stays valid. */
  private void startFlush() {
    DenseTable groups = requireNonNull(table);
    if (groups.getRowCount() == 0) {
      isAbandoned = true;
      releaseTable();
      return;
    }
    reader = groups.createReader(reader == null ? 0 : reader.getNextSlot(), context.getQuery());
    isFlushing = true;
    flushedGroupCount = 0;
  }

  private void continueFlush(DenseReader groups) {
    if (!groups.hasSlots()) {
      isAbandoned |=
          requireNonNull(table).getRowCount()
              < MIN_ROWS_PER_TABLE + MIN_ROWS_PER_GROUP * flushedGroupCount;
      releaseTable();
    } else if (groups.readStates() instanceof Batch states) {
      flushedGroupCount += states.getRowCount();
      addGeneralInput(states, true);
    }
  }

  private void releaseTable() {
    table = null;
    reader = null;
    isFlushing = false;
    arena.releaseAll();
    memory.releaseAll();
  }
}
