package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.state.StateArena;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation that emits each group once, after all input.
 *
 * <p>When memory runs short, in any phase, the table is spilled and a new one starts. After the
 * input, the spilled DISTINCT pairs are deduplicated and folded into states, the rows of holistic
 * calls are sorted and reduced to results, and then all spilled states are merged one partition at
 * a time.
 *
 * <p>After a table that hardly reduced its input, the following rows go to a spill by key as they
 * are, and then another table is tried.
 */
final class AggregateOperator implements MergingAggregation {
  private enum Phase {
    READING_INPUT,
    FINISHING_INPUT,
    FOLDING_PAIRS,
    EMITTING_TABLE,
    MERGING_STATES
  }

  /** Spilling needs buffers of about this size, so a smaller table stays in memory. */
  private static final long MIN_SPILL_BYTES = 1 << 20;

  /** Partitions that are still too large at this level consist of single huge groups. */
  private static final int MAX_SPILL_LEVEL = 8;

  private static final int SPILLED_ROWS_PER_TABLE_ROW = 32;

  private final AggregationPlan plan;
  private final OperatorContext context;
  private final int level;
  private final MemoryAccount memory;
  private final StateArena arena;
  private Phase phase = Phase.READING_INPUT;
  private @Nullable CompleteTable table;
  private @Nullable AggregationSpill spill;
  private @Nullable SpillReplay replay;
  private @Nullable Batch input;
  private @Nullable StateBatch inputState;
  private @Nullable Batch output;
  private @Nullable OutputCopier outputCopier;
  private @Nullable TopGroupFilter topGroupFilter;
  private boolean hasWholeGroups;
  private boolean spilling;
  private boolean isSpillRequested;

  private int distinctInputIndex;
  private int emittedGroupCount;
  private long tableRowCount;
  private long rowsToSpill;

  /** Creates an operator whose input has been partitioned {@code level} times by spilling. */
  AggregateOperator(AggregationPlan plan, OperatorContext context, int level) {
    this.plan = plan;
    this.context = context;
    this.level = level;
    this.memory = context.createMemoryAccount();
    this.arena = new StateArena(memory, context.getQuery().getMemory().getPool().getPagePool());
  }

  @Override
  public OperatorStatus advance() {

    if (input != null && hasWholeGroups && convertsWholeGroups()) {

      output =
          topGroupFilter == null
              ? getTable().convertToResults(input)
              : getTable().convertToTopResults(input, topGroupFilter);
      input = null;
      return output == null ? OperatorStatus.IN_PROGRESS : OperatorStatus.HAS_OUTPUT;
    }
    if (input != null && rowsToSpill > 0 && !spilling) {
      if (!getSpill().tryWriteInput(input)) {
        return context.blockOn(WaitReason.SPILL);
      }
      rowsToSpill -= input.getRowCount();
      input = null;
    }
    // A table that is converting its keys from codes to values may have to spill before the input.
    boolean hasInput = !spilling && !addPendingInput();
    if (!spilling && !(hasInput && getTable().hasPartialInput()) && shouldSpill()) {
      startSpill(
          switch (phase) {
            case FINISHING_INPUT -> Phase.FOLDING_PAIRS;
            case EMITTING_TABLE -> Phase.MERGING_STATES;
            default -> phase;
          });
    }
    if (spilling) {
      return continueSpill();
    }
    if (hasInput) {
      return OperatorStatus.IN_PROGRESS;
    }
    return switch (phase) {
      case READING_INPUT -> requestInput();
      case FINISHING_INPUT -> finishTable();
      case FOLDING_PAIRS -> foldPairs();
      case EMITTING_TABLE -> emitTable();
      case MERGING_STATES -> mergeStates();
    };
  }

  @Override
  public boolean advanceIdleSpill() {
    if (phase == Phase.MERGING_STATES && !spilling) {
      return replay != null && replay.advanceIdleSpill();
    }
    if (phase == Phase.EMITTING_TABLE && outputCopier != null && shouldSpill()) {
      startSpill(Phase.MERGING_STATES);
    }
    return phase == Phase.MERGING_STATES && continueSpill() != OperatorStatus.BLOCKED;
  }

  @Override
  public void addInput(Batch batch) {
    input = batch;
  }

  /**
   * Like {@link #addInput}, for rows that are each the only one of their group. If they enter the
   * table, they are the only input and must stay valid until the end, which the operator reaches
   * without a call of {@link #finishInput}.
   */
  void addUniqueRows(Batch batch) {
    input = batch;
    hasWholeGroups = true;
    if (!convertsWholeGroups()) {
      ColumnVector[] keys = new ColumnVector[plan.keyIndexes.length];
      Arrays.setAll(keys, key -> batch.getColumn(plan.keyIndexes[key]));
      getTable().grouper.adoptUniqueKeys(keys, batch.getRowCount());
    }
  }

  @Override
  public void addState(StateBatch state) {
    inputState = state;
  }

  @Override
  public void setTopGroupFilter(TopGroupFilter filter) {
    topGroupFilter = filter;
  }

  @Override
  public void finishInput() {
    if (spill == null) {
      phase = Phase.FINISHING_INPUT;
    } else {
      startSpill(Phase.FOLDING_PAIRS);
    }
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    releaseTable();
    closeReplay();
    if (outputCopier != null) {
      outputCopier.releaseMemory();
    }
    if (spill != null) {
      spill.close();
    }
  }

  /** Returns false after a bounded amount of work if some input remains. */
  private boolean addPendingInput() {
    if (input != null) {
      boolean added =
          phase == Phase.READING_INPUT
              ? getTable().addBatch(input)
              : getTable().addDistinctPairs(distinctInputIndex, input);
      if (!added) {
        return false;
      }
      tableRowCount += input.getRowCount();
      input = null;
    }
    if (inputState != null && !getTable().addStateBatch(inputState)) {
      return false;
    }
    inputState = null;
    return true;
  }

  /** Returns whether the rows of {@link #addUniqueRows} become results without a table. */
  private boolean convertsWholeGroups() {
    return plan.convertsUniqueStates && !plan.writesStates;
  }

  private OperatorStatus requestInput() {
    if (hasWholeGroups && !convertsWholeGroups()) {
      finishInput();
      return OperatorStatus.IN_PROGRESS;
    }
    return OperatorStatus.NEEDS_INPUT;
  }

  int getGroupCount() {
    return table == null ? 0 : table.getGroupCount();
  }

  /** Spills the table after the current batch, as if the pool had requested that. */
  void requestSpill() {
    isSpillRequested = true;
  }

  boolean hasSpilled() {
    return spill != null;
  }

  /** Returns the keys of the next groups in memory, from {@code startGroup} on. */
  Batch readKeys(int startGroup) {
    int count = getTable().limitGroupCount(startGroup);
    return new Batch(count, getTable().readKeys(startGroup, count, plan.keyIndexes.length));
  }

  private boolean shouldSpill() {
    if (table == null || arena.getReservedBytes() < MIN_SPILL_BYTES || level == MAX_SPILL_LEVEL) {
      return false;
    }
    boolean divisible =
        table.getGroupCount() - emittedGroupCount > (table.hasHolisticCalls() ? 0 : 1)
            || (holdsPairs() && plan.distinctInputs.length > 0);
    if (divisible) {
      memory.markSpillable(context.getWaker());
    } else {
      memory.markUnspillable();
    }
    return divisible
        && (isSpillRequested || arena.isExhausted() || table.isFull() || prefersSpill());
  }

  /**
   * Returns whether to spill a table that could still grow. One that does not reduce its input
   * after an earlier spill gains nothing by growing. Spilled partitions may be larger than the
   * first table, so that rows are rarely written twice.
   */
  private boolean prefersSpill() {
    long bytes = arena.getReservedBytes();
    if (bytes < QueryMemory.WORKING_STATE_BYTES
        || phase != Phase.READING_INPUT
        || !(spill == null
            ? AggregationSpill.canSpillByKey(plan, getGroupCount())
            : spill.isByKey())) {
      return false;
    }
    return (spill != null && !reducesInput()) || context.displacesCache(bytes >> level);
  }

  /** Returns whether the table's DISTINCT calls are incomplete, and so are spilled as pairs. */
  private boolean holdsPairs() {
    return phase == Phase.READING_INPUT || phase == Phase.FINISHING_INPUT;
  }

  private void startSpill(Phase nextPhase) {
    if (spill == null) {
      spill = new AggregationSpill(plan, context, level, holdsPairs() ? getGroupCount() : 0);
    }
    rowsToSpill =
        spill.isByKey() && !reducesInput() ? SPILLED_ROWS_PER_TABLE_ROW * tableRowCount : 0;
    tableRowCount = 0;
    spill.startTable(emittedGroupCount, holdsPairs());
    spilling = true;
    isSpillRequested = false;
    phase = spill.isByKey() && nextPhase == Phase.FOLDING_PAIRS ? Phase.MERGING_STATES : nextPhase;
  }

  /** The lists of DISTINCT values lose their duplicates only after the input. */
  private boolean reducesInput() {
    return !(plan.readsStates && plan.distinctInputs.length > 0)
        && tableRowCount >= (long) StateBatch.MIN_REDUCTION * getTable().getEntryCount();
  }

  private OperatorStatus continueSpill() {
    OperatorStatus status = getSpill().writeTable(getTable());
    if (status != OperatorStatus.FINISHED) {
      return status;
    }
    releaseTable();
    spilling = false;
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus finishTable() {
    if (getTable().finishInput()) {
      phase = Phase.EMITTING_TABLE;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus foldPairs() {
    if (distinctInputIndex == plan.distinctInputs.length) {
      startSpill(Phase.MERGING_STATES);
      return OperatorStatus.IN_PROGRESS;
    }
    if (replay == null) {
      replay = getSpill().replayPairs(distinctInputIndex);
    }
    OperatorStatus status = replay.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      input = replay.getOutput();
    } else if (status == OperatorStatus.FINISHED) {
      closeReplay();
      distinctInputIndex++;
    } else {
      return status;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus emitTable() {
    CompleteTable groups = getTable();
    if (emittedGroupCount == groups.getGroupCount()) {
      return OperatorStatus.FINISHED;
    }
    if (topGroupFilter != null) {
      int count =
          groups.prepareResults(
              emittedGroupCount, topGroupFilter.limitGroupCount(Batch.MAX_ROW_COUNT));
      output = count == 0 ? null : groups.readTopResults(emittedGroupCount, count, topGroupFilter);
      emittedGroupCount += count;
    } else {
      output =
          plan.writesStates
              ? groups.readStates(emittedGroupCount, false)
              : groups.readResults(emittedGroupCount);
      emittedGroupCount += output == null ? 0 : output.getRowCount();
    }
    if (output == null) {
      return OperatorStatus.IN_PROGRESS;
    }
    if (outputCopier == null
        && arena.getReservedBytes() >= MIN_SPILL_BYTES
        && emittedGroupCount < groups.getGroupCount()) {
      outputCopier = new OutputCopier(output.getColumnCount(), context.createMemoryAccount());
    }
    if (outputCopier != null) {
      output = outputCopier.copyBatch(output);
    }
    return OperatorStatus.HAS_OUTPUT;
  }

  private OperatorStatus mergeStates() {
    if (replay == null) {
      OperatorStatus holisticStatus = getSpill().finishHolisticCalls();
      if (holisticStatus != OperatorStatus.FINISHED) {
        return holisticStatus;
      }
      replay = getSpill().replayStates(topGroupFilter);
    }
    OperatorStatus status = replay.advance();
    output = status == OperatorStatus.HAS_OUTPUT ? replay.getOutput() : null;
    return status;
  }

  private CompleteTable getTable() {
    if (table == null) {
      table = new CompleteTable(plan, context.getQuery(), arena);
    }
    return table;
  }

  private AggregationSpill getSpill() {
    return Objects.requireNonNull(spill);
  }

  private void releaseTable() {
    table = null;
    output = null;
    arena.releaseAll();
    memory.releaseAll();
  }

  private void closeReplay() {
    if (replay != null) {
      replay.close();
      replay = null;
    }
  }
}
