package io.sluice.storage.catalog;

import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.RowGroupRange;
import io.sluice.storage.store.StoredObject;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;

/**
 * What the catalog keeps of one readable file.
 *
 * @param ranges what a table format states of the file's values, by column index
 * @param overriddenKeys see {@link HivePartitions#findOverriddenKeys}
 * @param rowGroupWeights each row group's share of a manifest; see {@link ManifestPacker}
 */
record CatalogFile(
    StoredObject object,
    long footerHash,
    FileOverlay overlay,
    Map<Integer, FileDefect.ValueRange> ranges,
    Set<String> overriddenKeys,
    long rowCount,
    long schemaBytes,
    long bytesPerRowGroup,
    int[] rowGroupRowCounts,
    int[] rowGroupWeights) {

  /** A row counts as several if its largest column takes a multiple of this many bytes. */
  private static final int BYTES_PER_WEIGHT = 32;

  static CatalogFile summarizeFooter(
      StoredObject object, ParquetFooter footer, Set<String> overriddenKeys) {
    return new CatalogFile(
        object,
        footer.hash(),
        FileOverlay.NONE,
        Map.of(),
        overriddenKeys,
        footer.rowGroups().stream().mapToLong(RowGroup::rowCount).sum(),
        footer.schema().estimateRetainedBytes(),
        footer.estimateRowGroupBytes() / Math.max(1, footer.rowGroups().size()),
        footer.rowGroups().stream().mapToInt(RowGroup::rowCount).toArray(),
        footer.rowGroups().stream().mapToInt(CatalogFile::getWeight).toArray());
  }

  CatalogFile withOverlay(FileOverlay newOverlay, Map<Integer, FileDefect.ValueRange> newRanges) {
    return new CatalogFile(
        object,
        footerHash,
        newOverlay,
        newRanges,
        overriddenKeys,
        rowCount,
        schemaBytes,
        bytesPerRowGroup,
        rowGroupRowCounts,
        rowGroupWeights);
  }

  int countRows(int firstRowGroup, int endRowGroup) {
    return Arrays.stream(rowGroupRowCounts, firstRowGroup, endRowGroup).reduce(0, Math::addExact);
  }

  long getWeight() {
    long weight = 0;
    for (int rowGroupWeight : rowGroupWeights) {
      weight += rowGroupWeight;
    }
    return weight;
  }

  RowGroupRange selectRowGroups(int firstRowGroup, int endRowGroup) {
    return new RowGroupRange(
        object,
        footerHash,
        firstRowGroup,
        endRowGroup,
        schemaBytes,
        bytesPerRowGroup * (endRowGroup - firstRowGroup),
        overlay);
  }

  private static int getWeight(RowGroup rowGroup) {
    long weight = rowGroup.rowCount();
    for (ColumnChunk chunk : rowGroup.chunks()) {
      weight = Math.max(weight, chunk.uncompressedBytes() / BYTES_PER_WEIGHT);
    }
    return (int) Math.min(weight, Integer.MAX_VALUE);
  }
}
