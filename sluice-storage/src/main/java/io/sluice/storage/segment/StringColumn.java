package io.sluice.storage.segment;

import static io.sluice.storage.segment.IntBlock.getRowInBlock;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings that rarely repeat. Each is compressed by itself with the column's {@link
 * SymbolTable}, or stored as it is if that is empty. A block has:
 *
 * <pre>
 * the length of the data: int
 * the data: the stored bytes of all rows
 * an {@link IntBlock} of the offset of each row in the data
 * an {@link IntBlock} of each row's original length, or -1 for NULL
 * </pre>
 */
final class StringColumn extends EncodedColumn {
  private static final int NULL_LENGTH = -1;

  /** Longer strings are compressed in pieces, which bounds the room for their worst case. */
  private static final int MAX_PIECE_BYTES = 4096;

  private static final SymbolTable NO_SYMBOLS = new SymbolTable(new long[0], new byte[0]);

  private final SymbolTable symbols;
  private final int meanValueBytes;
  private final boolean hasNulls;
  private final ColumnBody body;

  private StringColumn(SymbolTable symbols, int meanValueBytes, boolean hasNulls, ColumnBody body) {
    this.symbols = symbols;
    this.meanValueBytes = meanValueBytes;
    this.hasNulls = hasNulls;
    this.body = body;
  }

  /** Encodes the {@code rows} of {@code strings} at the non-empty {@code indexes}. */
  static StringColumn encodeRows(
      BytesVector strings, int[] rows, Interval indexes, boolean compresses, MemoryBudget budget) {
    int rowCount = indexes.getLength();
    long dataBytes = 0;
    boolean hasNulls = false;
    for (int index = indexes.start(); index < indexes.end(); index++) {
      dataBytes += strings.getLength(rows[index]);
      hasNulls |= strings.isNull(rows[index]);
    }
    SymbolMatcher matcher =
        compresses ? SymbolTrainer.chooseSymbols(strings, rows, indexes, dataBytes) : null;
    try (BodyWriter writer = new BodyWriter(rowCount, budget)) {
      int[] scratch = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
      for (int start = indexes.start(); start < indexes.end(); start += BLOCK_ROW_COUNT) {
        writeBlock(
            strings,
            rows,
            start,
            Math.min(BLOCK_ROW_COUNT, indexes.end() - start),
            matcher,
            scratch,
            writer);
      }
      return new StringColumn(
          matcher == null ? NO_SYMBOLS : matcher.createTable(),
          Integer.BYTES + (int) (dataBytes / rowCount),
          hasNulls,
          writer.createBody());
    }
  }

  static Function<ColumnBody, EncodedColumn> decodeHead(ByteBuffer input) {
    int meanValueBytes = input.getInt();
    boolean hasNulls = input.get() != 0;
    SymbolTable symbols = SymbolTable.decode(input);
    return body -> new StringColumn(symbols, meanValueBytes, hasNulls, body);
  }

  void encodeHead(ByteBuffer output) {
    symbols.encode(output.putInt(meanValueBytes).put((byte) (hasNulls ? 1 : 0)));
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    BytesVector vector = (BytesVector) buffer.getFlatVector();
    vector.clear();
    int count = selection.getRowCount();
    appendLengths(readLengths(selection, 0), count, vector);
    ColumnCounters.DEFERRED_STRINGS.increment();
    int[] positions =
        buffer
            .getStoredStrings()
            .deferRows(this, selection.isRange() && selection.findBlockEnd(0) == count);
    for (int index = 0; index < count; ) {
      int block = body.locateBlock(selection.getRow(index));
      index =
          IntBlock.readSelection(
              body.getBytes(),
              locateOffsets(block),
              selection,
              index,
              locateData(block),
              positions);
    }
    return vector;
  }

  @Override
  public RowFilter createFilter(ColumnConstraint constraint) {
    if (constraint.getComparison() == Comparison.IS_NULL) {
      return createLengthFilter(NULL_LENGTH, NULL_LENGTH);
    } else if (constraint.getComparison() == Comparison.IS_NOT_NULL) {
      return createLengthFilter(0, Integer.MAX_VALUE - 1);
    } else if (DecodingFilter.testsEquality(constraint)
        && ((BytesVector) constraint.getOperands()).getLength(0) <= MAX_PIECE_BYTES) {
      return createEqualityFilter(constraint.getOperands().getValue(0).toBytes());
    }
    return new DecodingFilter(this, constraint);
  }

  @Override
  public Substring.@Nullable Search createSearch(Substring substring) {
    if (symbols.isEmpty()) {
      return null;
    }
    long[] transitions = substring.createTransitions(symbols);
    return (selection, flags) -> {
      byte[] bytes = body.getBytes();
      int block = body.locateBlock(selection.getFirstRow());
      int firstRow = getRowInBlock(selection.getFirstRow());
      int lastRow = getRowInBlock(selection.getLastRow());
      int[] positions = selection.getBlockScratch(lastRow + 1);
      IntBlock.readValues(
          bytes,
          locateOffsets(block),
          firstRow,
          lastRow + 1,
          locateData(block),
          positions,
          0,
          true);
      int lastIndex = selection.getRowCount() - 1;
      for (int index = 0; index < lastIndex; index++) {
        int row = getRowInBlock(selection.getRow(index));
        int end = positions[selection.isRange() ? lastRow : row + 1];
        int position = substring.findCandidate(transitions, bytes, positions[row], end);
        if (position < end) {
          while (positions[++row] <= position) {
            index++;
          }
          flags[index] = -1;
        } else if (selection.isRange()) {
          break;
        }
      }
      // Only a next row would tell where its codes end.
      flags[lastIndex] = -1;
    };
  }

  @Override
  public boolean mayHaveNulls() {
    return hasNulls;
  }

  @Override
  public int getMeanValueBytes() {
    return meanValueBytes;
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + symbols.getRetainedBytes() + body.getRetainedBytes();
  }

  @Override
  ColumnBody findBody() {
    return body;
  }

  @Override
  void appendValues(int rowCount, FlatVector target) {
    BytesVector vector = (BytesVector) target;
    int[] lengths = new int[rowCount];
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - row);
      IntBlock.readValues(body.getBytes(), locateLengths(row), 0, count, 0, lengths, row, false);
    }
    int start = vector.getRowCount();
    appendLengths(lengths, rowCount, vector);
    byte[] data =
        vector.reserveData(symbols.isEmpty() ? 0 : BytesVector.DeferredData.PADDING_BYTES);
    for (int row = 0; row < rowCount; row += BLOCK_ROW_COUNT) {
      copyData(
          locateData(body.locateBlock(row)),
          data,
          vector.getOffset(start + row),
          vector.getOffset(start + ColumnBody.getBlockEnd(row, rowCount)));
    }
  }

  @Override
  long getInteger(int row) {
    throw new UnsupportedOperationException("a column of strings has no integers");
  }

  private static void writeBlock(
      BytesVector strings,
      int[] rows,
      int start,
      int count,
      @Nullable SymbolMatcher matcher,
      int[] scratch,
      BodyWriter writer) {
    ByteBuffer header = writer.reserveBytes(Integer.BYTES);
    int headerPosition = header.position();
    header.putInt(0);
    int dataStart = writer.getByteCount();
    for (int index = 0; index < count; index++) {
      int row = rows[start + index];
      int offset = strings.getOffset(row);
      scratch[index] = writer.getByteCount() - dataStart;
      writeString(
          strings.getData(),
          offset,
          offset + (strings.isNull(row) ? 0 : strings.getLength(row)),
          matcher,
          writer);
    }
    header.putInt(headerPosition, writer.getByteCount() - dataStart);
    writer.appendInts(scratch, count);
    for (int index = 0; index < count; index++) {
      int row = rows[start + index];
      scratch[index] = strings.isNull(row) ? NULL_LENGTH : strings.getLength(row);
    }
    writer.appendInts(scratch, count);
    writer.finishBlock();
  }

  private static void writeString(
      byte[] data, int start, int end, @Nullable SymbolMatcher matcher, BodyWriter writer) {
    for (int position = start, length; position < end; position += length) {
      length = Math.min(MAX_PIECE_BYTES, end - position);
      ByteBuffer target = writer.reserveBytes(2 * length);
      if (matcher == null) {
        target.put(data, position, length);
      } else {
        matcher.compressBytes(data, position, position + length, target);
      }
    }
  }

  /** Appends rows with {@code lengths}, without their bytes. */
  private void appendLengths(int[] lengths, int count, BytesVector vector) {
    int start = vector.extendRows(count);
    int[] offsets = vector.getOffsets();
    long offset = offsets[start];
    for (int index = 0; index < count; index++) {
      offset += lengths[index] & ~(lengths[index] >> 31);
      offsets[start + index + 1] = (int) offset;
    }
    BytesVector.checkDataLength(offset);
    if (hasNulls) {
      boolean[] nulls = vector.getWritableNulls();
      for (int index = 0; index < count; index++) {
        nulls[start + index] = lengths[index] >>> 31 != 0;
      }
    }
  }

  /**
   * Fills {@code target[start, end)} with whole rows, which are stored from {@code position} on.
   */
  void copyData(int position, byte[] target, int start, int end) {
    if (symbols.isEmpty()) {
      System.arraycopy(body.getBytes(), position, target, start, end - start);
    } else {
      symbols.decompressCodes(body.getBytes(), position, target, start, end);
    }
  }

  /** Returns the selection's scratch array with {@code offset + length} for each of its rows. */
  private int[] readLengths(RowSelection selection, int offset) {
    int[] lengths = selection.getScratch();
    for (int index = 0; index < selection.getRowCount(); ) {
      index =
          IntBlock.readSelection(
              body.getBytes(),
              locateLengths(selection.getRow(index)),
              selection,
              index,
              offset,
              lengths);
    }
    return lengths;
  }

  private RowFilter createLengthFilter(int minLength, int maxLength) {
    return selection ->
        selection.retainCodeRange(readLengths(selection, 1), minLength + 1, maxLength + 1);
  }

  /** Compares the stored bytes of each row with those of {@code operand}. */
  private RowFilter createEqualityFilter(byte[] operand) {
    byte[] expected = symbols.isEmpty() ? operand : symbols.compressString(operand);
    // Identifiers often share a prefix, so the test that rejects most rows is of the last bytes.
    int suffixOffset = Math.max(0, expected.length - Long.BYTES);
    long suffix = SymbolTable.readWord(expected, suffixOffset);
    long mask =
        expected.length == 0 ? 0 : SymbolTable.truncateWord(-1, expected.length - suffixOffset);
    return selection -> {
      byte[] bytes = body.getBytes();
      int[] scratch = selection.getScratch();
      int matchCount = 0;
      for (int start = 0, end; start < selection.getRowCount(); start = end) {
        int block = body.locateBlock(selection.getRow(start));
        int maxPosition = locateOffsets(block) - expected.length;
        end =
            IntBlock.readSelection(
                bytes, locateOffsets(block), selection, start, locateData(block), scratch);
        for (int index = start; index < end; index++) {
          int position = scratch[index];
          if (position <= maxPosition
              && (BitPacking.readLong(bytes, position + suffixOffset) & mask) == suffix
              && Arrays.equals(
                  bytes, position, position + expected.length, expected, 0, expected.length)
              && getLength(selection.getRow(index)) == operand.length) {
            scratch[matchCount++] = index;
          }
        }
      }
      selection.retainIndexes(scratch, matchCount);
    };
  }

  private int getLength(int row) {
    return IntBlock.getValue(body.getBytes(), locateLengths(row), getRowInBlock(row));
  }

  private static int locateData(int block) {
    return block + Integer.BYTES;
  }

  private int locateOffsets(int block) {
    return locateData(block) + BitPacking.readInt(body.getBytes(), block);
  }

  private int locateLengths(int row) {
    return IntBlock.locateEnd(body.getBytes(), locateOffsets(body.locateBlock(row)));
  }
}
