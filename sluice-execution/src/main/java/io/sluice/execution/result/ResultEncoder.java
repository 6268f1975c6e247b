package io.sluice.execution.result;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextFormatter;
import java.util.List;

/**
 * Encodes the formats that consist of rows.
 *
 * <p>Every row is first written as the fields of a text DataRow, which are exactly the bytes that
 * the checksum covers. The text format keeps those bytes; the others are derived from them.
 *
 * <p>A chunk ends with the row that brings it to {@link #TARGET_CHUNK_BYTES}. Chunk boundaries thus
 * depend only on the rows, not on the batches in which they arrive.
 */
public final class ResultEncoder implements ChunkEncoder {
  public static final int TARGET_CHUNK_BYTES = 32 * 1024;

  private static final int FIRST_CHUNK_CAPACITY = 1024;
  private static final int LATER_CHUNK_CAPACITY = TARGET_CHUNK_BYTES + 1024;
  private static final Hasher64 ROW_HASHER = Hashing.xxh64();

  private final DataType[] types;
  private final ResultFormat format;
  private final boolean isTextFormat;
  private final TextFormatter[] formatters;

  /** Per column of the current batch: its values, and its dictionary codes or null. */
  private final FlatVector[] values;

  private final int[][] codes;
  private final TextBuffer textFields = new TextBuffer();
  private TextBuffer output = new TextBuffer();
  private GrowthListener growthListener = (_, _) -> {};
  private int chunkCapacity = FIRST_CHUNK_CAPACITY;
  private int rowCount;
  private long checksum;

  public ResultEncoder(List<DataType> types, ResultFormat format, FormatSettings formatSettings) {
    this.types = types.toArray(new DataType[0]);
    this.format = format;
    this.isTextFormat =
        format.protocol() == ResultFormat.Protocol.POSTGRES && format.binaryColumns().isEmpty();
    this.formatters = new TextFormatter[this.types.length];
    this.values = new FlatVector[this.types.length];
    this.codes = new int[this.types.length][];
    for (int column = 0; column < formatters.length; column++) {
      formatters[column] = TextFormatter.create(this.types[column], formatSettings);
    }
  }

  @Override
  public void setGrowthListener(GrowthListener listener) {
    growthListener = listener;
    textFields.setGrowthListener(listener);
    output.setGrowthListener(listener);
  }

  @Override
  public int appendRows(Batch batch, int startRow) {
    return appendRows(batch, startRow, TARGET_CHUNK_BYTES);
  }

  @Override
  public int getChunkBytes() {
    return output.getLength();
  }

  @Override
  public boolean isChunkFull() {
    return output.getLength() >= TARGET_CHUNK_BYTES;
  }

  @Override
  public ResultChunk takeChunk() {
    if (rowCount == 0) {
      return ResultChunk.EMPTY;
    }
    ResultChunk chunk = new ResultChunk(output.getBytes(), output.getLength(), rowCount, checksum);
    output = new TextBuffer();
    output.setGrowthListener(growthListener);
    chunkCapacity = LATER_CHUNK_CAPACITY;
    rowCount = 0;
    checksum = 0;
    return chunk;
  }

  @Override
  public ResultChunk encodeBatch(Batch batch) {
    appendRows(batch, 0, Integer.MAX_VALUE);
    return takeChunk();
  }

  @Override
  public long getRetainedBytes() {
    return (long) output.getBytes().length + textFields.getBytes().length;
  }

  private int appendRows(Batch batch, int startRow, int maxByteCount) {
    loadColumns(batch);
    if (rowCount == 0) {
      output.reserveBytes(chunkCapacity);
    }
    int row = startRow;
    for (; row < batch.getRowCount() && output.getLength() < maxByteCount; row++) {
      if (isTextFormat) {
        int lengthOffset = beginDataRow();
        appendTextFields(row, output);
        BigEndian.fillLength(output, lengthOffset, Integer.BYTES);
      } else {
        textFields.clear();
        appendTextFields(row, textFields);
        if (format.protocol() == ResultFormat.Protocol.JSON) {
          appendJsonRow();
        } else {
          appendMixedDataRow(row);
        }
      }
      rowCount++;
    }
    return row;
  }

  @SuppressWarnings("NullAway") // A flat column has no codes.
  private void loadColumns(Batch batch) {
    for (int column = 0; column < types.length; column++) {
      ColumnVector vector = batch.getColumn(column);
      if (vector instanceof DictionaryVector encoded) {
        values[column] = encoded.getDictionary().getValues();
        codes[column] = encoded.getCodes();
      } else {
        values[column] = (FlatVector) vector;
        codes[column] = null;
      }
    }
  }

  private int getValueIndex(int column, int row) {
    return codes[column] == null ? row : codes[column][row];
  }

  /** Appends each value's length and text to {@code target}, and adds them to the checksum. */
  private void appendTextFields(int row, TextBuffer target) {
    int start = target.getLength();
    for (int column = 0; column < types.length; column++) {
      int index = getValueIndex(column, row);
      int lengthOffset = BigEndian.reserveLength(target);
      if (!values[column].isNull(index)) {
        formatters[column].appendValue(values[column], index, target);
        BigEndian.fillLength(target, lengthOffset, 0);
      }
    }
    checksum += ROW_HASHER.hashBytesToLong(target.getBytes(), start, target.getLength() - start);
  }

  private int beginDataRow() {
    output.appendByte('D');
    int lengthOffset = BigEndian.reserveLength(output);
    BigEndian.appendShort(output, types.length);
    return lengthOffset;
  }

  private void appendMixedDataRow(int row) {
    int rowLengthOffset = beginDataRow();
    byte[] fields = textFields.getBytes();
    int offset = 0;
    for (int column = 0; column < types.length; column++) {
      int fieldLength = Integer.BYTES + Math.max(0, BigEndian.readInt(fields, offset));
      if (format.binaryColumns().get(column)) {
        BinaryFormatter.appendField(
            types[column], values[column], getValueIndex(column, row), output);
      } else {
        output.appendBytes(fields, offset, fieldLength);
      }
      offset += fieldLength;
    }
    BigEndian.fillLength(output, rowLengthOffset, Integer.BYTES);
  }

  private void appendJsonRow() {
    if (rowCount > 0) {
      output.appendByte(',');
    }
    output.appendByte('[');
    byte[] fields = textFields.getBytes();
    int offset = 0;
    for (int column = 0; column < types.length; column++) {
      if (column > 0) {
        output.appendByte(',');
      }
      int length = BigEndian.readInt(fields, offset);
      offset += Integer.BYTES;
      JsonFormatter.appendValue(types[column].kind(), fields, offset, length, output);
      offset += Math.max(0, length);
    }
    output.appendByte(']');
  }
}
