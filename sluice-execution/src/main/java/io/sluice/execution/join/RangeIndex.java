package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.rows.Int64Column;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.sort.RowSorter;
import io.sluice.execution.sort.SortOrder;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The index of a join without keys: one chain of all right rows, of which each left row visits a
 * section.
 *
 * <p>With {@link RangeBound}s, the chain is sorted by the right value of the first one. Each bound
 * has an ascending <em>envelope</em> along the chain: the running maximum of its right values if
 * they must be greater than the left value, and otherwise the minimum of those that remain. A
 * binary search of an envelope therefore excludes a prefix or a suffix of the chain.
 */
final class RangeIndex implements JoinIndex {
  private final List<RangeBound> bounds;
  private final JoinTable table;
  private final int rowCount;
  private final PagedInts nextRows;
  private final RowStore rightValues;
  private final PagedLongs[] envelopes;
  private final BoundOperands rightOperands;
  private @Nullable RowSorter sorter;

  /** Creates the index of {@code table}, which is complete once {@code schedule} has run. */
  RangeIndex(JoinFactory join, JoinTable table, QueryContext query, BuildSchedule schedule) {
    this.bounds = join.rangeBounds;
    this.table = table;
    this.rowCount = table.getRowCount();
    List<DataType> types = bounds.stream().map(RangeBound::type).toList();
    this.nextRows = new PagedInts(table.getArena(), WordIndex.NO_ROW);
    this.rightValues = new RowStore(types, table.getArena());
    this.envelopes = new PagedLongs[bounds.size()];
    Arrays.setAll(envelopes, _ -> new PagedLongs(table.getArena(), 0));
    this.rightOperands = new BoundOperands(true, query, table.getArena());
    if (!bounds.isEmpty()) {
      schedule.addResumablePhase(
          rowCount, table.getStepRowCount(), (start, end) -> tryAppendValues(join, start, end));
      schedule.addLoopPhase(() -> sortRows(types));
      schedule.addSerialPhase(rowCount, Batch.MAX_ROW_COUNT, this::extendEnvelopes);
      schedule.addSerialPhase(
          rowCount, WordIndex.ALLOCATION_STEP_SIZE, (_, end) -> nextRows.ensureLength(end));
      schedule.addParallelPhase(rowCount, Batch.MAX_ROW_COUNT, this::linkRows);
    }
  }

  /** The sort and a successor, and for each bound a value, its NULL flag and an envelope. */
  static long estimateRowBytes(int boundCount) {
    return RowSorter.BYTES_PER_ROW + Integer.BYTES + boundCount * (2L * Long.BYTES + 1);
  }

  @Override
  public Finder createFinder(QueryContext query, StateArena arena) {
    return new SectionFinder(query, arena);
  }

  @Override
  public ReadableColumn getColumn(int rightIndex) {
    return table.getRows().getColumn(rightIndex);
  }

  @Override
  public PairCursor createCursor(Finder finder, StateArena arena) {
    return bounds.isEmpty()
        ? new ProductCursor(rowCount, arena)
        : new ChainCursors(nextRows, isUnique(), arena);
  }

  @Override
  public boolean isUnique() {
    return rowCount <= 1;
  }

  @Override
  public boolean hasKeyCollisions() {
    return false;
  }

  private boolean tryAppendValues(JoinFactory join, int start, int end) {
    IntFunction<ColumnVector> columns =
        index -> RightColumns.gatherColumn(getColumn(index - join.leftTypes.size()), start, end);
    if (!rightOperands.tryEvaluateRows(columns, end - start)) {
      return false;
    }
    Batch values = new Batch(bounds.size());
    for (int index = 0; index < bounds.size(); index++) {
      values.setColumn(index, rightOperands.getValues(index));
      envelopes[index].ensureLength(end);
    }
    values.setRowCount(end - start);
    rightValues.appendBatch(values);
    return true;
  }

  /** Does one step of the sort, and returns whether it is complete. */
  private boolean sortRows(List<DataType> types) {
    if (sorter == null) {
      SortKey key = SortKey.createAscending(new ColumnReference(0, types.getFirst()));
      sorter =
          new RowSorter(
              new SortOrder(types, List.of(key)), rightValues, rowCount, table.getArena());
    }
    sorter.sortStep();
    return sorter.getSortedCount() == rowCount;
  }

  /** Computes each envelope at the positions from {@code start} to {@code end} from its origin. */
  private void extendEnvelopes(int start, int end) {
    for (int index = 0; index < bounds.size(); index++) {
      RangeBound bound = bounds.get(index);
      Int64Column column = (Int64Column) rightValues.getColumn(index);
      boolean forward = bound.rightIsGreater();
      long extreme = forward ? Long.MIN_VALUE : Long.MAX_VALUE;
      if (start > 0) {
        extreme = envelopes[index].getLong(forward ? start - 1 : rowCount - start);
      }
      for (int step = start; step < end; step++) {
        int position = forward ? step : rowCount - 1 - step;
        int row = getRow(position);
        if (!column.isNull(row)) {
          long value = getOrderedValue(bound, column.getValues().getLong(row));
          extreme = forward ? Math.max(extreme, value) : Math.min(extreme, value);
        }
        envelopes[index].setLong(position, extreme);
      }
    }
  }

  private void linkRows(int start, int end) {
    for (int position = start; position < end; position++) {
      nextRows.setInt(getRow(position), getRow(position + 1));
    }
  }

  private int getRow(int position) {
    if (position == rowCount) {
      return WordIndex.NO_ROW;
    }
    return bounds.isEmpty()
        ? position
        : Objects.requireNonNull(sorter).getSortedRows().getInt(position);
  }

  private static long getOrderedValue(RangeBound bound, long value) {
    return bound.type().isFloatingPoint() ? ValueOrder.getDoubleSortKey(value) : value;
  }

  /**
   * Writes how many elements of {@code envelope} are below each value. All searches advance
   * together and without branches, from {@code minCount} to at most {@code maxCount}.
   */
  private static void countLesserElements(
      PagedLongs envelope,
      long[] values,
      int valueCount,
      int minCount,
      int maxCount,
      int[] counts) {
    Arrays.fill(counts, 0, valueCount, minCount);
    for (int length = maxCount - minCount; length > 0; length /= 2) {
      int step = (length + 1) / 2;
      for (int row = 0; row < valueCount; row++) {
        counts[row] +=
            step
                & (int)
                    RowKernels.getLessMask(envelope.getLong(counts[row] + step - 1), values[row]);
      }
    }
  }

  private int countLesserElements(PagedLongs envelope, long value) {
    int count = 0;
    for (int length = rowCount; length > 0; length /= 2) {
      int step = (length + 1) / 2;
      count += envelope.getLong(count + step - 1) < value ? step : 0;
    }
    return count;
  }

  /** The left or the right operands of all bounds. */
  private final class BoundOperands {
    private final List<OperandEvaluator> evaluators = new ArrayList<>();
    private int nextIndex;

    BoundOperands(boolean isRight, QueryContext query, StateArena arena) {
      for (RangeBound bound : bounds) {
        JoinExpression operand = isRight ? bound.right() : bound.left();
        evaluators.add(new OperandEvaluator(operand, bound.getPassingValue(isRight), query, arena));
      }
    }

    /** See {@link OperandEvaluator#tryEvaluateRows}. */
    boolean tryEvaluateRows(IntFunction<ColumnVector> columns, int count) {
      for (; nextIndex < evaluators.size(); nextIndex++) {
        if (!evaluators.get(nextIndex).tryEvaluateRows(columns, count)) {
          return false;
        }
      }
      nextIndex = 0;
      return true;
    }

    Int64Vector getValues(int boundIndex) {
      return evaluators.get(boundIndex).getValues();
    }
  }

  private final class SectionFinder implements Finder {
    private final StateArena arena;
    private final BoundOperands operands;
    private int[] ends = {};
    private int[] positions = {};
    private long[] searchedValues = {};

    /** All sections of the last batch lie between these positions. */
    private int commonStart;

    private int commonEnd;
    private int commonEndRow;

    /** Whether each section is that whole range, as is usual for a batch of sorted times. */
    private boolean hasOneSection;

    SectionFinder(QueryContext query, StateArena arena) {
      this.arena = arena;
      this.operands = new BoundOperands(false, query, arena);
    }

    @Override
    public boolean tryEvaluateOperands(Batch left) {
      return rowCount == 0 || operands.tryEvaluateRows(left::getColumn, left.getRowCount());
    }

    @Override
    public void findFirstRows(Batch left, int[] firstRows) {
      int leftCount = left.getRowCount();
      ends = arena.ensureBuffer(ends, leftCount);
      Arrays.fill(firstRows, 0, leftCount, 0);
      Arrays.fill(ends, 0, leftCount, rowCount);
      commonStart = 0;
      commonEnd = rowCount;
      hasOneSection = true;
      for (int index = 0; index < bounds.size() && rowCount > 0; index++) {
        narrowSections(index, left, firstRows);
      }
      commonEndRow = getRow(commonEnd);
      if (hasOneSection) {
        Arrays.fill(
            firstRows,
            0,
            leftCount,
            commonStart < commonEnd ? getRow(commonStart) : WordIndex.NO_ROW);
        return;
      }
      for (int row = 0; row < leftCount; row++) {
        int start = Math.max(firstRows[row], commonStart);
        ends[row] = Math.min(ends[row], commonEnd);
        firstRows[row] = start < ends[row] ? getRow(start) : WordIndex.NO_ROW;
      }
    }

    @Override
    public boolean hasOnlyFirstRows() {
      return commonEnd - commonStart <= 1;
    }

    @Override
    public int getEndRow(int leftRow) {
      return hasOneSection ? commonEndRow : getRow(ends[leftRow]);
    }

    private void narrowSections(int index, Batch left, int[] starts) {
      RangeBound bound = bounds.get(index);
      Int64Vector values = operands.getValues(index);
      int count = left.getRowCount();
      positions = arena.ensureBuffer(positions, count);
      searchedValues = arena.ensureBuffer(searchedValues, count);
      long[] words = values.getValues();
      long[] searched = searchedValues;
      System.arraycopy(words, 0, searched, 0, count);
      for (int row = 0; bound.type().isFloatingPoint() && row < count; row++) {
        searched[row] = getOrderedValue(bound, words[row]);
      }
      int minPosition = findPosition(index, ~RowKernels.findGreatest(searched, 0, count, -1));
      int maxPosition = findPosition(index, RowKernels.findGreatest(searched, 0, count, 0));
      if (bound.rightIsGreater()) {
        commonStart = Math.max(commonStart, minPosition);
      } else {
        commonEnd = Math.min(commonEnd, maxPosition);
      }
      if (minPosition == maxPosition && !values.mayHaveNulls()) {
        return;
      }
      hasOneSection = false;
      for (int row = 0; !bound.rightIsGreater() && row < count; row++) {
        searched[row]++;
      }
      countLesserElements(envelopes[index], searched, count, minPosition, maxPosition, positions);
      for (int row = 0; row < count; row++) {
        if (values.isNull(row)) {
          ends[row] = 0;
        } else if (bound.rightIsGreater()) {
          starts[row] = Math.max(starts[row], positions[row]);
        } else if (searched[row] != Long.MIN_VALUE) {
          // The increment has not overflowed.
          ends[row] = Math.min(ends[row], positions[row]);
        }
      }
    }

    /**
     * Returns where bound {@code index} starts or ends the section of the ordered left {@code
     * value}.
     */
    private int findPosition(int index, long value) {
      if (bounds.get(index).rightIsGreater()) {
        return countLesserElements(envelopes[index], value);
      }
      return value == Long.MAX_VALUE ? rowCount : countLesserElements(envelopes[index], value + 1);
    }
  }
}
