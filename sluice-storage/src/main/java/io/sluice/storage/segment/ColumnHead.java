package io.sluice.storage.segment;

import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * What precedes the {@link ColumnBody} in a serialized column: the encoding's parameters, the
 * offset and the bounds of each block, and any own dictionary. It tells which bytes of the body
 * some rows need, and makes a column of them without a copy. Immutable.
 */
public final class ColumnHead {
  /** A buffer needs this many bytes after a body. Their content does not matter. */
  public static final int PADDING_BYTES = BitPacking.PADDING_BYTES;

  private static final byte[] EMPTY_BODY = new byte[PADDING_BYTES];

  private final int[] blockOffsets;
  private final Function<ColumnBody, EncodedColumn> columnFactory;

  ColumnHead(int[] blockOffsets, Function<ColumnBody, EncodedColumn> columnFactory) {
    this.blockOffsets = blockOffsets;
    this.columnFactory = columnFactory;
  }

  /** Returns the bytes that {@code rows} need, as offsets from the start of the body. */
  public Interval locateRows(Interval rows) {
    Interval blocks = getBlocks(rows);
    return new Interval(blockOffsets[blocks.start()], blockOffsets[blocks.end()]);
  }

  /**
   * Returns a column that reads {@code rows} from {@code buffer}, until {@link
   * EncodedColumn#detachBody} is called. Reading a row of another block throws.
   *
   * @param position where the bytes of {@link #locateRows} start in {@code buffer}
   */
  public EncodedColumn wrapBody(byte[] buffer, int position, Interval rows) {
    return columnFactory.apply(new ColumnBody(blockOffsets, getBlocks(rows), buffer, position));
  }

  /**
   * Returns {@code rows} without the blocks at either end whose bounds exclude the inclusive range
   * from {@code low} to {@code high}. The column must have integers.
   */
  public Interval narrowRows(Interval rows, long low, long high) {
    EncodedColumn column = wrapNoRows();
    return trimBlocks(rows, row -> excludesBlock(column, row, low, high));
  }

  /**
   * Returns {@code rows} without the blocks at either end for one of whose rows {@code isTrimmed}
   * holds.
   */
  public static Interval trimBlocks(Interval rows, IntPredicate isTrimmed) {
    int start = rows.start();
    int end = rows.end();
    while (start < end && isTrimmed.test(start)) {
      start = ColumnBody.getBlockEnd(start, end);
    }
    while (start < end && isTrimmed.test(end - 1)) {
      end = Math.max(start, (end - 1) & -EncodedColumn.BLOCK_ROW_COUNT);
    }
    return new Interval(start, end);
  }

  /** Returns a column that has the bounds and properties, and no row that may be read. */
  public EncodedColumn wrapNoRows() {
    return wrapBody(EMPTY_BODY, 0, new Interval(0, 0));
  }

  static Interval getBlocks(Interval rows) {
    return rows.getLength() == 0
        ? new Interval(0, 0)
        : new Interval(ColumnBody.getBlock(rows.start()), ColumnBody.countBlocks(rows.end()));
  }

  private static boolean excludesBlock(EncodedColumn column, int row, long low, long high) {
    return column.getUpperBound(row, row) < low || column.getLowerBound(row, row) > high;
  }
}
