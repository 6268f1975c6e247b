package io.sluice.execution.reuse;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.aggregate.StateConverter;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.PlanNode;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.RowSelection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The largest cached state of an execution, divided by one column of dictionary codes: a key, or
 * the value of a count of DISTINCT values. A row is <em>touched</em> if the execution's other input
 * has its code, and for a DISTINCT value may have its group's last integer key. The state has each
 * group and each pair once, so only touched rows need merging.
 */
final class BaseState {
  /** Merging fewer rows costs less than dividing them. */
  private static final int SPAN_ROWS_PER_BASE_ROW = 8;

  private final List<PartialState.Part> parts;
  private final StateReader reader;
  private final int distinctIndex;
  private final int stateColumn;
  private final int inputColumn;
  private final TouchedCodes touchedCodes;
  private final TouchedRanges touchedKeys = new TouchedRanges();

  /** The column of {@link #touchedKeys} in states and in input rows, or -1. */
  private final int stateKeyColumn;

  private final int inputKeyColumn;
  private boolean isCounted;

  private BaseState(
      PlanNode.Aggregate node,
      PartialState state,
      StateReader reader,
      int distinctIndex,
      int stateColumn,
      int inputColumn,
      TouchedCodes touchedCodes) {
    this.parts = state.getParts();
    this.reader = reader;
    this.distinctIndex = distinctIndex;
    this.stateColumn = stateColumn;
    this.inputColumn = inputColumn;
    this.touchedCodes = touchedCodes;
    int key = state.isCounted() ? node.keyIndexes().size() - 1 : -1;
    while (key >= 0
        && (node.types().get(key).getLayout() != Layout.INT64
            || node.types().get(key).isFloatingPoint())) {
      key--;
    }
    this.stateKeyColumn = key;
    this.inputKeyColumn = key < 0 ? -1 : node.keyIndexes().get(key);
  }

  /** Returns null if the caller must merge all rows of {@code state}. */
  static @Nullable BaseState tryDivideState(
      Fragment fragment,
      PartialState state,
      StateReader reader,
      StateCache cache,
      int instanceCount,
      StateArena arena) {
    PlanNode.Aggregate node = fragment.getNode();
    // Another instance's table may claim to have all rows of its groups.
    if ((node.step() == AggregateStep.PARTIAL && (state.isCounted() || instanceCount > 1))
        || state.getRowCount() * SPAN_ROWS_PER_BASE_ROW < cache.getMinSpanRowCount()) {
      return null;
    }
    int keyCount = node.keyIndexes().size();
    int distinctIndex = state.isCounted() ? 0 : StateBatch.CALL_STATES;
    int stateColumn = keyCount;
    DictionaryDomain largest = null;
    if (state.isCounted()) {
      largest = reader.findDomain(state, distinctIndex, keyCount);
    } else if (StateConverter.supportsPlan(fragment.getAggregation())) {
      for (int key = 0; key < keyCount; key++) {
        if (node.types().get(key).hasBitwiseEquality()
            && reader.findDomain(state, distinctIndex, key) instanceof DictionaryDomain domain
            && (largest == null
                || domain.getDictionary().getEntryCount()
                    > largest.getDictionary().getEntryCount())) {
          stateColumn = key;
          largest = domain;
        }
      }
    }
    TouchedCodes touchedCodes = largest == null ? null : TouchedCodes.tryCreateSet(largest, arena);
    if (touchedCodes == null) {
      return null;
    }
    int inputColumn =
        state.isCounted()
            ? fragment.getAggregation().findCountedColumn()
            : node.keyIndexes().get(stateColumn);
    return new BaseState(
        node, state, reader, distinctIndex, stateColumn, inputColumn, touchedCodes);
  }

  List<PartialState.Part> getParts() {
    return parts;
  }

  StateReader getReader() {
    return reader;
  }

  /** Returns whether the divided rows are pairs of a group and a DISTINCT value. */
  boolean dividesPairs() {
    return distinctIndex != StateBatch.CALL_STATES;
  }

  void recordInput(Batch rows) {
    touchedCodes.addValues(rows.getColumn(inputColumn), rows.getRowCount());
    if (inputKeyColumn >= 0) {
      touchedKeys.addValues(rows.getColumn(inputKeyColumn));
    }
  }

  void recordState(StateBatch state) {
    if (state.distinctIndex() == distinctIndex) {
      touchedCodes.addValues(state.rows().getColumn(stateColumn), state.rows().getRowCount());
      if (stateKeyColumn >= 0) {
        touchedKeys.addValues(state.rows().getColumn(stateKeyColumn));
      }
    }
  }

  /**
   * After all other input, decides whether to merge all pairs. Setting a bit for each costs less
   * than finding touched values that are spread over most parts.
   */
  void finishInput() {
    // The two edges of a window each touch a part.
    int balance = 2;
    for (PartialState.Part part : parts) {
      if (dividesPairs() && part.distinctIndex() == distinctIndex) {
        balance += mayBeTouched(part) ? -1 : 1;
      }
    }
    isCounted = dividesPairs() && balance >= 0;
  }

  /** Returns whether the selected rows are {@linkplain StateBatch#isCounted counted}. */
  boolean isCounted() {
    return isCounted;
  }

  /** Sets {@code selection} to the rows of {@code part} that need merging. */
  void selectTouchedRows(PartialState.Part part, RowSelection selection) {
    selection.resetToRange(0, part.rowCount());
    if (part.distinctIndex() != distinctIndex || (dividesPairs() && !isCounted)) {
      return;
    }
    if (mayBeTouched(part)) {
      retainRows(part, true, selection);
    } else {
      selection.clear();
    }
  }

  /** Keeps the touched rows of the non-empty {@code selection}, or the others. */
  void retainRows(PartialState.Part part, boolean isTouched, RowSelection selection) {
    touchedCodes.retainRows(
        (DictionaryVector) reader.readColumn(part, stateColumn, selection), isTouched, selection);
  }

  private boolean mayBeTouched(PartialState.Part part) {
    return touchedCodes.mayIntersect((CompactVector.Codes) part.columns().get(stateColumn))
        && (stateKeyColumn < 0
            || touchedKeys.mayIntersect(part.columns().get(stateKeyColumn), part.rowCount()));
  }
}
