package io.sluice.storage.parquet;

import java.util.List;

/**
 * The metadata of a file.
 *
 * @param hash of the serialized footer, which identifies the content across copies of the file
 * @param writerHash of the name and version of the file's writer
 */
public record ParquetFooter(
    ParquetField.Struct schema, List<RowGroup> rowGroups, long hash, long writerHash) {
  private static final int BYTES_PER_CHUNK = 128;
  private static final int BYTES_PER_COLUMN = 160;

  /** Returns the number of leaf columns, or 1 for a file without rows. */
  public int getLeafCount() {
    return rowGroups.isEmpty() ? 1 : rowGroups.getFirst().chunks().length;
  }

  /** Returns this footer without the statistics that can exclude rows. */
  public ParquetFooter withoutStatistics() {
    return new ParquetFooter(
        schema, rowGroups.stream().map(RowGroup::withoutStatistics).toList(), hash, writerHash);
  }

  public long estimateRetainedBytes() {
    return getLeafCount() * (BYTES_PER_COLUMN + (long) BYTES_PER_CHUNK * rowGroups.size());
  }
}
