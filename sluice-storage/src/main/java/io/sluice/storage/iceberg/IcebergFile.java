package io.sluice.storage.iceberg;

import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.store.StoredObject;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A data file of an Iceberg snapshot.
 *
 * @param ranges the bounds of the tenant, partition and equality delete columns, by column index
 * @param unsupportedFeature why the file's live rows cannot be determined
 */
public record IcebergFile(
    StoredObject object,
    FileOverlay overlay,
    Map<Integer, FileDefect.ValueRange> ranges,
    @Nullable String unsupportedFeature) {
  IcebergFile withoutRanges() {
    return new IcebergFile(object, overlay, Map.of(), unsupportedFeature);
  }

  /**
   * A table that is created again, or a file that is added again, may reuse a location.
   *
   * @param addingSnapshotId used only for a file of format version 1, which has no sequence number
   */
  static StoredObject describeObject(
      ContentFile<?> file,
      TableMetadata metadata,
      @Nullable String credentialScope,
      long addingSnapshotId) {
    long sequenceNumber = Objects.requireNonNullElse(file.fileSequenceNumber(), 0L);
    long generation =
        VectorHasher.hashWords(
            Objects.hashCode(metadata.uuid()),
            sequenceNumber == 0 ? addingSnapshotId : sequenceNumber);
    return StoredObject.createImmutable(file.location(), file.fileSizeInBytes(), generation)
        .withCredentialScope(credentialScope);
  }

  static @Nullable String findUnsupportedFeature(ContentFile<?> file) {
    boolean isSupported =
        file.format() == FileFormat.PARQUET
            || (file.format() == FileFormat.PUFFIN
                && file.content() == FileContent.POSITION_DELETES);
    return isSupported && file.keyMetadata() == null
        ? null
        : "Iceberg file \"%s\" with format=%s, encrypted=%b"
            .formatted(file.location(), file.format(), file.keyMetadata() != null);
  }
}
