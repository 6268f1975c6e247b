package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.JoinType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins left batches with one table, for every join type.
 *
 * <p>If the first row of its chain decides each left row's result, a batch becomes at most one
 * output batch, which shares the left vectors unless rows drop out. Otherwise the prober expands
 * the chains into pairs, a batch at a time, and then emits the left rows whose result depends on
 * all their pairs. The right rows whose result depends on all left rows come last.
 */
final class Prober implements Operator {
  private enum State {
    AWAITING_INPUT,
    PROBING,
    EXPANDING,
    EMITTING_RIGHT_ROWS
  }

  /** Searching and sorting a row cost about as much as testing this many pairs. */
  private static final int PAIRS_PER_SEARCH = 5;

  private static final int PAIRS_PER_SORTED_ROW = 10;

  private final JoinFactory join;
  private final JoinType type;
  private final JoinTable table;
  private final JoinIndex index;
  private final @Nullable MatchHistory history;
  private final MemoryAccount memory;
  private final StateArena arena;
  private final JoinIndex.Finder finder;
  private final PairFilter filter;
  private final @Nullable PeriodMatcher periods;
  private final PairCursor cursors;
  private final PairColumns output;
  private final PagedBits matchedRightRows;
  private final BooleanSupplier leftFinisher;
  private final Int64Vector marks = new Int64Vector();
  private final boolean firstRowDecides;
  private final int tableRowLimit;
  private State state = State.AWAITING_INPUT;
  private Batch left = new Batch(0);
  private int maxPairCount;
  private int nextRightRow;
  private long outputBytes;

  /** The rejected pairs, less the cost of a search in sorted chains for each left row. */
  private long avoidablePairCount;

  /** For each left row, a right row that matches it, or {@link WordIndex#NO_ROW}. */
  private int[] matches = {};

  private int[] leftRows = {};
  private int[] rightRows = {};

  /**
   * @param history null if {@code table} has all right rows that the left rows can match
   * @param leftFinisher see {@link JoinBuild#finishLeftRows}
   */
  Prober(
      JoinFactory join,
      JoinTable table,
      JoinIndex index,
      @Nullable MatchHistory history,
      BooleanSupplier leftFinisher,
      QueryContext query) {
    this.join = join;
    this.type = join.type;
    this.table = table;
    this.index = index;
    this.history = history;
    this.memory = query.getMemory().createAccount();
    this.arena = new StateArena(memory, query.getMemory().getPool().getPagePool());
    this.finder = index.createFinder(query, arena);
    this.filter = new PairFilter(join, table, index, query, arena);
    this.periods = history == null ? PeriodMatcher.tryCreate(join, table, index, filter) : null;
    this.cursors = index.createCursor(finder, arena);
    this.output = new PairColumns(join.outputIndexes, join.leftTypes.size(), index);
    this.matchedRightRows = table.getMatchedRows();
    this.leftFinisher = leftFinisher;
    this.tableRowLimit = table.getStepRowCount();
    this.firstRowDecides =
        (history == null && index.isUnique())
            || (filter.acceptsAllPairs() && !type.outputsRightColumns());
    // An index omits NULL keys, whose rows a right join returns.
    if (join.separatesGroups
        && history == null
        && index.isUnique()
        && (type != JoinType.RIGHT
            || Arrays.stream(table.getColumns(join.rightKeyIndexes))
                .noneMatch(ReadableColumn::mayHaveNulls))) {
      FastPath.JOIN_UNIQUE_GROUPS.recordUse();
      output.getBatch().markWholeGroups();
    }
  }

  @Override
  public OperatorStatus advance() {
    if (state == State.AWAITING_INPUT) {
      return OperatorStatus.NEEDS_INPUT;
    }
    if (state == State.EMITTING_RIGHT_ROWS && nextRightRow == table.getRowCount()) {
      return OperatorStatus.FINISHED;
    }
    int outputCount =
        switch (state) {
          case PROBING -> probeBatch();
          case EXPANDING ->
              cursors.hasPairs() || filter.hasDeferredPairs() ? expandChains() : finishLeftRows();
          default -> emitRightRows();
        };
    if (outputCount == 0) {
      return state == State.AWAITING_INPUT
          ? OperatorStatus.NEEDS_INPUT
          : OperatorStatus.IN_PROGRESS;
    }
    long growthBytes = output.getBatch().getRetainedBytes() - outputBytes;
    if (growthBytes > 0) {
      arena.reserveBytes(growthBytes);
      outputBytes += growthBytes;
    }
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public void addInput(Batch input) {
    left = input;
    state = State.PROBING;
  }

  @Override
  public void finishInput() {
    state = State.EMITTING_RIGHT_ROWS;
    if (!type.tracksRightMatches() || !leftFinisher.getAsBoolean()) {
      nextRightRow = table.getRowCount();
    }
  }

  @Override
  public Batch getOutput() {
    return output.getBatch();
  }

  @Override
  public void close() {
    output.clearDeferredStrings();
    arena.releaseAll();
    memory.releaseAll();
  }

  /** Returns the index if sorting its chains would have paid since the last time, or else null. */
  @Nullable KeyIndex pollCostlyIndex() {
    if (avoidablePairCount > (long) PAIRS_PER_SORTED_ROW * table.getRowCount() + Batch.MAX_ROW_COUNT
        && index instanceof KeyIndex keys) {
      avoidablePairCount = 0;
      return join.hasKeyedRange() ? keys : null;
    }
    return null;
  }

  private int probeBatch() {
    if (!finder.tryEvaluateOperands(left)) {
      return 0;
    }
    int rowCount = left.getRowCount();
    matches = arena.ensureBuffer(matches, rowCount);
    finder.findFirstRows(left, matches);
    if (periods != null && rowCount <= tableRowLimit && periods.tryFindMatches(left, matches)) {
      state = State.AWAITING_INPUT;
      ensurePairBuffers(rowCount);
      return emitSingleMatches(rowCount);
    }
    boolean needsChains = !firstRowDecides && (history != null || !finder.hasOnlyFirstRows());
    if (needsChains || (rowCount > tableRowLimit && !join.testsOnlyKeys())) {
      startExpansion(rowCount);
      return 0;
    }
    state = State.AWAITING_INPUT;
    ensurePairBuffers(rowCount);
    if (!filter.acceptsAllPairs() || type.tracksRightMatches()) {
      int count = RowPairs.listPairs(matches, rowCount, leftRows, rightRows);
      count = filter.retainMatches(left, leftRows, rightRows, count);
      if (filter.hasDeferredPairs()) {
        filter.discardDeferredPairs();
        startExpansion(rowCount);
        return 0;
      }
      markRightRows(count);
      RowPairs.storePairs(leftRows, rightRows, count, matches, rowCount);
    }
    if (history != null) {
      history.loadMatches(matches, rowCount);
    }
    return join.outputsPairs() ? emitSingleMatches(rowCount) : finishLeftRows();
  }

  private int emitSingleMatches(int rowCount) {
    if (type.keepsUnmatchedLeftRows()) {
      int nullRow = table.getRowCount();
      for (int row = 0; row < rowCount; row++) {
        matches[row] += (matches[row] >> 31) & (nullRow + 1);
      }
    } else if (RowKernels.hasNegativeRow(matches, rowCount)) {
      return emitPairs(RowPairs.listPairs(matches, rowCount, leftRows, rightRows));
    }
    output.setLeftRows(left, null, rowCount);
    output.setRightRows(matches, rowCount);
    return rowCount;
  }

  private void startExpansion(int rowCount) {
    if (!type.outputsLeftColumns() && filter.acceptsAllPairs()) {
      skipVisitedChains(rowCount);
    }
    avoidablePairCount -= (long) PAIRS_PER_SEARCH * rowCount;
    cursors.startChains(matches, rowCount, finder);
    Arrays.fill(matches, 0, rowCount, WordIndex.NO_ROW);
    if (history != null) {
      history.loadMatches(matches, rowCount);
    }
    maxPairCount =
        (int)
            Math.min(
                tableRowLimit, Math.min(getLeftRowLimit(), (long) rowCount * table.getRowCount()));
    ensurePairBuffers(Math.max(rowCount, maxPairCount));
    state = State.EXPANDING;
  }

  /** Visits each chain once, which suffices if only the marks of its rows matter. */
  private void skipVisitedChains(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (matches[row] >= 0 && matchedRightRows.isSet(matches[row])) {
        matches[row] = WordIndex.NO_ROW;
      } else if (matches[row] >= 0) {
        matchedRightRows.setBit(matches[row]);
      }
    }
  }

  /** Returns how many copies of the longest left row make a batch of ordinary size. */
  private int getLeftRowLimit() {
    long maxRowBytes = 1;
    for (int index = 0; index < left.getColumnCount(); index++) {
      if (left.getColumn(index) instanceof BytesVector strings) {
        int maxLength = 0;
        for (int row = 0; row < left.getRowCount(); row++) {
          maxLength = Math.max(maxLength, strings.getLength(row));
        }
        maxRowBytes += maxLength;
      }
    }
    return (int) Math.max(1, Batch.TARGET_BYTE_COUNT / maxRowBytes);
  }

  private int expandChains() {
    int count =
        filter.hasDeferredPairs()
            ? filter.takeDeferredPairs(leftRows, rightRows)
            : cursors.listPairs(leftRows, rightRows, maxPairCount);
    avoidablePairCount += count;
    count = filter.retainMatches(left, leftRows, rightRows, count);
    avoidablePairCount -= count;
    markRightRows(count);
    if (type == JoinType.INNER || type == JoinType.RIGHT) {
      return emitPairs(count);
    }
    for (int pair = 0; pair < count; pair++) {
      if (type == JoinType.SINGLE && matches[leftRows[pair]] >= 0) {
        throw new QueryException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      matches[leftRows[pair]] = rightRows[pair];
    }
    if (!type.outputsRightColumns() && count > 0) {
      cursors.dropMatchedChains(matches);
    }
    return join.outputsPairs() ? emitPairs(count) : 0;
  }

  private int finishLeftRows() {
    state = State.AWAITING_INPUT;
    int rowCount = left.getRowCount();
    if (history != null) {
      history.storeMatches(matches, rowCount);
    }
    return history == null || history.isLastPass() ? emitLeftRows(rowCount) : 0;
  }

  /** Emits the results that consist of a left row without a right one. */
  private int emitLeftRows(int rowCount) {
    if (type == JoinType.MARK) {
      long[] values = marks.resetRows(rowCount);
      for (int row = 0; row < rowCount; row++) {
        values[row] = ~(long) matches[row] >>> 63;
      }
      marks.setBounds(0, 1);
      output.setLeftRows(left, null, rowCount);
      output.setMarks(marks);
      return rowCount;
    }
    if (type != JoinType.SEMI && !type.keepsUnmatchedLeftRows()) {
      return 0;
    }
    int count =
        type == JoinType.SEMI
            ? RowKernels.listNonNegativeRows(matches, rowCount, leftRows)
            : RowKernels.listNegativeRows(matches, rowCount, leftRows);
    output.setLeftRows(left, count == rowCount ? null : leftRows, count);
    if (type.outputsRightColumns()) {
      Arrays.fill(rightRows, 0, count, table.getRowCount());
      output.setRightRows(rightRows, count);
    }
    return count;
  }

  private int emitPairs(int count) {
    if (count > 0) {
      output.setLeftRows(left, leftRows, count);
      output.setRightRows(rightRows, count);
    }
    return count;
  }

  private int emitRightRows() {
    int endRow = Math.min(table.getRowCount(), nextRightRow + tableRowLimit);
    ensurePairBuffers(endRow - nextRightRow);
    if (nextRightRow == 0) {
      BatchBuilder nullRow = new BatchBuilder(join.leftTypes);
      nullRow.appendValues(Collections.nCopies(join.leftTypes.size(), Values.NULL));
      left = nullRow.viewBatch();
    }
    int count = 0;
    for (; nextRightRow < endRow; nextRightRow++) {
      rightRows[count] = nextRightRow;
      count += matchedRightRows.isSet(nextRightRow) == (type == JoinType.RIGHT_SEMI) ? 1 : 0;
    }
    Arrays.fill(leftRows, 0, count, 0);
    return emitPairs(count);
  }

  private void markRightRows(int count) {
    if (type.tracksRightMatches()) {
      for (int pair = 0; pair < count; pair++) {
        matchedRightRows.setBit(rightRows[pair]);
      }
    }
  }

  private void ensurePairBuffers(int length) {
    leftRows = arena.ensureBuffer(leftRows, length);
    rightRows = arena.ensureBuffer(rightRows, length);
  }
}
