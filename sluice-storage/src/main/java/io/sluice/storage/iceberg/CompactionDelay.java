package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.store.StoredObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the input files of a compaction in one table's listings while workers load its output. Not
 * thread-safe.
 *
 * <p>A {@code replace} commit changes no rows. While its files and their deletes stay as they are,
 * the files of its parent and the later ones therefore hold exactly the rows of the current
 * snapshot.
 */
public final class CompactionDelay {
  /** Fewer rows are loaded before their snapshot is published. */
  private static final long MIN_ROW_COUNT = 128 * 1024;

  private static final Duration MAX_DELAY = Duration.ofSeconds(20);

  /** A query that finds an input file deleted forces refreshes, and has more retries than this. */
  private static final int MAX_LISTING_COUNT = 3;

  private final boolean hasRecentSnapshots;
  private @Nullable IcebergVersion listedVersion;
  private @Nullable Snapshot listedSnapshot;
  private @Nullable Compaction compaction;
  private int listingCount;

  /**
   * The files that queries read.
   *
   * @param upcomingFiles will soon replace some of them
   */
  public record Listing(List<IcebergFile> files, List<IcebergFile> upcomingFiles) {}

  private record Compaction(
      List<IcebergFile> filesBefore, List<IcebergFile> filesAfter, long deadlineNanos) {}

  /**
   * Creates the delay of one table.
   *
   * @param hasRecentSnapshots false if a lookup of an earlier snapshot would load the whole history
   */
  public CompactionDelay(boolean hasRecentSnapshots) {
    this.hasRecentSnapshots = hasRecentSnapshots;
  }

  /** Lists the current snapshot of {@code metadata}. Blocks while {@code lister} runs. */
  public Listing listFiles(
      TableMetadata metadata,
      IcebergVersion version,
      long nanos,
      Function<@Nullable Snapshot, List<IcebergFile>> lister) {
    compaction = findCompaction(metadata, version, nanos, lister);
    listedVersion = version;
    listedSnapshot = metadata.currentSnapshot();
    List<IcebergFile> files = lister.apply(metadata.currentSnapshot());
    if (compaction == null || !containsUnchangedFiles(files, compaction.filesAfter())) {
      compaction = null;
      return new Listing(files, List.of());
    }
    listingCount++;
    return new Listing(
        Stream.concat(
                compaction.filesBefore().stream(), subtractFiles(files, compaction.filesAfter()))
            .toList(),
        subtractFiles(compaction.filesAfter(), compaction.filesBefore()).toList());
  }

  private @Nullable Compaction findCompaction(
      TableMetadata metadata,
      IcebergVersion version,
      long nanos,
      Function<@Nullable Snapshot, List<IcebergFile>> lister) {
    if (listedVersion == null || !isSuccessor(metadata, version, listedVersion)) {
      return null;
    }
    for (Snapshot snapshot :
        SnapshotUtil.ancestorsOf(version.snapshotId(), id -> findSnapshot(metadata, id))) {
      if (snapshot.snapshotId() == listedVersion.snapshotId()) {
        break;
      } else if (!DataOperations.APPEND.equals(snapshot.operation())) {
        return isLargeCompaction(snapshot)
            ? readCompaction(metadata, snapshot, nanos, lister)
            : null;
      }
    }
    return compaction != null
            && listingCount < MAX_LISTING_COUNT
            && nanos - compaction.deadlineNanos() < 0
        ? compaction
        : null;
  }

  private @Nullable Compaction readCompaction(
      TableMetadata metadata,
      Snapshot snapshot,
      long nanos,
      Function<@Nullable Snapshot, List<IcebergFile>> lister) {
    listingCount = 0;
    try {
      return new Compaction(
          lister.apply(findSnapshot(metadata, snapshot.parentId())),
          lister.apply(snapshot),
          nanos + MAX_DELAY.toNanos());
    } catch (QueryException _) {
      // The earlier snapshots may have expired, which does not affect the current one.
      return null;
    }
  }

  private @Nullable Snapshot findSnapshot(TableMetadata metadata, long snapshotId) {
    return hasRecentSnapshots
        ? metadata.snapshot(snapshotId)
        : Stream.of(metadata.currentSnapshot(), listedSnapshot)
            .filter(snapshot -> snapshot != null && snapshot.snapshotId() == snapshotId)
            .findFirst()
            .orElse(null);
  }

  private boolean isSuccessor(
      TableMetadata metadata, IcebergVersion version, IcebergVersion previous) {
    return metadata.currentSnapshot() != null
        && Objects.equals(version.tableUuid(), previous.tableUuid())
        && version.schema().equals(previous.schema())
        && SnapshotUtil.isAncestorOf(
            version.snapshotId(), previous.snapshotId(), id -> findSnapshot(metadata, id));
  }

  private static boolean isLargeCompaction(Snapshot snapshot) {
    return DataOperations.REPLACE.equals(snapshot.operation())
        && PropertyUtil.propertyAsLong(snapshot.summary(), SnapshotSummary.ADDED_RECORDS_PROP, 0)
            >= MIN_ROW_COUNT;
  }

  /** A commit that calls itself an append may still remove files or add delete files. */
  private static boolean containsUnchangedFiles(List<IcebergFile> files, List<IcebergFile> others) {
    Map<StoredObject, FileOverlay> overlaysByObject = new HashMap<>();
    files.forEach(file -> overlaysByObject.put(file.object(), file.overlay()));
    return others.stream()
        .allMatch(other -> other.overlay().equals(overlaysByObject.get(other.object())));
  }

  private static Stream<IcebergFile> subtractFiles(
      List<IcebergFile> files, List<IcebergFile> others) {
    Set<String> locations =
        others.stream().map(file -> file.object().location()).collect(Collectors.toSet());
    return files.stream().filter(file -> !locations.contains(file.object().location()));
  }
}
