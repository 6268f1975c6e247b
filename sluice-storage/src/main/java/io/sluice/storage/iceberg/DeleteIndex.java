package io.sluice.storage.iceberg;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.storage.source.FileDefect;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delete files that apply to a data file, by the specification's rules for scan planning.
 */
final class DeleteIndex {
  private final Map<String, List<Delete>> deletesByDataFile = new HashMap<>();
  private final Map<PartitionTuple, List<Delete>> deletesByPartition = new HashMap<>();
  private final List<Delete> globalDeletes = new ArrayList<>();
  private final Set<Integer> equalityColumns = new HashSet<>();

  /**
   * A delete file.
   *
   * @param maxSequenceNumber the highest data sequence number to which it applies
   * @param dataLocation the only data file to which it applies, if there is one
   * @param partition null if it applies to all
   * @param ranges the bounds of its equality columns, by column index
   * @param hasLocationBounds whether only the bounds of its locations give {@code dataLocation}
   */
  record Delete(
      FileOverlay.DeleteFile file,
      long maxSequenceNumber,
      @Nullable String dataLocation,
      @Nullable PartitionTuple partition,
      Map<Integer, FileDefect.ValueRange> ranges,
      boolean hasLocationBounds,
      @Nullable String unsupportedFeature) {
    Delete withoutBounds() {
      return new Delete(
          file,
          maxSequenceNumber,
          hasLocationBounds ? null : dataLocation,
          partition,
          Map.of(),
          false,
          unsupportedFeature);
    }

    /**
     * Returns the bounds that exclude data files, by their position among the columns that are read
     * of the file.
     */
    Map<Integer, FileDefect.ValueRange> listUsedRanges() {
      if (file instanceof FileOverlay.EqualityDeletes(_, List<Integer> columns)) {
        return ranges.entrySet().stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    entry -> columns.indexOf(entry.getKey()), Map.Entry::getValue));
      }
      return hasLocationBounds && dataLocation != null
          ? Map.of(
              0,
              new FileDefect.ValueRange(Value.fromText(dataLocation), Value.fromText(dataLocation)))
          : Map.of();
    }
  }

  DeleteIndex(List<Delete> deletes) {
    for (Delete delete : deletes) {
      if (delete.dataLocation() != null) {
        deletesByDataFile
            .computeIfAbsent(delete.dataLocation(), _ -> new ArrayList<>())
            .add(delete);
      } else if (delete.partition() != null) {
        deletesByPartition.computeIfAbsent(delete.partition(), _ -> new ArrayList<>()).add(delete);
      } else {
        globalDeletes.add(delete);
      }
      equalityColumns.addAll(delete.ranges().keySet());
    }
  }

  static Delete describeDelete(
      DeleteFile file,
      TableMetadata metadata,
      @Nullable String credentialScope,
      IcebergSchema schema,
      ManifestValues values) {
    StoredObject object = IcebergFile.describeObject(file, metadata, credentialScope, 0);
    PartitionTuple partition = values.internPartition(PartitionTuple.describeFile(file));
    String unsupportedFeature = IcebergFile.findUnsupportedFeature(file);
    if (file.content() == FileContent.POSITION_DELETES) {
      return new Delete(
          file.format() == FileFormat.PUFFIN
              ? new FileOverlay.DeletionVector(
                  object, file.contentOffset(), Math.toIntExact(file.contentSizeInBytes()))
              : new FileOverlay.PositionDeletes(object),
          file.dataSequenceNumber(),
          ContentFileUtil.referencedDataFileLocation(file),
          partition,
          Map.of(),
          file.referencedDataFile() == null,
          unsupportedFeature);
    }
    List<Integer> columns =
        file.equalityFieldIds().stream()
            .map(schema::findColumn)
            .filter(index -> index >= 0)
            .toList();
    if (columns.size() < file.equalityFieldIds().size()) {
      unsupportedFeature =
          "Iceberg equality delete file \"%s\" on a nested or dropped column"
              .formatted(file.location());
    }
    return new Delete(
        new FileOverlay.EqualityDeletes(object, columns),
        file.dataSequenceNumber() - 1,
        null,
        metadata.spec(file.specId()).isUnpartitioned() ? null : partition,
        values.internRanges(schema.getRanges(file, columns)),
        false,
        unsupportedFeature);
  }

  /** Returns the columns whose bounds can show that an equality delete misses a data file. */
  Set<Integer> getEqualityColumns() {
    return equalityColumns;
  }

  /** Returns {@code file} with the delete files that apply to it. */
  IcebergFile applyDeletes(
      IcebergFile file, PartitionTuple partition, long sequenceNumber, IcebergSchema schema) {
    List<Delete> deletes = new ArrayList<>();
    for (List<Delete> candidates :
        List.of(
            deletesByDataFile.getOrDefault(file.object().location(), List.of()),
            deletesByPartition.getOrDefault(partition, List.of()),
            globalDeletes)) {
      for (Delete delete : candidates) {
        if (sequenceNumber <= delete.maxSequenceNumber() && mayOverlap(delete, file, schema)) {
          deletes.add(delete);
        }
      }
    }
    if (deletes.isEmpty()) {
      return file;
    }
    if (deletes.stream().anyMatch(delete -> delete.file() instanceof FileOverlay.DeletionVector)) {
      deletes.removeIf(delete -> delete.file() instanceof FileOverlay.PositionDeletes);
    }
    return new IcebergFile(
        file.object(),
        new FileOverlay(
            file.overlay().partitionValues(),
            deletes.stream()
                .map(Delete::file)
                .sorted(Comparator.comparing(delete -> delete.object().location()))
                .toList()),
        file.ranges(),
        deletes.stream()
            .map(Delete::unsupportedFeature)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(file.unsupportedFeature()));
  }

  private static boolean mayOverlap(Delete delete, IcebergFile file, IcebergSchema schema) {
    for (Map.Entry<Integer, FileDefect.ValueRange> entry : delete.ranges().entrySet()) {
      FileDefect.ValueRange stored = file.ranges().get(entry.getKey());
      DataType type = schema.columns().get(entry.getKey()).type();
      if (stored != null
          && (ValueOrder.compareValues(type, stored.max(), entry.getValue().min()) < 0
              || ValueOrder.compareValues(type, entry.getValue().max(), stored.min()) < 0)) {
        return false;
      }
    }
    return true;
  }
}
