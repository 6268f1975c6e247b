package io.sluice.ingest.parquet;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import io.sluice.columnar.FlatVector;
import io.sluice.ingest.file.FileStore;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.TableFormat;
import io.sluice.runtime.error.QueryException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;

/** Encodes rows as one Parquet file in memory, sorted by tenant and time. */
public final class DataFileWriter {
  private static final int ROW_GROUP_ROW_COUNT = 128 << 10;
  private static final int PAGE_BYTES = 256 << 10;

  /** The library drops a dictionary that has not paid off by the end of the first page. */
  private static final int PAGE_ROW_COUNT = 8192;

  /** Each column is written for this many rows in turn. Pages end only between such blocks. */
  private static final int BLOCK_ROW_COUNT = 256;

  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withPageSize(PAGE_BYTES)
          .withDictionaryPageSize(PAGE_BYTES)
          .withPageRowCountLimit(PAGE_ROW_COUNT)
          .withMinRowCountForPageSizeCheck(BLOCK_ROW_COUNT)
          .estimateRowCountForPageSizeCheck(false)
          .withStatisticsTruncateLength(FileMetrics.MAX_BOUND_LENGTH)
          .withSizeStatisticsEnabled(false)
          .build();

  /** A file that has yet to be stored. */
  public record EncodedFile(byte[] content, Metrics metrics) {
    /** Stores the file durably under a new name, for a commit on {@code base} or later. */
    public DataFile storeFile(FileStore store, TableMetadata base) {
      // A file of the first, empty specification is valid whatever partitioning was added later.
      PartitionSpec spec =
          base.specs().stream()
              .filter(candidate -> candidate.fields().isEmpty())
              .findFirst()
              .orElseThrow(() -> QueryException.createUnsupported("writing a partitioned table"));
      String location =
          TableFormat.createLocation(
              base, TableFormat.FileKind.DATA, UUID.randomUUID() + ".parquet");
      store.writeFile(location, content);
      return DataFiles.builder(spec)
          .withPath(location)
          .withFormat(FileFormat.PARQUET)
          .withFileSizeInBytes(content.length)
          .withMetrics(metrics)
          .build();
    }
  }

  private DataFileWriter() {}

  /**
   * Encodes {@code chunks}, which have at least one row.
   *
   * @param isCompacted whether the file will last, so that its size counts for more than the time
   */
  public static EncodedFile encodeFile(
      TableDefinition table, List<RowChunk> chunks, boolean isCompacted) {
    FlatVector[] columns = RowOrder.sortRows(table, chunks);
    int rowCount = columns[0].getRowCount();
    MessageType schema =
        new MessageType(
            "table", table.columns().stream().map(ParquetColumns::describeColumn).toList());
    MemoryFile output = new MemoryFile();
    PageCompressor compressor =
        isCompacted
            ? new PageCompressor(new ZstdJavaCompressor(), CompressionCodecName.ZSTD)
            : new PageCompressor(new SnappyJavaCompressor(), CompressionCodecName.SNAPPY);
    try (ParquetFileWriter writer =
        new ParquetFileWriter(
            output, schema, ParquetFileWriter.Mode.CREATE, 0, 0, null, PROPERTIES)) {
      writer.start();
      for (int start = 0; start < rowCount; start += ROW_GROUP_ROW_COUNT) {
        int end = Math.min(rowCount, start + ROW_GROUP_ROW_COUNT);
        writeRowGroup(table, schema, columns, start, end, compressor, writer);
      }
      writer.end(Map.of());
      return new EncodedFile(
          output.content.toByteArray(),
          FileMetrics.collectMetrics(table, writer.getFooter().getBlocks()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void writeRowGroup(
      TableDefinition table,
      MessageType schema,
      FlatVector[] columns,
      int startRow,
      int endRow,
      PageCompressor compressor,
      ParquetFileWriter writer)
      throws IOException {
    try (ColumnChunkPageWriteStore pages =
            new ColumnChunkPageWriteStore(
                compressor,
                schema,
                PROPERTIES.getAllocator(),
                PROPERTIES.getColumnIndexTruncateLength(),
                true);
        ColumnWriteStore store = PROPERTIES.newColumnWriteStore(schema, pages)) {
      ParquetColumns.RowWriter[] writers = new ParquetColumns.RowWriter[table.columns().size()];
      Arrays.setAll(
          writers,
          index -> {
            ColumnDescriptor leaf = schema.getColumns().get(index);
            return ParquetColumns.createWriter(
                table.columns().get(index), leaf.getPrimitiveType(), store.getColumnWriter(leaf));
          });
      for (int start = startRow; start < endRow; start += BLOCK_ROW_COUNT) {
        int end = Math.min(endRow, start + BLOCK_ROW_COUNT);
        for (int index = 0; index < writers.length; index++) {
          for (int row = start; row < end; row++) {
            writers[index].writeRow(columns[index], row);
          }
        }
        for (int row = start; row < end; row++) {
          store.endRecord();
        }
      }
      writer.startBlock(endRow - startRow);
      store.flush();
      pages.flushToFileWriter(writer);
      writer.endBlock();
    }
  }

  /** The library's own codecs need Hadoop and native libraries. */
  private record PageCompressor(Compressor compressor, CompressionCodecName codec)
      implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      ByteArrayOutputStream buffer = new ByteArrayOutputStream(Math.toIntExact(page.size()));
      page.writeAllTo(buffer);
      byte[] input = buffer.toByteArray();
      byte[] output = new byte[compressor.maxCompressedLength(input.length)];
      return BytesInput.from(
          output, 0, compressor.compress(input, 0, input.length, output, 0, output.length));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return codec;
    }

    @Override
    public void release() {}
  }

  private static final class MemoryFile extends PositionOutputStream implements OutputFile {
    final ByteArrayOutputStream content = new ByteArrayOutputStream();

    @Override
    public long getPos() {
      return content.size();
    }

    @Override
    public void write(int value) {
      content.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
