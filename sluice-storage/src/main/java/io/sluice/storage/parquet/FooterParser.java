package io.sluice.storage.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.runtime.error.QueryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.input.UnsynchronizedByteArrayInputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Turns a serialized footer into its validated, compact form. */
final class FooterParser {
  /** Longer minimums are truncated and longer maximums are dropped, to bound catalog memory. */
  private static final int MAX_BOUND_BYTES = 128;

  private static final int TYPICAL_STRING_BYTES = 12;

  private FooterParser() {}

  /** Parses {@code footer}, which follows {@code dataEnd} bytes of the file. */
  static ParquetFooter parseFooter(byte[] footer, long dataEnd) throws IOException {
    // The limit also bounds the declared lengths of lists and strings, which Thrift allocates
    // first.
    FileMetaData metadata =
        Util.readFileMetaData(
            UnsynchronizedByteArrayInputStream.builder().setByteArray(footer).get(), footer.length);
    if (metadata.isSetEncryption_algorithm()) {
      throw QueryException.createUnsupported("encrypted Parquet");
    }
    ParquetField.Struct schema = SchemaParser.parseSchema(metadata);
    List<ParquetField.Primitive> leaves = schema.listLeaves();
    WriterConventions conventions = new WriterConventions(metadata);
    StatisticsPolicy policy = StatisticsPolicy.selectPolicy(metadata);
    List<ColumnShape> shapes = ColumnShape.classifyLeaves(schema);
    List<RowGroup> rowGroups = new ArrayList<>();
    for (var rowGroup : metadata.getRow_groups()) {
      if (rowGroup.getNum_rows() < 0 || rowGroup.getColumnsSize() != leaves.size()) {
        throw new MalformedParquetException(
            "row group has num_rows=%d and column_count=%d, expected %d columns"
                .formatted(rowGroup.getNum_rows(), rowGroup.getColumnsSize(), leaves.size()));
      }
      if (rowGroup.getNum_rows() == 0) {
        continue;
      }
      ColumnChunk[] chunks = new ColumnChunk[leaves.size()];
      for (int index = 0; index < chunks.length; index++) {
        boolean hasTypeOrder =
            metadata.isSetColumn_orders()
                && metadata.getColumn_orders().get(index).isSetTYPE_ORDER();
        ColumnMetaData column = rowGroup.getColumns().get(index).getMeta_data();
        chunks[index] =
            parseChunk(
                column,
                leaves.get(index),
                shapes.get(index),
                conventions,
                policy,
                hasTypeOrder,
                dataEnd);
      }
      rowGroups.add(new RowGroup(Math.toIntExact(rowGroup.getNum_rows()), chunks));
    }
    return new ParquetFooter(
        schema,
        List.copyOf(rowGroups),
        hashFooter(footer),
        VectorHasher.hashValue(Value.fromText(String.valueOf(metadata.getCreated_by()))));
  }

  static long hashFooter(byte[] footer) {
    return VectorHasher.computeFingerprint(footer, 0, footer.length);
  }

  private static ColumnChunk parseChunk(
      ColumnMetaData column,
      ParquetField.Primitive leaf,
      ColumnShape shape,
      WriterConventions conventions,
      StatisticsPolicy policy,
      boolean hasTypeOrder,
      long dataEnd) {
    PrimitiveType type = leaf.type();
    long offset = column.getData_page_offset();
    long dictionaryOffset = column.getDictionary_page_offset();
    if (dictionaryOffset > 0 && (dictionaryOffset < offset || offset == 0)) {
      offset = dictionaryOffset;
    }
    long length = column.getTotal_compressed_size();
    if (offset < 0 || length < 0 || length > dataEnd - offset) {
      throw new MalformedParquetException(
          "column chunk with offset=%d, length=%d ends after data_end=%d"
              .formatted(offset, length, dataEnd));
    }
    Statistics statistics =
        column.isSetStatistics() && leaf.unsupportedFeature() == null
            ? column.getStatistics()
            : new Statistics();
    Value min = Values.NULL;
    Value max = Values.NULL;
    if (policy.acceptsBounds(shape)) {
      if (statistics.isSetMin_value() && (hasTypeOrder || type.hasSignedOrder())) {
        min = parseBound(statistics.getMin_value(), type, false);
        max = parseBound(statistics.getMax_value(), type, true);
      } else if (type.hasSignedOrder()) {
        min = parseBound(statistics.getMin(), type, false);
        max = parseBound(statistics.getMax(), type, true);
      }
    }
    // Statistics that contradict each other come from a faulty writer, and would prune valid rows.
    if (policy.refusesChunkBounds(type, column, min)
        || (!min.isNull() && ValueOrder.compareValues(type.dataType(), min, max) > 0)) {
      min = Values.NULL;
      max = Values.NULL;
    }
    if (conventions.mayStoreNotATime(leaf)) {
      min = Values.NULL;
    }
    long nullCount =
        statistics.isSetNull_count() && policy.acceptsNullCount(shape.nesting())
            ? statistics.getNull_count()
            : -1;
    // Even a bound that is not used shows that the chunk has a value.
    boolean hasValue = statistics.isSetMin_value() || statistics.isSetMin();
    if (nullCount < 0 || nullCount > column.getNum_values() - (hasValue ? 1 : 0)) {
      nullCount = -1;
    }
    return new ColumnChunk(
        offset,
        length,
        column.getTotal_uncompressed_size(),
        column.getNum_values(),
        column.getCodec(),
        leaf.definitionLevel() == 0 ? 0 : nullCount,
        Math.clamp(
            statistics.isSetDistinct_count()
                ? statistics.getDistinct_count()
                : estimateDictionarySize(column.getData_page_offset() - offset, type),
            -1,
            Integer.MAX_VALUE),
        min,
        max);
  }

  /** Estimates the entries of a dictionary page of {@code pageBytes}; -1 if there is none. */
  private static long estimateDictionarySize(long pageBytes, PrimitiveType type) {
    int entryBytes = type.byteLength() > 0 ? type.byteLength() : TYPICAL_STRING_BYTES;
    return pageBytes <= 0 ? -1 : Math.max(1, pageBytes / entryBytes);
  }

  private static Value parseBound(byte @Nullable [] bytes, PrimitiveType type, boolean isMax) {
    if (bytes == null || (type.byteLength() > 0 && bytes.length != type.byteLength())) {
      return Values.NULL;
    }
    FlatVector physical = type.createPhysicalVector();
    switch (type.physicalType()) {
      case BOOLEAN -> physical.appendValue(Value.fromBoolean(bytes.length > 0 && bytes[0] != 0));
      case INT32 -> ((Int64Vector) physical).appendLong(LittleEndian.readInt(bytes, 0));
      case INT64 -> ((Int64Vector) physical).appendLong(LittleEndian.readLong(bytes, 0));
      case FLOAT, DOUBLE, INT96 -> {
        return Values.NULL;
      }
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
        if (isMax && bytes.length > MAX_BOUND_BYTES) {
          return Values.NULL;
        }
        ((BytesVector) physical).appendBytes(bytes, 0, Math.min(bytes.length, MAX_BOUND_BYTES));
      }
    }
    try {
      return type.convertValues(physical).getValue(0);
    } catch (QueryException _) {
      // Only a query that reads the value fails.
      return Values.NULL;
    }
  }
}
