package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.catalog.TenantSizes;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a store's partitions before its rows are indexed. Tenants' sizes come from footers, and
 * from a sample of the files that mix the tenants. Any map gives right answers.
 */
public final class PartitionPlanner {
  /** No key range is planned smaller: each has its own dictionaries, which costs hashing. */
  public static final long DEFAULT_MIN_RANGE_ROW_COUNT = 16 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionPlanner.class);
  private static final int PARTITIONS_PER_WORKER = 8;

  /** A tenant has more ranges than there are workers only to stay below this. */
  private static final long MAX_RANGE_ROW_COUNT = 1L << 31;

  private static final int MAX_SAMPLED_FILE_COUNT = 16;

  private PartitionPlanner() {}

  /** Plans the map for {@code workerCount} workers. Blocks. */
  public static PartitionMap planPartitions(
      CatalogSnapshot catalog,
      FooterCache footers,
      int workerCount,
      long minRangeRowCount,
      MemoryBudget budget) {
    TenantSizes sizes = TenantSizes.estimateSizes(catalog);
    double targetRowCount =
        Math.clamp(
            sizes.rowCount() / ((long) PARTITIONS_PER_WORKER * workerCount),
            Math.min(minRangeRowCount, MAX_RANGE_ROW_COUNT),
            MAX_RANGE_ROW_COUNT);
    double totalBytes =
        Arrays.stream(sizes.otherBytesByBucket()).sum()
            + sizes.bytesByTenant().values().stream().mapToDouble(Double::doubleValue).sum();
    Map<Value, Double> rowCounts = new HashMap<>();
    sizes
        .bytesByTenant()
        .forEach((tenant, bytes) ->
            rowCounts.put(tenant, bytes / totalBytes * (double) sizes.rowCount()));
    Map<Long, Integer> tableCounts = new HashMap<>();
    for (TableSnapshot table : catalog.listTables()) {
      if (table.getRowCount() == 0 || table.getFailure() != null) {
        continue;
      }
      if (table.getDefinition().getLayout().tenantColumnIndex() < 0) {
        long segmentCount = table.getRowCount() / CompactionPolicy.FULL_SEGMENT_ROW_COUNT;
        tableCounts.put(
            IndexPlanner.describeTable(catalog, table).computeTableId(),
            Math.clamp(segmentCount, 1, PARTITIONS_PER_WORKER * workerCount));
      } else if (catalog.getShardKeyIndex(table.getName()) >= 0
          && (double) table.getRowCount() > targetRowCount / 2) {
        sampleMixedFiles(table, footers, rowCounts, budget);
      }
    }
    Map<Value, Integer> rangeCounts = new HashMap<>();
    rowCounts.forEach((tenant, rowCount) -> {
      if (!tenant.isNull() && rowCount > targetRowCount / 2) {
        double count =
            rowCount <= 2.0 * (double) minRangeRowCount
                ? 1
                : Math.max(
                    Math.min(rowCount / targetRowCount, workerCount),
                    rowCount / (double) MAX_RANGE_ROW_COUNT);
        rangeCounts.put(tenant, roundUpToPowerOfTwo(count));
      }
    });
    return new PartitionMap(rangeCounts, tableCounts);
  }

  private static int roundUpToPowerOfTwo(double count) {
    int rounded = Math.clamp((long) Math.ceil(count), 1, PartitionMap.MAX_RANGE_COUNT);
    return Integer.highestOneBit(2 * rounded - 1);
  }

  /** Adds to {@code rowCounts} an estimate of each tenant's rows in files that mix the tenants. */
  private static void sampleMixedFiles(
      TableSnapshot table, FooterCache footers, Map<Value, Double> rowCounts, MemoryBudget budget) {
    List<FilePart> parts =
        table.listManifests().stream()
            .filter(manifest -> !manifest.isClustered())
            .map(Manifest::parts)
            .flatMap(List::stream)
            .toList();
    long rowCount = parts.stream().mapToLong(FilePart::rowCount).sum();
    long stride = Math.ceilDiv(rowCount, MAX_SAMPLED_FILE_COUNT);
    long nextRow = stride / 2;
    for (FilePart part : parts) {
      for (; nextRow < part.rowCount(); nextRow += stride) {
        try {
          SourceData data = table.getDefinition().openParts(List.of(part), footers);
          sampleRowGroup(data, (int) nextRow, (double) stride, rowCounts, budget);
        } catch (QueryException failure) {
          LOGGER.debug("table \"{}\" is sampled without a file", table.getName(), failure);
        }
      }
      nextRow -= part.rowCount();
    }
  }

  /** Attributes {@code weight} rows to the first tenants in the row group of {@code row}. */
  private static void sampleRowGroup(
      SourceData data, int row, double weight, Map<Value, Double> rowCounts, MemoryBudget budget) {
    int rowGroup = data.getIndex().findRowGroup(row);
    int sampleCount = Math.min(ColumnCursor.MAX_ROW_COUNT, data.getIndex().getRowCount(rowGroup));
    try (ScopedBudget buffers = new ScopedBudget(budget);
        SourceReader reader = data.createReader(buffers)) {
      ColumnCursor cursor =
          reader.openColumn(rowGroup, data.getIndex().getLayout().tenantColumnIndex());
      for (int remaining = sampleCount; remaining > 0; ) {
        ColumnVector tenants = cursor.readRows(remaining);
        for (int position = 0; position < tenants.getRowCount(); position++) {
          rowCounts.merge(tenants.getValue(position), weight / sampleCount, Double::sum);
        }
        remaining -= tenants.getRowCount();
      }
    }
  }
}
