package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.PackedRows;
import io.sluice.columnar.RowKernels;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * Values of 64 or 128 bits that neither repeat nor fit in the codes of a {@link PackedColumn}. A
 * block has an {@link IntBlock} that is 1 for NULL, and a {@link LongBlock} for each word of a
 * value.
 */
final class WideColumn extends EncodedColumn {
  /** Those of the first word. */
  private final BlockBounds bounds;

  private final boolean isInteger;
  private final boolean isSorted;
  private final boolean hasNulls;
  private final int wordCount;
  private final ColumnBody body;

  private WideColumn(
      DataType type, BlockBounds bounds, boolean isSorted, boolean hasNulls, ColumnBody body) {
    this.bounds = bounds;
    this.wordCount = type.getLayout() == Layout.INT64 ? 1 : 2;
    this.isInteger = wordCount == 1 && !type.isFloatingPoint();
    this.isSorted = isSorted;
    this.hasNulls = hasNulls;
    this.body = body;
  }

  /** Encodes the non-empty {@code rows} of {@code values}. */
  static WideColumn encodeRows(
      DataType type, FlatVector values, Interval rows, boolean isSorted, MemoryBudget budget) {
    int rowCount = rows.getLength();
    List<long[]> words = listWords(values);
    List<BlockBounds> bounds =
        words.stream()
            .map(array -> BlockBounds.measureWords(array, rows.start(), rowCount))
            .toList();
    int[] highs = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    int[] lows = new int[highs.length];
    int nullCount = 0;
    try (BodyWriter writer = new BodyWriter(rowCount, budget)) {
      for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
        int start = rows.start() + row;
        int count = Math.min(BLOCK_ROW_COUNT, rowCount - row);
        for (int index = 0; index < count; index++) {
          lows[index] = values.isNull(start + index) ? 1 : 0;
          nullCount += lows[index];
        }
        writer.appendInts(lows, count);
        for (int word = 0; word < words.size(); word++) {
          var range =
              new Int64Range(bounds.get(word).getMin(row, row), bounds.get(word).getMax(row, row));
          LongBlock.writeWords(words.get(word), start, count, range, highs, lows, writer);
        }
        writer.finishBlock();
      }
      return new WideColumn(type, bounds.getFirst(), isSorted, nullCount > 0, writer.createBody());
    }
  }

  static Function<ColumnBody, EncodedColumn> decodeHead(
      ByteBuffer input, DataType type, int rowCount) {
    boolean isSorted = input.get() != 0;
    boolean hasNulls = input.get() != 0;
    BlockBounds bounds = BlockBounds.decode(input, rowCount);
    return body -> new WideColumn(type, bounds, isSorted, hasNulls, body);
  }

  void encodeHead(ByteBuffer output) {
    bounds.encode(output.put((byte) (isSorted ? 1 : 0)).put((byte) (hasNulls ? 1 : 0)));
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    boolean isDeferred = isSorted && selection.getRowCount() >= ColumnBuffer.MIN_DEFERRED_ROW_COUNT;
    boolean hasCodes = (selection.isRange() || !isDeferred) && tryReadCodes(selection, buffer);
    if (!hasCodes && isDeferred) {
      ColumnCounters.DEFERRED_SORTED_ROWS.increment();
      ((Int64Vector) buffer.getFlatVector())
          .deferRows(
              selection.getRowCount(), new SortedWords(buffer.copySelection(selection), buffer));
    } else if (!hasCodes) {
      FlatVector vector = buffer.getFlatVector();
      vector.clear();
      int firstTargetRow = vector.extendRows(selection.getRowCount());
      readWords(selection, buffer, listWords(vector), firstTargetRow);
    }
    if (isInteger) {
      int firstRow = selection.getFirstRow();
      int lastRow = selection.getLastRow();
      ((Int64Vector) buffer.getFlatVector())
          .setBounds(getLowerBound(firstRow, lastRow), getUpperBound(firstRow, lastRow));
    }
    return buffer.getFlatVector();
  }

  /**
   * Reads integers as a {@link PackedColumn} does, if they are in one narrow block without NULLs.
   */
  private boolean tryReadCodes(RowSelection selection, ColumnBuffer buffer) {
    int count = selection.getRowCount();
    byte[] bytes = body.getBytes();
    int nulls = body.locateBlock(selection.getFirstRow());
    int block = IntBlock.locateEnd(bytes, nulls);
    if (!isInteger
        || selection.findBlockEnd(0) < count
        || !IntBlock.isZero(bytes, nulls)
        || LongBlock.hasLows(bytes, block)) {
      return false;
    }
    PackedRows rows = buffer.getPackedRows();
    rows.setEncoding(
        LongBlock.getBase(bytes, block), LongBlock.getStep(bytes, block), false, isSorted);
    int codes = LongBlock.locateHighs(block);
    if (selection.isRange()) {
      rows.deferRows(
          new BlockCodes(body, codes), IntBlock.getRowInBlock(selection.getFirstRow()), count);
    } else {
      IntBlock.readSelection(bytes, codes, selection, 0, 0, rows.resetRows(count));
    }
    ((Int64Vector) buffer.getFlatVector()).deferRows(count, rows);
    return true;
  }

  /** The {@link IntBlock} at position {@code block}. */
  private record BlockCodes(ColumnBody body, int block) implements PackedRows.CodeSource {
    @Override
    public int getCode(int row) {
      return IntBlock.getValue(body.getBytes(), block, row);
    }

    @Override
    public void readCodes(int firstRow, int count, int[] target) {
      IntBlock.readValues(
          body.getBytes(), block, firstRow, firstRow + count, 0, target, -firstRow, true);
    }

    @Override
    public long sumCodes(int startRow, int endRow) {
      return startRow == endRow ? 0 : IntBlock.sumValues(body.getBytes(), block, startRow, endRow);
    }
  }

  /** Selected integers of a sorted column, whose time buckets and extrema need only a few rows. */
  private final class SortedWords implements DeferredRows {
    private final RowSelection selection;
    private final ColumnBuffer buffer;

    SortedWords(RowSelection selection, ColumnBuffer buffer) {
      this.selection = selection;
      this.buffer = buffer;
    }

    @Override
    public void writeRows(long[] target) {
      readWords(selection, buffer, List.of(target), 0);
    }

    @Override
    public long readRow(int row) {
      return getInteger(selection.getRow(row));
    }

    @Override
    public long sumRows(int startRow, int endRow) {
      return RowKernels.sumValues(
          ((Int64Vector) buffer.getFlatVector()).getValues(), startRow, endRow, 0);
    }

    @Override
    public boolean isSorted() {
      return true;
    }
  }

  /** Writes the selected rows to {@code words}, and their NULLs to the vector of {@code buffer}. */
  private void readWords(
      RowSelection selection, ColumnBuffer buffer, List<long[]> words, int firstTargetRow) {
    int count = selection.getRowCount();
    FlatVector vector = buffer.getFlatVector();
    byte[] bytes = body.getBytes();
    int[] highs = buffer.getPackedRows().resetRows(count);
    int[] lows = selection.getScratch();
    for (int start = 0, end = 0; start < count; start = end) {
      int block = body.locateBlock(selection.getRow(start));
      if (!IntBlock.isZero(bytes, block)) {
        end = IntBlock.readSelection(bytes, block, selection, start, 0, lows);
        setNulls(lows, start, end, vector, firstTargetRow);
      }
      block = IntBlock.locateEnd(bytes, block);
      for (long[] target : words) {
        IntBlock.readSelection(bytes, LongBlock.locateHighs(block), selection, start, 0, highs);
        end =
            IntBlock.readSelection(
                bytes, LongBlock.locateLows(bytes, block), selection, start, 0, lows);
        LongBlock.joinWords(bytes, block, highs, lows, start, end, target, firstTargetRow, true);
        block = LongBlock.locateEnd(bytes, block);
      }
    }
  }

  @Override
  public RowFilter createFilter(ColumnConstraint constraint) {
    RowFilter filter = super.createFilter(constraint);
    return DecodingFilter.testsEquality(constraint)
        ? addPrefilter(listWords(constraint.getOperands()).getLast()[0], filter)
        : filter;
  }

  @Override
  public RowFilter createFilter(Int64Range range) {
    RowFilter filter = super.createFilter(range);
    return range.low() == range.high() ? addPrefilter(range.low(), filter) : filter;
  }

  @Override
  public boolean mayHaveNulls() {
    return hasNulls;
  }

  @Override
  public long getLowerBound(int firstRow, int lastRow) {
    return bounds.getMin(firstRow, lastRow);
  }

  @Override
  public long getUpperBound(int firstRow, int lastRow) {
    return bounds.getMax(firstRow, lastRow);
  }

  @Override
  public boolean isSorted() {
    return isSorted;
  }

  @Override
  public int getMeanValueBytes() {
    return Long.BYTES * wordCount;
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + bounds.getRetainedBytes() + body.getRetainedBytes();
  }

  @Override
  ColumnBody findBody() {
    return body;
  }

  @Override
  void appendValues(int rowCount, FlatVector target) {
    int firstTargetRow = target.extendRows(rowCount);
    byte[] bytes = body.getBytes();
    int[] highs = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    int[] lows = new int[highs.length];
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - row);
      int block = body.locateBlock(row);
      if (!IntBlock.isZero(bytes, block)) {
        IntBlock.readValues(bytes, block, 0, count, 0, lows, 0, false);
        setNulls(lows, 0, count, target, firstTargetRow + row);
      }
      block = IntBlock.locateEnd(bytes, block);
      for (long[] words : listWords(target)) {
        IntBlock.readValues(bytes, LongBlock.locateHighs(block), 0, count, 0, highs, 0, false);
        IntBlock.readValues(bytes, LongBlock.locateLows(bytes, block), 0, count, 0, lows, 0, false);
        LongBlock.joinWords(
            bytes, block, highs, lows, 0, count, words, firstTargetRow + row, false);
        block = LongBlock.locateEnd(bytes, block);
      }
    }
  }

  @Override
  long getInteger(int row) {
    byte[] bytes = body.getBytes();
    return LongBlock.getWord(
        bytes, IntBlock.locateEnd(bytes, body.locateBlock(row)), IntBlock.getRowInBlock(row));
  }

  /** Passes to {@code filter} only the rows whose last word has the high part of {@code word}. */
  private RowFilter addPrefilter(long word, RowFilter filter) {
    return selection -> {
      int row = selection.getFirstRow();
      if (selection.findBlockEnd(0) < selection.getRowCount()) {
        // Each block has a high part of its own.
        filter.narrowSelection(selection);
      } else if (wordCount == 1
          && (word < bounds.getMin(row, row) || word > bounds.getMax(row, row))) {
        selection.clear();
      } else {
        byte[] bytes = body.getBytes();
        int firstBlock = IntBlock.locateEnd(bytes, body.locateBlock(row));
        int block = wordCount == 1 ? firstBlock : LongBlock.locateEnd(bytes, firstBlock);
        int[] differences = selection.getScratch();
        IntBlock.readSelection(
            bytes,
            LongBlock.locateHighs(block),
            selection,
            0,
            -LongBlock.computeHigh(bytes, block, word),
            differences);
        selection.retainCodeRange(differences, 0, 0);
        if (selection.getRowCount() > 0) {
          filter.narrowSelection(selection);
        }
      }
    };
  }

  private static List<long[]> listWords(FlatVector values) {
    return values instanceof Int128Vector wide
        ? List.of(wide.getHighWords(), wide.getLowWords())
        : List.of(((Int64Vector) values).getValues());
  }

  private static void setNulls(int[] flags, int start, int end, FlatVector target, int offset) {
    boolean[] nulls = target.getWritableNulls();
    for (int index = start; index < end; index++) {
      nulls[offset + index] = flags[index] != 0;
    }
  }
}
