package io.sluice.storage.iceberg;

import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * All of a table's metadata that decides its rows and columns.
 *
 * @param snapshotId -1 for a table without a snapshot
 * @param manifestListLocation changes under the same {@code snapshotId} if the table is relocated
 */
public record IcebergVersion(
    @Nullable String tableUuid,
    long snapshotId,
    @Nullable String manifestListLocation,
    IcebergSchema schema) {
  public static IcebergVersion describeMetadata(TableMetadata metadata) {
    Snapshot snapshot = metadata.currentSnapshot();
    return new IcebergVersion(
        metadata.uuid(),
        snapshot == null ? -1 : snapshot.snapshotId(),
        snapshot == null ? null : snapshot.manifestListLocation(),
        IcebergSchema.convertSchema(metadata));
  }
}
