package io.sluice.execution.result;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** A Parquet file of the chunks of {@link RowGroupWriter}. The end marker is in its footer. */
final class ParquetResultFile implements ResultFile {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /** The footer's length, and the magic number. */
  private static final int SUFFIX_BYTES = 8;

  private final ParquetFooterBuilder footerBuilder;
  private long fileBytes = MAGIC.length;

  ParquetResultFile(List<Column> columns) {
    if (columns.isEmpty()) {
      throw QueryException.createUnsupported("a Parquet result without columns");
    }
    List<SchemaElement> schema = new ArrayList<>();
    List<List<String>> paths = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(columns.size()));
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "a Parquet result cannot have the duplicate column_name=\"%s\"; rename a column with AS"
                .formatted(column.name()));
      }
      List<SchemaElement> elements =
          ParquetSchema.describeColumn(
              column.name(), ExportType.mapType(column.type(), ExportType.PARQUET_KINDS));
      schema.addAll(elements);
      paths.add(elements.stream().map(SchemaElement::getName).toList());
    }
    footerBuilder = new ParquetFooterBuilder(schema, paths);
  }

  static Inventory readInventory(MemorySegment file) throws IOException {
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(extractFooter(file)));
    long rowCount = 0;
    long checksum = 0;
    for (RowGroup group : footer.getRow_groups()) {
      byte[] bytes =
          file.asSlice(group.getFile_offset(), group.getTotal_compressed_size())
              .toArray(ValueLayout.JAVA_BYTE);
      rowCount += group.getNum_rows();
      checksum += ResultFile.hashBytes(bytes, bytes.length);
    }
    return new Inventory(
        footer.getKey_value_metadata().stream()
            .collect(Collectors.toMap(KeyValue::getKey, KeyValue::getValue)),
        rowCount,
        checksum);
  }

  static void writeFooter(FileMetaData footer, ByteArrayOutputStream output) {
    byte[] bytes = ParquetFooterBuilder.serializeMetadata(footer);
    output.writeBytes(bytes);
    writeSuffix(bytes.length, output);
  }

  static void writeSuffix(long footerBytes, ByteArrayOutputStream output) {
    if (footerBytes > Integer.MAX_VALUE) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a Parquet footer of byte_count=%d exceeds the format's limit of %d"
              .formatted(footerBytes, Integer.MAX_VALUE));
    }
    output.writeBytes(
        ByteBuffer.allocate(SUFFIX_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt((int) footerBytes)
            .put(MAGIC)
            .array());
  }

  @Override
  public byte[] getHeader() {
    return MAGIC;
  }

  @Override
  public int addChunk(byte[] data, int length) {
    try {
      byte[] footer = extractFooter(MemorySegment.ofArray(data).asSlice(0, length));
      RowGroup group =
          Util.readFileMetaData(new ByteArrayInputStream(footer)).getRow_groups().getFirst();
      footerBuilder.addRowGroup(fileBytes, group.getNum_rows(), footer);
      fileBytes += group.getTotal_compressed_size();
      return (int) group.getTotal_compressed_size();
    } catch (IOException e) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED, "a row group of the result has no valid footer", e);
    }
  }

  @Override
  public Iterator<byte[]> createTrailer(Map<String, String> endMarker) {
    return footerBuilder.createPieces(
        endMarker.entrySet().stream()
            .map(entry -> new KeyValue(entry.getKey()).setValue(entry.getValue()))
            .toList());
  }

  @Override
  public long estimateRetainedBytes() {
    return footerBuilder.getRetainedBytes();
  }

  private static byte[] extractFooter(MemorySegment file) throws IOException {
    long suffixOffset = file.byteSize() - SUFFIX_BYTES;
    if (file.asSlice(suffixOffset + Integer.BYTES).mismatch(MemorySegment.ofArray(MAGIC)) >= 0) {
      throw new IOException("the Parquet file has no footer");
    }
    int length =
        file.get(ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN), suffixOffset);
    return file.asSlice(suffixOffset - length, length).toArray(ValueLayout.JAVA_BYTE);
  }
}
