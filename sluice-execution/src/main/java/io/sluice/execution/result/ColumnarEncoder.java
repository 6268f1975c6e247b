package io.sluice.execution.result;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.FormatSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Encodes the formats that consist of columns. It cuts the rows into slices, each of which ends
 * with the row that brings it to {@link #SLICE_BYTES}, and passes those to the format's writer.
 */
final class ColumnarEncoder implements ChunkEncoder {
  /** With its metadata, an Arrow batch of this size is still an ordinary chunk. */
  static final int SLICE_BYTES = 48 << 10;

  /** The part of a format that turns slices into chunks. */
  interface SliceWriter {
    /** Tells {@code listener} of its memory first; the {@code columns} have {@code sliceBytes}. */
    void appendSlice(List<ExportColumn> columns, long sliceBytes, GrowthListener listener);

    /** Returns what {@link #takeChunk} may allocate beyond {@link #getRetainedBytes}. */
    long estimateTakeBytes();

    int getSlicesPerChunk();

    /** Returns the slices since the previous call, of which there is at least one. */
    ResultChunk takeChunk(int rowCount);

    long getRetainedBytes();
  }

  private final List<DataType> types;
  private final List<DataType> exportTypes;
  private final FormatSettings settings;
  private final SliceWriter writer;
  private final int[] stringColumns;
  private final int fixedRowBytes;
  private final FlatVector[] slice;
  private GrowthListener growthListener = (_, _) -> {};
  private int sliceRowCount;
  private long sliceBytes;
  private int sliceCount;
  private int chunkRowCount;

  ColumnarEncoder(
      List<DataType> types,
      FormatSettings settings,
      Set<TypeKind> nativeKinds,
      SliceWriter writer) {
    this.types = types;
    this.exportTypes = types.stream().map(type -> ExportType.mapType(type, nativeKinds)).toList();
    this.settings = settings;
    this.writer = writer;
    this.slice = types.stream().map(DataType::createVector).toArray(FlatVector[]::new);
    this.stringColumns =
        IntStream.range(0, types.size())
            .filter(column -> types.get(column).getLayout() == Layout.BYTES)
            .toArray();
    this.fixedRowBytes = 1 + types.stream().mapToInt(ColumnarEncoder::countFixedBytes).sum();
  }

  @Override
  public void setGrowthListener(GrowthListener listener) {
    growthListener = listener;
    for (int column : stringColumns) {
      ((BytesVector) slice[column]).setGrowthListener(listener);
    }
  }

  @Override
  public int appendRows(Batch batch, int startRow) {
    int endRow = copyRows(batch, startRow, SLICE_BYTES);
    if (sliceBytes >= SLICE_BYTES) {
      flushSlice();
    }
    return endRow;
  }

  @Override
  public int getChunkBytes() {
    return (int) Math.min(sliceBytes, Integer.MAX_VALUE);
  }

  @Override
  public boolean isChunkFull() {
    return sliceCount >= writer.getSlicesPerChunk();
  }

  @Override
  public ResultChunk takeChunk() {
    flushSlice();
    ExportColumn.reserveBytes(growthListener, 0, writer.estimateTakeBytes());
    ResultChunk chunk = chunkRowCount == 0 ? ResultChunk.EMPTY : writer.takeChunk(chunkRowCount);
    sliceCount = 0;
    chunkRowCount = 0;
    return chunk;
  }

  @Override
  public ResultChunk encodeBatch(Batch batch) {
    copyRows(batch, 0, Long.MAX_VALUE);
    return takeChunk();
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = writer.getRetainedBytes();
    for (FlatVector vector : slice) {
      byteCount += vector.getRetainedBytes();
    }
    return byteCount;
  }

  private static int countFixedBytes(DataType type) {
    return switch (type.getLayout()) {
      case BYTES -> Integer.BYTES + (type.kind() == TypeKind.ARRAY ? 0 : type.padding());
      case INT64 -> type.isDecimal() ? 2 * Long.BYTES : Long.BYTES;
      case INT128 -> 2 * Long.BYTES;
    };
  }

  private int copyRows(Batch batch, int startRow, long maxSliceBytes) {

    int endRow = startRow;
    for (; endRow < batch.getRowCount() && sliceBytes < maxSliceBytes; endRow++) {
      sliceBytes += fixedRowBytes;
      for (int column : stringColumns) {
        sliceBytes += measureString(types.get(column), batch.getColumn(column), endRow);
      }
    }
    ExportColumn.reserveBytes(
        growthListener, sliceBytes, (long) fixedRowBytes * (endRow - startRow));
    for (int column = 0; column < slice.length; column++) {
      slice[column].appendRange(batch.getColumn(column), startRow, endRow - startRow);
    }
    sliceRowCount += endRow - startRow;
    return endRow;
  }

  /** Includes the padding of an array's elements, which are stored without it. */
  private static long measureString(DataType type, ColumnVector vector, int row) {
    if (vector.isNull(row)) {
      return 0;
    } else if (vector instanceof DictionaryVector encoded) {
      return measureString(type, encoded.getDictionary().getValues(), encoded.getCodes()[row]);
    }
    BytesVector strings = (BytesVector) vector;
    long padding = type.kind() == TypeKind.ARRAY ? Math.max(0, type.getScalarType().padding()) : 0;
    return strings.getLength(row)
        + (padding == 0
            ? 0
            : padding * countScalars(type, strings.getData(), strings.getOffset(row)));
  }

  /** Returns the number of innermost elements of the array at {@code offset} that are not NULL. */
  private static long countScalars(DataType type, byte[] data, int offset) {
    if (type.kind() != TypeKind.ARRAY) {
      return 1;
    }
    long scalarCount = 0;
    int position = offset + Integer.BYTES;
    for (int remaining = LittleEndian.readInt(data, offset); remaining > 0; remaining--) {
      int length = LittleEndian.readInt(data, position);
      position += Integer.BYTES;
      if (length != ArrayCodec.NULL_LENGTH) {
        scalarCount += countScalars(type.getElementType(), data, position);
        position += length;
      }
    }
    return scalarCount;
  }

  private void flushSlice() {
    if (sliceRowCount == 0) {
      return;
    }
    List<ExportColumn> columns = new ArrayList<>(slice.length);
    for (int column = 0; column < slice.length; column++) {
      columns.add(
          ExportColumn.convertValues(
              types.get(column), exportTypes.get(column), slice[column], settings, growthListener));
    }
    long convertedBytes = columns.stream().mapToLong(ExportColumn::countBytes).sum();
    ExportColumn.reserveBytes(growthListener, convertedBytes, 0);
    writer.appendSlice(columns, convertedBytes, growthListener);
    for (FlatVector vector : slice) {
      vector.clear();
    }
    // A slice of long values counts for as many as it would fill.
    sliceCount += (int) Math.max(1, sliceBytes / SLICE_BYTES);
    chunkRowCount += sliceRowCount;
    sliceRowCount = 0;
    sliceBytes = 0;
  }
}
