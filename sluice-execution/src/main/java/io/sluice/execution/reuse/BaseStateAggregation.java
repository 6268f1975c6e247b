package io.sluice.execution.reuse;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.aggregate.StateConverter;
import io.sluice.execution.aggregate.TopGroupFilter;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.InputDictionaries;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.RowSelection;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation whose input includes one large cached state, the <em>base</em>, with a key of
 * dictionary codes.
 *
 * <p>A base has each of its groups once. If no other input has a group's code, its state is
 * therefore complete, and becomes a result without entering the table. Those results follow the
 * table's, so that a top-N has its bound by then, and a slow consumer holds no table.
 */
final class BaseStateAggregation implements MergingAggregation {
  /** Merging fewer groups costs less than setting up the bypass. */
  private static final int SPAN_ROWS_PER_BASE_GROUP = 8;

  private enum Phase {
    READING_INPUT,
    MERGING_TOUCHED_GROUPS,
    EMITTING_TABLE,
    EMITTING_BASE
  }

  private final MergingAggregation table;
  private final List<PartialState.Part> parts;
  private final StateReader reader;
  private final int keyIndex;
  private final int inputKeyIndex;
  private final StateArena arena;
  private final TouchedCodes touchedCodes;
  private final StateConverter converter;
  private final InputDictionaries dictionaries;
  private final BitSet touchedParts = new BitSet();
  private final RowSelection selection = new RowSelection();
  private final Batch baseOutput;
  private @Nullable TopGroupFilter topGroupFilter;
  private Phase phase = Phase.READING_INPUT;
  private int partIndex;
  private int nextRow;

  private BaseStateAggregation(
      Fragment fragment,
      MergingAggregation table,
      PartialState base,
      StateReader reader,
      int keyIndex,
      TouchedCodes touchedCodes,
      StateArena arena,
      QueryContext query) {
    this.table = table;
    this.parts = base.getParts();
    this.reader = reader;
    this.keyIndex = keyIndex;
    this.inputKeyIndex = fragment.getNode().keyIndexes().get(keyIndex);
    this.arena = arena;
    this.touchedCodes = touchedCodes;
    this.converter = new StateConverter(fragment.getAggregation(), query, arena);
    this.dictionaries = new InputDictionaries(query.getMemory());
    this.baseOutput = new Batch(converter.getOutputColumnCount());
  }

  /**
   * Returns an aggregation of {@code base} and further input, which owns the empty {@code table}.
   * Returns null if the caller must merge the base like any state.
   */
  static @Nullable BaseStateAggregation tryWrapTable(
      Fragment fragment,
      MergingAggregation table,
      PartialState base,
      StateReader reader,
      OperatorContext context) {
    QueryContext query = context.getQuery();
    if (!StateConverter.supportsPlan(fragment.getAggregation())
        || base.getRowCount() * SPAN_ROWS_PER_BASE_GROUP
            < query.getService(StateCache.class).getMinSpanRowCount()) {
      return null;
    }
    int keyIndex = -1;
    DictionaryDomain keyDomain = null;
    for (int index = 0; index < fragment.getNode().keyIndexes().size(); index++) {
      if (fragment.getNode().types().get(index).hasBitwiseEquality()
          && reader.findDomain(base.getParts(), index) instanceof DictionaryDomain domain
          && (keyDomain == null
              || domain.getDictionary().getEntryCount()
                  > keyDomain.getDictionary().getEntryCount())) {
        keyIndex = index;
        keyDomain = domain;
      }
    }
    if (keyDomain == null) {
      return null;
    }
    StateArena arena =
        new StateArena(context.createMemoryAccount(), query.getMemory().getPool().getPagePool());
    TouchedCodes touchedCodes = TouchedCodes.tryCreateSet(keyDomain, arena);
    return touchedCodes == null
        ? null
        : new BaseStateAggregation(
            fragment, table, base, reader, keyIndex, touchedCodes, arena, query);
  }

  @Override
  public OperatorStatus advance() {
    if (phase == Phase.EMITTING_BASE) {
      return partIndex == parts.size() ? OperatorStatus.FINISHED : emitBaseGroups();
    }
    OperatorStatus status = table.advance();
    if (status == OperatorStatus.NEEDS_INPUT && phase == Phase.MERGING_TOUCHED_GROUPS) {
      mergeTouchedGroups();
    } else if (status == OperatorStatus.FINISHED) {
      phase = Phase.EMITTING_BASE;
      partIndex = 0;
      table.close();
    } else {
      return status;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  @Override
  public void addInput(Batch input) {
    touchedCodes.addValues(input.getColumn(inputKeyIndex), input.getRowCount());
    table.addInput(input);
  }

  @Override
  public void addState(StateBatch state) {
    touchedCodes.addValues(state.rows().getColumn(keyIndex), state.rows().getRowCount());
    table.addState(state);
  }

  @Override
  public void setTopGroupFilter(TopGroupFilter filter) {
    topGroupFilter = filter;
    table.setTopGroupFilter(filter);
  }

  @Override
  public void finishInput() {
    phase = Phase.MERGING_TOUCHED_GROUPS;
  }

  @Override
  public Batch getOutput() {
    return phase == Phase.EMITTING_BASE ? baseOutput : table.getOutput();
  }

  @Override
  public boolean advanceIdleSpill() {
    return phase != Phase.EMITTING_BASE && table.advanceIdleSpill();
  }

  @Override
  public void close() {
    arena.releaseAll();
    dictionaries.releaseDecodedColumns();
    if (phase != Phase.EMITTING_BASE) {
      table.close();
    }
  }

  private void mergeTouchedGroups() {
    if (partIndex == parts.size()) {
      phase = Phase.EMITTING_TABLE;
      table.finishInput();
      return;
    }
    PartialState.Part part = parts.get(partIndex);
    if (touchedCodes.mayIntersect((CompactVector.Codes) part.columns().get(keyIndex))) {
      selection.resetToRange(0, part.rowCount());
      retainGroups(part, true);
      if (selection.getRowCount() > 0) {
        touchedParts.set(partIndex);
        Batch rows = reader.readPart(part, selection).rows();
        table.addState(
            new StateBatch(StateBatch.CALL_STATES, dictionaries.reserveOrDecodeColumns(rows)));
      }
    }
    partIndex++;
  }

  private OperatorStatus emitBaseGroups() {
    PartialState.Part part = parts.get(partIndex);
    int groupCount = part.rowCount() - nextRow;
    groupCount = topGroupFilter == null ? groupCount : topGroupFilter.limitGroupCount(groupCount);
    selection.resetToRange(nextRow, groupCount);
    if (topGroupFilter != null) {
      int selectedCount =
          topGroupFilter.selectRows(
              computeColumn(part, topGroupFilter.getColumnIndex()), groupCount);
      selection.retainIndexes(topGroupFilter.getRows(), selectedCount);
    }
    if (selection.getRowCount() > 0 && touchedParts.get(partIndex)) {
      retainGroups(part, false);
    }
    nextRow += groupCount;
    if (nextRow == part.rowCount()) {
      nextRow = 0;
      partIndex++;
    }
    if (selection.getRowCount() == 0) {
      return OperatorStatus.IN_PROGRESS;
    }
    FastPath.BASE_STATE_GROUPS.recordUse();
    baseOutput.setRowCount(selection.getRowCount());
    for (int index = 0; index < baseOutput.getColumnCount(); index++) {
      baseOutput.setColumn(index, computeColumn(part, index));
    }
    return OperatorStatus.HAS_OUTPUT;
  }

  private void retainGroups(PartialState.Part part, boolean isTouched) {
    touchedCodes.retainRows(
        (DictionaryVector) reader.readColumn(part, keyIndex, selection), isTouched, selection);
  }

  private ColumnVector computeColumn(PartialState.Part part, int outputIndex) {
    return converter.computeColumn(
        outputIndex, selection.getRowCount(), index -> reader.readColumn(part, index, selection));
  }
}
