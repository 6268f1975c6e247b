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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The index of a join's inequalities: one chain of all right rows, of which each left row visits a
 * section.
 *
 * <p>With {@link RangeBound}s, the chain is sorted by the right value of the first one. Each bound
 * has an ascending <em>envelope</em> along the chain: the running maximum of its right values if
 * they must be greater than the left value, and otherwise the minimum of those that remain. A
 * binary search of an envelope therefore excludes a prefix or a suffix of the chain.
 *
 * <p>With keys, each chain of a {@link KeyIndex} is a <em>group</em> of adjacent positions, which
 * is sorted and has envelopes of its own.
 */
final class RangeIndex implements JoinIndex {
  private final List<RangeBound> bounds;
  private final JoinTable table;
  private final StateArena buildArena;
  private final @Nullable KeyIndex keys;
  private final int rowCount;
  private final PagedInts nextRows;

  /** The right value of each bound and, with keys, the first row of the chain. */
  private final RowStore rightValues;

  /** By the first row of a chain of {@link #keys}, the positions of its group. */
  private final PagedInts groupStarts;

  private final PagedInts groupEnds;
  private final PagedLongs[] envelopes;
  private final BoundOperands rightOperands;
  private @Nullable RowSorter sorter;

  /** Creates the index of {@code table}, which is complete once {@code schedule} has run. */
  RangeIndex(
      JoinFactory join,
      JoinTable table,
      @Nullable KeyIndex keys,
      StateArena arena,
      QueryContext query,
      BuildSchedule schedule) {
    this.keys = keys;
    this.buildArena = arena;
    this.groupStarts = new PagedInts(arena, 0);
    this.groupEnds = new PagedInts(arena, 0);
    this.bounds = join.rangeBounds;
    this.table = table;
    this.rowCount = table.getRowCount();
    List<DataType> types =
        Stream.concat(
                bounds.stream().map(RangeBound::type),
                Stream.of(DataType.BIGINT).filter(_ -> keys != null))
            .toList();
    this.nextRows = new PagedInts(arena, WordIndex.NO_ROW);
    this.rightValues = new RowStore(types, arena);
    this.envelopes = new PagedLongs[bounds.size()];
    Arrays.setAll(envelopes, _ -> new PagedLongs(arena, 0));
    this.rightOperands = new BoundOperands(true, query, arena);
    if (!bounds.isEmpty()) {
      schedule.addResumablePhase(
          rowCount, table.getStepRowCount(), (start, end) -> tryAppendValues(join, start, end));
      schedule.addLoopPhase(() -> sortRows(types));
      schedule.addSerialPhase(rowCount, Batch.MAX_ROW_COUNT, this::extendEnvelopes);
      schedule.addSerialPhase(
          rowCount, WordIndex.ALLOCATION_STEP_SIZE, (_, end) -> nextRows.ensureLength(end));
      schedule.addParallelPhase(rowCount, Batch.MAX_ROW_COUNT, this::linkRows);
      schedule.addSerialPhase(
          keys == null ? 0 : rowCount, Batch.MAX_ROW_COUNT, this::delimitGroups);
    }
  }

  /** The sort and a successor, and for each bound a value, its NULL flag and an envelope. */
  static long estimateRowBytes(int boundCount) {
    return RowSorter.BYTES_PER_ROW + Integer.BYTES + boundCount * (2L * Long.BYTES + 1);
  }

  /** Like {@link #estimateRowBytes}, with the first row of the chain and the ends of a group. */
  static long estimateKeyedRowBytes(int boundCount) {
    return estimateRowBytes(boundCount) + Long.BYTES + 2 * Integer.BYTES;
  }

  @Override
  public Finder createFinder(QueryContext query, StateArena arena) {
    return keys == null
        ? new SectionFinder(query, arena)
        : new GroupFinder(keys.createFinder(query, arena), query, arena);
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
    return keys != null && keys.hasKeyCollisions();
  }

  private boolean tryAppendValues(JoinFactory join, int start, int end) {
    IntFunction<ColumnVector> columns =
        index -> RightColumns.gatherColumn(getColumn(index - join.leftTypes.size()), start, end);
    if (!rightOperands.tryEvaluateRows(columns, end - start)) {
      return false;
    }
    Batch values = new Batch(bounds.size() + (keys == null ? 0 : 1));
    if (keys != null) {
      values.setColumn(bounds.size(), keys.findChains(start, end));
      groupStarts.ensureLength(end);
      groupEnds.ensureLength(end);
    }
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
      List<SortKey> order = new ArrayList<>();
      if (keys != null) {
        order.add(SortKey.createAscending(new ColumnReference(bounds.size(), DataType.BIGINT)));
      }
      order.add(SortKey.createAscending(new ColumnReference(0, types.getFirst())));
      sorter = new RowSorter(new SortOrder(types, order), rightValues, rowCount, buildArena);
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
      long initialExtreme = forward ? Long.MIN_VALUE : Long.MAX_VALUE;
      long extreme = initialExtreme;
      int group = WordIndex.NO_ROW;
      if (start > 0) {
        int previousPosition = forward ? start - 1 : rowCount - start;
        extreme = envelopes[index].getLong(previousPosition);
        group = getGroup(getRow(previousPosition));
      }
      for (int step = start; step < end; step++) {
        int position = forward ? step : rowCount - 1 - step;
        int row = getRow(position);
        int previousGroup = group;
        group = getGroup(row);
        extreme = group == previousGroup ? extreme : initialExtreme;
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

  private void delimitGroups(int start, int end) {
    for (int position = start; position < end; position++) {
      int group = getGroup(getRow(position));
      if (group != WordIndex.NO_ROW) {
        if (groupEnds.getInt(group) == 0) {
          groupStarts.setInt(group, position);
        }
        groupEnds.setInt(group, position + 1);
      }
    }
  }

  /** Returns the first row of the chain of {@code row}, which is absent if its key is NULL. */
  private int getGroup(int row) {
    return keys == null
        ? 0
        : (int) ((Int64Column) rightValues.getColumn(bounds.size())).getValues().getLong(row);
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

  /**
   * Returns where bound {@code index} starts or ends the section of the ordered left {@code value},
   * among the positions {@code [start, end)} of one group.
   */
  private int findPosition(int index, long value, int start, int end) {
    boolean isSectionStart = bounds.get(index).rightIsGreater();
    if (!isSectionStart && value == Long.MAX_VALUE) {
      return end;
    }
    long limit = isSectionStart ? value : value + 1;
    PagedLongs envelope = envelopes[index];
    int position = start;
    for (int length = end - start; length > 0; length /= 2) {
      int step = (length + 1) / 2;
      position += step & (int) RowKernels.getLessMask(envelope.getLong(position + step - 1), limit);
    }
    return position;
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

  /** Narrows the chain of each left row's keys to a section of its group. */
  private final class GroupFinder implements Finder {
    private final Finder chainFinder;
    private final StateArena arena;
    private final BoundOperands operands;
    private int[] rows = {};
    private int[] starts = {};
    private int[] ends = {};

    GroupFinder(Finder chainFinder, QueryContext query, StateArena arena) {
      this.chainFinder = chainFinder;
      this.arena = arena;
      this.operands = new BoundOperands(false, query, arena);
    }

    @Override
    public boolean tryEvaluateOperands(Batch left) {
      return operands.tryEvaluateRows(left::getColumn, left.getRowCount());
    }

    @Override
    public void findFirstRows(Batch left, int[] firstRows) {
      int leftCount = left.getRowCount();
      rows = arena.ensureBuffer(rows, leftCount);
      starts = arena.ensureBuffer(starts, leftCount);
      ends = arena.ensureBuffer(ends, leftCount);
      chainFinder.findFirstRows(left, firstRows);
      int count = RowKernels.listNonNegativeRows(firstRows, leftCount, rows);
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        starts[row] = groupStarts.getInt(firstRows[row]);
        ends[row] = groupEnds.getInt(firstRows[row]);
      }
      for (int boundIndex = 0; boundIndex < bounds.size(); boundIndex++) {
        narrowSections(boundIndex, count);
      }
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        firstRows[row] = starts[row] < ends[row] ? getRow(starts[row]) : WordIndex.NO_ROW;
      }
    }

    @Override
    public int getEndRow(int leftRow) {
      return getRow(ends[leftRow]);
    }

    private void narrowSections(int boundIndex, int count) {
      RangeBound bound = bounds.get(boundIndex);
      Int64Vector values = operands.getValues(boundIndex);
      long[] words = values.getValues();
      int[] positions = bound.rightIsGreater() ? starts : ends;
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        if (values.isNull(row)) {
          ends[row] = starts[row];
        } else {
          positions[row] =
              findPosition(boundIndex, getOrderedValue(bound, words[row]), starts[row], ends[row]);
        }
      }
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
      int minPosition =
          findPosition(index, ~RowKernels.findGreatest(searched, 0, count, -1), 0, rowCount);
      int maxPosition =
          findPosition(index, RowKernels.findGreatest(searched, 0, count, 0), 0, rowCount);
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
  }
}
