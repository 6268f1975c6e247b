package io.sluice.storage.segmentstore.gc;

import io.sluice.runtime.io.Clock;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.log.ManifestLog;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What a collector remembers of one table's or partition's log. A log that has not changed costs no
 * request. Not thread-safe.
 */
final class CollectedLog {
  private static final long NO_CHECKPOINT = 0;

  private final StoreGeneration generation;
  private final boolean isTable;

  /** The table's id, or the partition's hash. */
  private final long id;

  private List<String> listedPaths = List.of();
  private long[] objectIds = {};
  private long version;
  private boolean hasParts;

  /** What precedes this version has been deleted. */
  private long trimmedVersion;

  /** The checkpoint that becomes the boundary a grace period after {@link #checkpointNanos}. */
  private long checkpointVersion = NO_CHECKPOINT;

  private long checkpointNanos;

  CollectedLog(StoreGeneration generation, boolean isTable, long id) {
    this.generation = generation;
    this.isTable = isTable;
    this.id = id;
  }

  long getId() {
    return id;
  }

  boolean hasParts() {
    return hasParts;
  }

  LongStream streamObjectIds() {
    return Arrays.stream(objectIds);
  }

  /** Reads the latest version unless the log has the same {@code paths}. Returns the reads. */
  int readReferences(List<String> paths) {
    if (paths.equals(listedPaths)) {
      return 0;
    }
    if (isTable) {
      TableManifest manifest = readLatest(generation.getTableLog(id)).state();
      hasParts = manifest.parts().getPartCount() > 0 || !manifest.removals().isEmpty();
      objectIds =
          manifest.level0().stream()
              .flatMap(batch -> batch.sections().stream())
              .mapToLong(section -> section.directory().objectId())
              .distinct()
              .toArray();
    } else {
      PartitionManifest manifest = readLatest(generation.openPartitionLog(id)).state();
      objectIds = manifest.listObjectIds().stream().mapToLong(Long::longValue).toArray();
    }
    listedPaths = paths;
    return 1;
  }

  /**
   * Deletes old versions, which hold tenants and bounds of rows that may have been erased. Returns
   * the number of deleted objects.
   */
  int trimHistory(Clock clock, long graceNanos) {
    ManifestLog<?, ?> log = isTable ? generation.getTableLog(id) : generation.openPartitionLog(id);
    int deletedCount = 0;
    if (checkpointVersion != NO_CHECKPOINT && clock.getNanos() - checkpointNanos >= graceNanos) {
      deletedCount = log.deleteHistory(checkpointVersion);
      trimmedVersion = checkpointVersion;
      checkpointVersion = NO_CHECKPOINT;
    }
    if (checkpointVersion == NO_CHECKPOINT && version > trimmedVersion) {
      checkpointVersion = writeCheckpoint(log);
      checkpointNanos = clock.getNanos();
    }
    return deletedCount;
  }

  private <T> Versioned<T> readLatest(ManifestLog<T, ?> log) {
    log.readLatest();
    Versioned<T> latest = log.readAtLeast(version);
    version = latest.version();
    return latest;
  }

  private <T> long writeCheckpoint(ManifestLog<T, ?> log) {
    Versioned<T> latest = log.readAtLeast(version);
    log.writeCheckpoint(latest);
    return latest.version();
  }
}
