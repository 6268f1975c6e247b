package io.sluice.execution.reuse;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.aggregate.AggregationPlan;
import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.aggregate.StateConverter;
import io.sluice.execution.aggregate.TopGroupFilter;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.InputDictionaries;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.storage.segment.RowSelection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of a {@link BaseState} and further input, whose table gets only the touched rows
 * of the base.
 *
 * <p>Untouched DISTINCT values are included in the base's counts. Untouched groups are complete,
 * and become results after those of the table, so that a top-N has its bound by then, and a slow
 * consumer holds no table. An {@link OuterAggregation} gets their state instead.
 */
final class BaseStateAggregation implements MergingAggregation {

  private enum Phase {
    READING_INPUT,
    MERGING_TOUCHED_ROWS,
    EMITTING_TABLE,
    SUBTRACTING,
    EMITTING_BASE
  }

  private final MergingAggregation table;
  private final List<PartialState.Part> parts;
  private final BaseState base;
  private final @Nullable OuterSubtraction subtraction;
  private final StateArena arena;
  private final StateConverter converter;
  private final InputDictionaries dictionaries;
  private final BitSet touchedParts = new BitSet();

  /** By part, while they are few enough for the {@link #subtraction}. */
  private final int[][] touchedRows;

  private long touchedRowCount;
  private final RowSelection selection = new RowSelection();
  private final Batch baseOutput;
  private @Nullable TopGroupFilter topGroupFilter;
  private Phase phase = Phase.READING_INPUT;
  private int partIndex;
  private int nextRow;

  /** Takes ownership of the empty {@code table}, and of the base's {@code arena}. */
  BaseStateAggregation(
      AggregationPlan plan,
      MergingAggregation table,
      BaseState base,
      @Nullable OuterSubtraction subtraction,
      StateArena arena,
      QueryContext query) {
    this.table = table;
    this.parts = base.getParts();
    this.base = base;
    this.subtraction = subtraction;
    this.touchedRows = new int[parts.size()][0];
    this.arena = arena;
    this.converter = new StateConverter(plan, query, arena);
    this.dictionaries = new InputDictionaries(query.getMemory());
    this.baseOutput = new Batch(converter.getOutputColumnCount());
  }

  @Override
  public OperatorStatus advance() {
    if (phase == Phase.EMITTING_BASE) {
      return partIndex == parts.size() ? OperatorStatus.FINISHED : emitBaseGroups();
    }
    if (phase == Phase.SUBTRACTING) {
      OuterSubtraction current = requireNonNull(subtraction);
      if (current.advance(GroupSource::new)) {
        phase = Phase.EMITTING_BASE;
        partIndex = current.hasSucceeded() ? parts.size() : 0;
      }
      return OperatorStatus.IN_PROGRESS;
    }
    OperatorStatus status = table.advance();
    if (status == OperatorStatus.NEEDS_INPUT && phase == Phase.MERGING_TOUCHED_ROWS) {
      mergeTouchedRows();
    } else if (status == OperatorStatus.FINISHED) {
      phase = subtractsTouchedRows() ? Phase.SUBTRACTING : Phase.EMITTING_BASE;
      partIndex = base.dividesPairs() ? parts.size() : 0;
      table.close();
    } else {
      return status;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    base.recordInput(input);
    table.addInput(input);
  }

  @Override
  public void addState(StateBatch state) {
    base.recordState(state);
    table.addState(state);
  }

  @Override
  public void setTopGroupFilter(TopGroupFilter filter) {
    topGroupFilter = filter;
    table.setTopGroupFilter(filter);
  }

  @Override
  public void finishInput() {
    base.finishInput();
    phase = Phase.MERGING_TOUCHED_ROWS;
  }

  @Override
  public Batch getOutput() {
    return phase == Phase.EMITTING_BASE ? baseOutput : table.getOutput();
  }

  @Override
  public boolean advanceIdleSpill() {
    return hasTable() && table.advanceIdleSpill();
  }

  @Override
  public void close() {
    if (subtraction != null) {
      subtraction.close();
    }
    arena.releaseAll();
    dictionaries.releaseDecodedColumns();
    if (hasTable()) {
      table.close();
    }
  }

  private boolean hasTable() {
    return phase != Phase.SUBTRACTING && phase != Phase.EMITTING_BASE;
  }

  private boolean subtractsTouchedRows() {
    return subtraction != null && subtraction.isCheaper(touchedRowCount);
  }

  private void mergeTouchedRows() {
    if (partIndex == parts.size()) {
      phase = Phase.EMITTING_TABLE;
      table.finishInput();
      return;
    }
    PartialState.Part part = parts.get(partIndex);
    base.selectTouchedRows(part, selection);
    if (selection.getRowCount() < part.rowCount() && base.isCounted()) {
      FastPath.BASE_STATE_PAIRS.recordUse();
    }
    if (selection.getRowCount() > 0) {
      touchedParts.set(partIndex);
      touchedRowCount += selection.getRowCount();
      if (subtractsTouchedRows()) {
        arena.reserveBytes((long) Integer.BYTES * selection.getRowCount());
        touchedRows[partIndex] = new int[selection.getRowCount()];
        Arrays.setAll(
            touchedRows[partIndex],
            index ->
                selection.isRange() ? selection.getFirstRow() + index : selection.getRows()[index]);
      }
      Batch rows = base.getReader().readPart(part, selection).rows();
      table.addState(
          new StateBatch(
              part.distinctIndex(), dictionaries.reserveOrDecodeColumns(rows), base.isCounted()));
    }
    partIndex++;
  }

  private OperatorStatus emitBaseGroups() {
    PartialState.Part part = parts.get(partIndex);
    int groupCount = part.rowCount() - nextRow;
    groupCount = topGroupFilter == null ? groupCount : topGroupFilter.limitGroupCount(groupCount);
    selection.resetToRange(nextRow, groupCount);
    // A touched group is incomplete here, and its result may be out of range without the rest.
    if (touchedParts.get(partIndex)) {
      base.retainRows(part, false, selection);
    }
    if (topGroupFilter != null && selection.getRowCount() > 0) {
      int selectedCount =
          topGroupFilter.selectRows(
              computeColumn(part, topGroupFilter.getColumnIndex()), selection.getRowCount());
      selection.retainIndexes(topGroupFilter.getRows(), selectedCount);
    }
    nextRow += groupCount;
    if (nextRow == part.rowCount()) {
      nextRow = 0;
      partIndex++;
    }
    if (selection.getRowCount() == 0) {
      return OperatorStatus.IN_PROGRESS;
    }
    (converter.writesStates() ? FastPath.BASE_STATE_PARTIAL_GROUPS : FastPath.BASE_STATE_GROUPS)
        .recordUse();
    computeOutput(part);
    return OperatorStatus.HAS_OUTPUT;
  }

  private void computeOutput(PartialState.Part part) {
    baseOutput.setRowCount(selection.getRowCount());
    for (int index = 0; index < baseOutput.getColumnCount(); index++) {
      baseOutput.setColumn(index, computeColumn(part, index));
    }
  }

  private ColumnVector computeColumn(PartialState.Part part, int outputIndex) {
    return converter.computeColumn(
        outputIndex,
        selection.getRowCount(),
        index -> base.getReader().readColumn(part, index, selection));
  }

  /** The results that the base's groups would have without the other input. */
  private final class GroupSource implements Operator {
    private final boolean isOnlyTouched;
    private int sourcePartIndex = -1;

    GroupSource(boolean isOnlyTouched) {
      this.isOnlyTouched = isOnlyTouched;
    }

    @Override
    public OperatorStatus advance() {
      sourcePartIndex =
          isOnlyTouched ? touchedParts.nextSetBit(sourcePartIndex + 1) : sourcePartIndex + 1;
      if (sourcePartIndex < 0 || sourcePartIndex == parts.size()) {
        return OperatorStatus.FINISHED;
      }
      PartialState.Part part = parts.get(sourcePartIndex);
      selection.resetToRange(0, part.rowCount());
      if (isOnlyTouched) {
        selection.retainIndexes(touchedRows[sourcePartIndex], touchedRows[sourcePartIndex].length);
      }
      computeOutput(part);
      return OperatorStatus.HAS_OUTPUT;
    }

    @Override
    public Batch getOutput() {
      return baseOutput;
    }
  }
}
