package io.sluice.storage.cache;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Columns that one scan reads from the disk tier past the cache, which would not admit them. They
 * hold only the rows in the scan's range, and are accounted for until {@code releaseAction} runs.
 */
public record TransientColumns(Map<CachedColumn, EncodedColumn> columns, Runnable releaseAction) {
  /** Returns whether {@code column} of a stored segment is better read as a transient one. */
  public static boolean isTransient(
      FileGroup group, BucketDirectory.Entry entry, CachedColumn column) {
    return !column.isTenantColumn()
        && !column.isTimeColumn()
        && !group.hasColumn(entry.key(), column)
        && !group
            .getResources()
            .queue()
            .admitsValue(
                group.estimateFrequency(entry.key())
                    * column.estimateWeight(
                        entry.rowCount() * Math.max(1, column.getBytesPerRow())));
  }

  /**
   * Reads {@code rows} of {@code columns} of the pinned {@code segment}. Returns null if a record
   * has been lost or the memory does not suffice. Blocks.
   */
  public static @Nullable TransientColumns readColumns(
      Segment segment, List<CachedColumn> columns, Interval rows) {
    FileGroup group = segment.getGroup();
    DiskTier diskTier = requireNonNull(group.findDiskTier());
    Lease lease = new Lease();
    try {
      return GroupWriter.writeGroup(
          group,
          LoadCause.DEMAND,
          (_, budget) -> {
            Map<CachedColumn, EncodedColumn> encodedColumns = new HashMap<>();
            for (CachedColumn column : columns) {
              EncodedColumn encoded =
                  new ColumnRecord(diskTier, segment, column)
                      .readColumn(rows, lease::attachDictionary, budget);
              if (encoded == null) {
                return null;
              }
              budget.reserveForItem(encoded.getRetainedBytes(), lease);
              encodedColumns.put(column, encoded);
            }
            lease.addPin();
            return new TransientColumns(encodedColumns, lease::releasePin);
          });
    } finally {
      group.getResources().queue().addCandidate(lease);
      lease.releasePin();
    }
  }
}
