package io.sluice.ingest.parquet;

import io.sluice.columnar.TypeKind;
import io.sluice.ingest.table.TableColumn;
import io.sluice.ingest.table.TableDefinition;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Metrics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;

/** Derives the metrics of a manifest's entry from the footer that was written. */
final class FileMetrics {
  /** Longer strings give a column no bounds. */
  static final int MAX_BOUND_LENGTH = 64;

  private FileMetrics() {}

  static Metrics collectMetrics(TableDefinition table, List<BlockMetaData> rowGroups) {
    long rowCount = rowGroups.stream().mapToLong(BlockMetaData::getRowCount).sum();
    Map<Integer, Long> valueCounts = new HashMap<>();
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (int index = 0; index < table.columns().size(); index++) {
      TableColumn column = table.columns().get(index);
      if (column.type().kind() == TypeKind.ARRAY) {
        continue;
      }
      Statistics<?> statistics =
          rowGroups.getFirst().getColumns().get(index).getStatistics().copy();
      for (BlockMetaData rowGroup : rowGroups.subList(1, rowGroups.size())) {
        statistics.mergeStatistics(rowGroup.getColumns().get(index).getStatistics());
      }
      int fieldId = column.field().fieldId();
      valueCounts.put(fieldId, rowCount);
      nullCounts.put(fieldId, statistics.getNumNulls());
      if (hasPlainBounds(column.type().kind())
          && statistics.hasNonNullValue()
          && Math.max(statistics.getMinBytes().length, statistics.getMaxBytes().length)
              <= MAX_BOUND_LENGTH) {
        lowerBounds.put(fieldId, ByteBuffer.wrap(statistics.getMinBytes()));
        upperBounds.put(fieldId, ByteBuffer.wrap(statistics.getMaxBytes()));
      }
    }
    return new Metrics(rowCount, null, valueCounts, nullCounts, null, lowerBounds, upperBounds);
  }

  /** Returns whether Parquet and Iceberg order and serialize the bounds of {@code kind} alike. */
  private static boolean hasPlainBounds(TypeKind kind) {
    return switch (kind) {
      case INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, TEXT -> true;
      default -> false;
    };
  }
}
