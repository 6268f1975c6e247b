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
  /** Returns this footer without the statistics that can exclude rows. */
  public ParquetFooter withoutStatistics() {
    return new ParquetFooter(
        schema, rowGroups.stream().map(RowGroup::withoutStatistics).toList(), hash, writerHash);
  }

  public long estimateRetainedBytes() {
    return schema.estimateRetainedBytes() + estimateRowGroupBytes();
  }

  /** Returns the memory of all row groups. */
  public long estimateRowGroupBytes() {
    return rowGroups.stream().mapToLong(RowGroup::estimateRetainedBytes).sum();
  }
}
