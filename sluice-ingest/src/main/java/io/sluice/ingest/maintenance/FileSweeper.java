package io.sluice.ingest.maintenance;

import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.file.LocalFileStore;
import io.sluice.ingest.table.TableFormat;
import io.sluice.ingest.table.TableFormat.FileKind;
import io.sluice.storage.store.ScopedBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * Deletes the files that Sluice has written for one table, and that it no longer uses: those of
 * expired snapshots, and those of commits that failed. Not thread-safe.
 *
 * <p>A writer may be about to commit a file that no snapshot has, after a pause of any length. So a
 * sweep first commits a {@linkplain TableFormat#FILE_FLOOR_PROPERTY floor}, below which no commit
 * adds a file. What is unused and below the floor stays unused. The next sweep deletes it, which
 * leaves the time between sweeps to the queries that still read it.
 */
final class FileSweeper {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);
  private static final int BYTES_PER_ENTRY = 96;

  private final TableCommitter committer;
  private final MaintenanceContext context;

  /** Holds the reservation of {@link #unusedLocations}. */
  private final ScopedBudget memory;

  /** The files that were unused for good at the previous sweep. */
  private Set<String> unusedLocations = new HashSet<>();

  /** The unused files of one version, up to the memory limit. */
  private static final class Survey {
    final Set<String> locations = new HashSet<>();
    long byteCount;
    boolean hasFilesAboveFloor;
  }

  FileSweeper(TableCommitter committer, MaintenanceContext context) {
    this.committer = committer;
    this.context = context;
    this.memory = new ScopedBudget(context.memory());
  }

  /** Deletes what the previous call has found, if it is still unused, and finds further files. */
  void sweepFiles(TableMetadata metadata) {
    if (!metadata.propertyAsBoolean(TableProperties.GC_ENABLED, true)) {
      releaseMemory();
      return;
    }
    Survey survey = surveyFiles(metadata);
    List<String> deletable = new ArrayList<>(unusedLocations);
    deletable.retainAll(survey.locations);
    deletable.forEach(context.store()::deleteFile);
    if (survey.hasFilesAboveFloor || hasRemovedFiles(metadata)) {
      raiseFloor();
      survey = surveyFiles(committer.loadMetadata());
    } else {
      deletable.forEach(survey.locations::remove);
    }
    releaseMemory();
    memory.reserve(survey.locations.isEmpty() ? 0 : survey.byteCount);
    unusedLocations = survey.locations;
  }

  /** Forgets the files that were found. A later sweep finds them again. */
  void releaseMemory() {
    unusedLocations = new HashSet<>();
    memory.close();
  }

  /** Returns whether a snapshot keeps a file that a later one has removed. */
  private static boolean hasRemovedFiles(TableMetadata metadata) {
    return metadata.snapshots().stream()
        .anyMatch(snapshot ->
            !DataOperations.APPEND.equals(snapshot.operation())
                && snapshot.parentId() != null
                && metadata.snapshot(snapshot.parentId()) != null);
  }

  /** The empty snapshot makes a catalog refuse the commits of those who have not seen the floor. */
  private void raiseFloor() {
    committer.commitChange(
        COMMIT_TIMEOUT,
        stage -> {
          TableMetadata base = stage.getBase();
          if (!base.propertyAsBoolean(TableProperties.GC_ENABLED, true)) {
            return false;
          }
          long ageMillis =
              Math.max(
                  TableFormat.getDeletionDelay(base).toMillis(),
                  base.propertyAsLong(
                      TableProperties.MAX_SNAPSHOT_AGE_MS,
                      TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT));
          stage.addSnapshot(stage.getTable().newAppend());
          stage
              .getTable()
              .expireSnapshots()
              .expireOlderThan(context.clock().millis() - ageMillis)
              .retainLast(1)
              .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
              .commit();
          stage.setProperty(
              TableFormat.FILE_FLOOR_PROPERTY, Long.toString(base.nextSequenceNumber()));
          return true;
        });
  }

  private Survey surveyFiles(TableMetadata metadata) {
    TableFormat.checkWritable(committer.getName(), metadata);
    Survey survey = new Survey();
    long floor = TableFormat.getFileFloor(metadata);
    try (ScopedBudget hashMemory = new ScopedBudget(context.memory())) {
      UsedFiles used = new UsedFiles(metadata, committer.getIo(), hashMemory);
      List<String> directories = new ArrayList<>(List.of(metadata.location() + "/metadata"));
      for (FileKind kind : FileKind.values()) {
        directories.add(kind.getDirectory(metadata));
      }
      for (String directory : directories) {
        context
            .store()
            .visitFiles(
                directory,
                file -> {
                  OptionalLong number = TableFormat.findSequenceNumber(metadata, file.name());
                  boolean isUnused = number.isPresent() && !used.containsFile(file.name());
                  if (isUnused && number.getAsLong() >= floor) {
                    survey.hasFilesAboveFloor = true;
                  } else if (isUnused || file.name().startsWith(LocalFileStore.TEMPORARY_PREFIX)) {
                    addLocation(survey, directory + "/" + file.name());
                  }
                });
      }
    }
    return survey;
  }

  private void addLocation(Survey survey, String location) {
    if (survey.byteCount < context.maxRewriteBytes() / 2 || unusedLocations.contains(location)) {
      survey.locations.add(location);
      survey.byteCount += BYTES_PER_ENTRY + location.length();
    }
  }
}
