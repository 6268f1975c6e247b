package io.sluice.execution.result;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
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

  /** A slice is copied by its conversion, and by the writer. */
  private static final int BYTES_PER_SLICE_BYTE = 3;

  /** The part of a format that turns slices into chunks. */
  interface SliceWriter {
    void appendSlice(List<ExportColumn> columns, int rowCount);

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
      case BYTES -> Integer.BYTES + type.getScalarType().padding();
      case INT64 -> type.isDecimal() ? 2 * Long.BYTES : Long.BYTES;
      case INT128 -> 2 * Long.BYTES;
    };
  }

  private int copyRows(Batch batch, int startRow, long maxSliceBytes) {
    long previousBytes = sliceBytes;
    int endRow = startRow;
    for (; endRow < batch.getRowCount() && sliceBytes < maxSliceBytes; endRow++) {
      sliceBytes += fixedRowBytes;
      for (int column : stringColumns) {
        sliceBytes += measureString(batch.getColumn(column), endRow);
      }
    }
    growthListener.prepareGrowth(
        getChunkBytes(),
        (int) Math.min(BYTES_PER_SLICE_BYTE * (sliceBytes - previousBytes), Integer.MAX_VALUE));
    for (int column = 0; column < slice.length; column++) {
      slice[column].appendRange(batch.getColumn(column), startRow, endRow - startRow);
    }
    sliceRowCount += endRow - startRow;
    return endRow;
  }

  private static int measureString(ColumnVector vector, int row) {
    if (vector.isNull(row)) {
      return 0;
    }
    return vector instanceof DictionaryVector encoded
        ? ((BytesVector) encoded.getDictionary().getValues()).getLength(encoded.getCodes()[row])
        : ((BytesVector) vector).getLength(row);
  }

  private void flushSlice() {
    if (sliceRowCount == 0) {
      return;
    }
    List<ExportColumn> columns = new ArrayList<>(slice.length);
    for (int column = 0; column < slice.length; column++) {
      columns.add(
          ExportColumn.convertValues(
              types.get(column), exportTypes.get(column), slice[column], settings));
    }
    writer.appendSlice(columns, sliceRowCount);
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
