package io.sluice.execution.result;

import io.airlift.compress.v3.Compressor;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.runtime.memory.AllocationMeter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/** Writes the pages of one column of one row group, with a dictionary for as long as that pays. */
final class ColumnChunkWriter {
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder().withDictionaryPageSize(64 << 10).withPageSize(64 << 10).build();

  /**
   * A dictionary's hash table and objects take several times the size that its writer reports. So
   * do the copies of a page that is being compressed.
   */
  static final int BYTES_PER_ALLOCATED_BYTE = 4;

  /**
   * What a writer allocates for its first value and does not report: a slab of 4,096 dictionary
   * codes, a hash table and the encoders of the levels.
   */
  static final int FIXED_BYTES = 20 << 10;

  private final TypeKind kind;
  private final Type physicalType;
  private final ValuesWriter repetitionLevels;
  private final ValuesWriter definitionLevels;
  private final ValuesWriter values;
  private final Compressor compressor;
  private final ByteArrayOutputStream dataPages = new ByteArrayOutputStream();
  private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
  private final ByteBuffer fixedValue = ByteBuffer.allocate(ParquetSchema.FIXED_BYTES);
  private int pageValueCount;
  private long valueCount;
  private long uncompressedBytes;

  ColumnChunkWriter(DataType type, Compressor compressor) {
    List<SchemaElement> path = ParquetSchema.describeColumn("", type);
    this.kind = type.getScalarType().kind();
    this.physicalType = path.getLast().getType();
    this.compressor = compressor;
    PrimitiveTypeName typeName =
        physicalType == Type.BYTE_ARRAY
            ? PrimitiveTypeName.BINARY
            : PrimitiveTypeName.valueOf(physicalType.name());
    ColumnDescriptor descriptor =
        new ColumnDescriptor(
            new String[] {""},
            Types.optional(typeName).length(path.getLast().getType_length()).named(""),
            path.size() / 2,
            path.size());
    this.repetitionLevels = PROPERTIES.newRepetitionLevelWriter(descriptor);
    this.definitionLevels = PROPERTIES.newDefinitionLevelWriter(descriptor);
    this.values = PROPERTIES.newValuesWriter(descriptor);
  }

  void appendRows(ExportColumn column) {
    AllocationMeter.checkStep();
    for (int row = 0; row < column.values().getRowCount(); row++) {
      appendRow(column, row, 0, 0);
    }
  }

  /** Ends the current page, if it has values. */
  void flushPage() throws IOException {
    if (pageValueCount == 0) {
      return;
    }
    // The writer chooses its encoding when it is asked for the bytes.
    BytesInput content =
        BytesInput.concat(
            repetitionLevels.getBytes(), definitionLevels.getBytes(), values.getBytes());
    Encoding encoding = Encoding.valueOf(values.getEncoding().name());
    encodings.add(encoding);
    writePage(
        new PageHeader()
            .setType(PageType.DATA_PAGE)
            .setData_page_header(
                new DataPageHeader(pageValueCount, encoding, Encoding.RLE, Encoding.RLE)),
        content,
        dataPages);
    repetitionLevels.reset();
    definitionLevels.reset();
    values.reset();
    valueCount += pageValueCount;
    pageValueCount = 0;
  }

  /**
   * Appends the column chunk to {@code output}. The metadata has its offsets there, and no path.
   */
  ColumnMetaData writeChunk(ByteArrayOutputStream output) throws IOException {
    flushPage();
    int start = output.size();
    DictionaryPage dictionary = values.toDictPageAndClose();
    if (dictionary != null) {
      writePage(
          new PageHeader()
              .setType(PageType.DICTIONARY_PAGE)
              .setDictionary_page_header(
                  new DictionaryPageHeader(
                      dictionary.getDictionarySize(),
                      Encoding.valueOf(dictionary.getEncoding().name()))),
          dictionary.getBytes(),
          output);
    }
    int dataStart = output.size();
    dataPages.writeTo(output);
    ColumnMetaData metadata =
        new ColumnMetaData(
            physicalType,
            List.copyOf(encodings),
            List.of(),
            CompressionCodec.SNAPPY,
            valueCount,
            uncompressedBytes,
            (long) output.size() - start,
            dataStart);
    return dictionary == null ? metadata : metadata.setDictionary_page_offset(start);
  }

  /** Returns the bytes of the pages that have ended. */
  long getPageBytes() {
    return dataPages.size();
  }

  long estimateRetainedBytes() {
    return FIXED_BYTES
        + 2L * dataPages.size()
        + BYTES_PER_ALLOCATED_BYTE * values.getAllocatedSize()
        + repetitionLevels.getAllocatedSize()
        + definitionLevels.getAllocatedSize();
  }

  /** Appends a value inside {@code depth} lists. Each list takes two definition levels. */
  private void appendRow(ExportColumn column, int row, int repetitionLevel, int depth) {
    if (column.values().isNull(row)) {
      appendLevels(repetitionLevel, 2 * depth);
    } else if (column.elements() instanceof ExportColumn elements) {
      int start = column.elementOffsets()[row];
      int end = column.elementOffsets()[row + 1];
      if (start == end) {
        appendLevels(repetitionLevel, 2 * depth + 1);
      }
      for (int element = start; element < end; element++) {
        appendRow(elements, element, element == start ? repetitionLevel : depth + 1, depth + 1);
      }
    } else {
      appendLevels(repetitionLevel, 2 * depth + 1);
      appendValue(column.values(), row);
    }
  }

  private void appendLevels(int repetitionLevel, int definitionLevel) {
    repetitionLevels.writeInteger(repetitionLevel);
    definitionLevels.writeInteger(definitionLevel);
    pageValueCount++;
  }

  private void appendValue(FlatVector vector, int row) {
    switch (vector) {
      case Int64Vector longs -> {
        switch (kind) {
          case BOOLEAN -> values.writeBoolean(longs.getLong(row) != 0);
          case SMALLINT, INTEGER, DATE -> values.writeInteger((int) longs.getLong(row));
          case REAL -> values.writeFloat((float) longs.getDouble(row));
          case DOUBLE -> values.writeDouble(longs.getDouble(row));
          default -> values.writeLong(longs.getLong(row));
        }
      }
      case Int128Vector words -> {
        fixedValue.clear().putLong(words.getHighWords()[row]).putLong(words.getLowWords()[row]);
        values.writeBytes(Binary.fromReusedByteArray(fixedValue.array()));
      }
      case BytesVector strings ->
          values.writeBytes(
              Binary.fromReusedByteArray(
                  strings.getData(), strings.getOffset(row), strings.getLength(row)));
    }
  }

  private void writePage(PageHeader header, BytesInput content, ByteArrayOutputStream output)
      throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream(Math.toIntExact(content.size()));
    content.writeAllTo(plain);
    byte[] compressed = new byte[compressor.maxCompressedLength(plain.size())];
    int length =
        compressor.compress(plain.toByteArray(), 0, plain.size(), compressed, 0, compressed.length);
    int start = output.size();
    Util.writePageHeader(
        header.setUncompressed_page_size(plain.size()).setCompressed_page_size(length), output);
    uncompressedBytes += (long) output.size() - start + plain.size();
    output.write(compressed, 0, length);
  }
}
