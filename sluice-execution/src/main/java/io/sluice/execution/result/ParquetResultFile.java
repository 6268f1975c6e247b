package io.sluice.execution.result;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnMetaData;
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

  /** The objects of a column chunk's metadata, and its copies while the footer is built. */
  private static final int BYTES_PER_COLUMN_CHUNK = 640;

  private final List<SchemaElement> schema = new ArrayList<>();
  private final List<List<String>> paths = new ArrayList<>();
  private final List<RowGroup> groups = new ArrayList<>();
  private long fileBytes = MAGIC.length;

  ParquetResultFile(List<Column> columns) {
    if (columns.isEmpty()) {
      throw QueryException.createUnsupported("a Parquet result without columns");
    }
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
  }

  static Inventory readInventory(MemorySegment file) throws IOException {
    FileMetaData footer = readFooter(file);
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
    int start = output.size();
    try {
      Util.writeFileMetaData(footer, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.writeBytes(
        ByteBuffer.allocate(SUFFIX_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(output.size() - start)
            .put(MAGIC)
            .array());
  }

  @Override
  public byte[] getHeader() {
    return MAGIC;
  }

  @Override
  public int addChunk(byte[] data, int length) {
    RowGroup group;
    try {
      group = readFooter(MemorySegment.ofArray(data).asSlice(0, length)).getRow_groups().getFirst();
    } catch (IOException e) {
      throw new QueryException(
          SqlState.DATA_CORRUPTED, "a row group of the result has no valid footer", e);
    }
    for (int column = 0; column < paths.size(); column++) {
      ColumnMetaData chunk = group.getColumns().get(column).getMeta_data();
      chunk
          .setPath_in_schema(paths.get(column))
          .setData_page_offset(fileBytes + chunk.getData_page_offset());
      if (chunk.isSetDictionary_page_offset()) {
        chunk.setDictionary_page_offset(fileBytes + chunk.getDictionary_page_offset());
      }
    }
    groups.add(group.setFile_offset(fileBytes));
    fileBytes += group.getTotal_compressed_size();
    return (int) group.getTotal_compressed_size();
  }

  @Override
  public byte[] createTrailer(Map<String, String> endMarker) {
    ByteArrayOutputStream trailer = new ByteArrayOutputStream();
    writeFooter(
        new FileMetaData(1, schema, groups.stream().mapToLong(RowGroup::getNum_rows).sum(), groups)
            .setCreated_by("sluice")
            .setKey_value_metadata(
                endMarker.entrySet().stream()
                    .map(entry -> new KeyValue(entry.getKey()).setValue(entry.getValue()))
                    .toList()),
        trailer);
    return trailer.toByteArray();
  }

  @Override
  public long estimateRetainedBytes() {
    return (long) BYTES_PER_COLUMN_CHUNK * paths.size() * groups.size();
  }

  private static FileMetaData readFooter(MemorySegment file) throws IOException {
    long suffixOffset = file.byteSize() - SUFFIX_BYTES;
    if (file.asSlice(suffixOffset + Integer.BYTES).mismatch(MemorySegment.ofArray(MAGIC)) >= 0) {
      throw new IOException("the Parquet file has no footer");
    }
    int length =
        file.get(ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN), suffixOffset);
    return Util.readFileMetaData(
        new ByteArrayInputStream(
            file.asSlice(suffixOffset - length, length).toArray(ValueLayout.JAVA_BYTE)));
  }
}
