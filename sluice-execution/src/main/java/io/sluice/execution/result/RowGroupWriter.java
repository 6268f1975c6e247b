package io.sluice.execution.result;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Writes chunks that each hold a Parquet row group of about 4 MB before compression. A footer
 * follows it, with offsets in the chunk and without names, which {@link ParquetResultFile} removes.
 */
final class RowGroupWriter implements ColumnarEncoder.SliceWriter {
  private static final int SLICES_PER_ROW_GROUP = (4 << 20) / ColumnarEncoder.SLICE_BYTES;
  private static final int SLICES_PER_PAGE = 8;

  private final List<DataType> types;
  private final Compressor compressor = SnappyCompressor.create();
  private List<ColumnChunkWriter> writers = List.of();
  private int sliceCount;

  RowGroupWriter(List<DataType> resultTypes) {
    this.types =
        resultTypes.stream()
            .map(type -> ExportType.mapType(type, ExportType.PARQUET_KINDS))
            .toList();
  }

  @Override
  public void appendSlice(List<ExportColumn> columns, long sliceBytes, GrowthListener listener) {
    long fixedBytes = sliceCount == 0 ? (long) ColumnChunkWriter.FIXED_BYTES * types.size() : 0;
    ExportColumn.reserveBytes(
        listener, 0, fixedBytes + ColumnChunkWriter.BYTES_PER_ALLOCATED_BYTE * sliceBytes);
    if (sliceCount++ == 0) {
      writers = types.stream().map(type -> new ColumnChunkWriter(type, compressor)).toList();
    }
    try {
      for (int column = 0; column < columns.size(); column++) {
        writers.get(column).appendRows(columns.get(column));
        if (sliceCount % SLICES_PER_PAGE == 0) {
          writers.get(column).flushPage();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The pages are collected in one array, which is copied. */
  @Override
  public long estimateTakeBytes() {
    return 2 * writers.stream().mapToLong(ColumnChunkWriter::getPageBytes).sum();
  }

  @Override
  public int getSlicesPerChunk() {
    return SLICES_PER_ROW_GROUP;
  }

  @Override
  public ResultChunk takeChunk(int rowCount) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    List<ColumnChunk> chunks = new ArrayList<>();
    try {
      for (ColumnChunkWriter writer : writers) {
        chunks.add(new ColumnChunk(0).setMeta_data(writer.writeChunk(output)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int dataBytes = output.size();
    long uncompressedBytes =
        chunks.stream().mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size()).sum();
    RowGroup group =
        new RowGroup(chunks, uncompressedBytes, rowCount).setTotal_compressed_size(dataBytes);
    ParquetResultFile.writeFooter(new FileMetaData(1, List.of(), rowCount, List.of(group)), output);
    writers = List.of();
    sliceCount = 0;
    byte[] data = output.toByteArray();
    return new ResultChunk(data, data.length, rowCount, ResultFile.hashBytes(data, dataBytes));
  }

  @Override
  public long getRetainedBytes() {
    return writers.stream().mapToLong(ColumnChunkWriter::estimateRetainedBytes).sum();
  }
}
