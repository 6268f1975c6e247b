package io.sluice.execution.aggregate.holistic;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.sort.SortOrder;
import io.sluice.execution.state.StateArena;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * Rows of two non-NULL 64-bit values, in their signed order. An element is the index of its pair,
 * whose words share a cache line.
 */
public final class PairElements implements ElementStore {
  private static final SortOrder ORDER =
      new SortOrder(
          List.of(DataType.BIGINT, DataType.BIGINT),
          List.of(
              SortKey.createAscending(new ColumnReference(0, DataType.BIGINT)),
              SortKey.createAscending(new ColumnReference(1, DataType.BIGINT))));

  private static final int PAGE_SHIFT = 10;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

  private final StateArena arena;
  private long[][] pages = new long[1][];
  private int pageCount;
  private long pairCount;

  public PairElements(StateArena arena) {
    this.arena = arena;
  }

  /** Returns column 0 or 1 of {@code element}. */
  public long getWord(long element, int column) {
    return pages[(int) (element >>> PAGE_SHIFT)][2 * ((int) element & PAGE_MASK) + column];
  }

  @Override
  public List<DataType> getColumnTypes() {
    return ORDER.getTypes();
  }

  @Override
  public void encodeRows(ColumnVector[] columns, int rowCount, long[] elements) {
    while (((long) pageCount << PAGE_SHIFT) < pairCount + rowCount) {
      arena.reserveBytes((2L * Long.BYTES) << PAGE_SHIFT);
      pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
      pages[pageCount++] = new long[2 << PAGE_SHIFT];
    }
    for (int column = 0; column < 2; column++) {
      long[] values = ((Int64Vector) VectorRows.getValues(columns[column])).getValues();
      int[] indexes = VectorRows.getIndexes(columns[column]);
      for (int row = 0; row < rowCount; row++) {
        long element = pairCount + row;
        pages[(int) (element >>> PAGE_SHIFT)][2 * ((int) element & PAGE_MASK) + column] =
            values[indexes[row]];
        elements[row] = element;
      }
    }
    pairCount += rowCount;
  }

  @Override
  public int compareElements(long left, long right) {
    int order = Long.compare(getWord(left, 0), getWord(right, 0));
    return order != 0 ? order : Long.compare(getWord(left, 1), getWord(right, 1));
  }

  @Override
  public long getPrefix(long element) {
    return getWord(element, 0);
  }

  @Override
  public boolean matchesValue(long left, long right) {
    return getWord(left, 0) == getWord(right, 0);
  }

  @Override
  public void appendValue(long element, int column, FlatVector target) {
    ((Int64Vector) target).appendLong(getWord(element, column));
  }

  @Override
  public long getMeanRowBytes() {
    return 2 * Long.BYTES;
  }

  @Override
  public SortOrder getSpillOrder() {
    return ORDER;
  }

  @Override
  public void appendSpilledValue(long element, int column, FlatVector target) {
    appendValue(element, column, target);
  }

  @Override
  public void loadSpilledRows(Batch rows, long[] elements) {
    pairCount = 0;
    encodeRows(
        new ColumnVector[] {rows.getColumn(0), rows.getColumn(1)}, rows.getRowCount(), elements);
  }
}
