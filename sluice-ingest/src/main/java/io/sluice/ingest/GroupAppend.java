package io.sluice.ingest;

import io.sluice.ingest.commit.KeyIndex;
import io.sluice.ingest.commit.KeyRecord;
import io.sluice.ingest.commit.StagedCommit;
import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.parquet.DataFileWriter;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.TableFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Commits batches of one definition as one file. Each attempt looks their keys up in the version
 * that it replaces, so a key and its rows are committed together and once.
 */
final class GroupAppend {
  /** A key outlives its window by this much, for coordinators whose clocks differ. */
  private static final Duration KEY_WINDOW_SLACK = Duration.ofMinutes(5);

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(20);

  /**
   * What one attempt would commit.
   *
   * @param duplicates the earlier record of each batch that has one
   */
  record Outcome(Map<PendingBatch, KeyRecord> duplicates, @Nullable DataFile file) {}

  private final TableCommitter committer;
  private final KeyIndex keys;
  private final InstantSource clock;
  private final List<PendingBatch> batches;
  private final TableDefinition table;
  private final List<String> storedLocations = new ArrayList<>();

  /** The last file, which the next attempt uses again if it has the same batches. */
  private @Nullable DataFile file;

  private List<PendingBatch> fileBatches = List.of();

  GroupAppend(
      TableCommitter committer, KeyIndex keys, InstantSource clock, List<PendingBatch> batches) {
    this.committer = committer;
    this.keys = keys;
    this.clock = clock;
    this.batches = batches;
    this.table = batches.getFirst().table;
  }

  /** Commits the batches whose keys are new. Blocks. */
  Outcome commitBatches() {
    Outcome outcome = committer.commitChange(COMMIT_TIMEOUT, this::stageBatches);
    if (outcome.file() != null) {
      storedLocations.remove(outcome.file().location());
    }
    committer.discardFiles(storedLocations);
    return outcome;
  }

  private Outcome stageBatches(StagedCommit stage) {
    TableMetadata base = stage.getBase();
    if (!base.uuid().equals(table.uuid())) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE, "table \"%s\" was replaced".formatted(table.name()));
    }
    long nowSeconds = clock.instant().getEpochSecond();
    long expirySeconds =
        nowSeconds + TableFormat.getKeyWindow(base).plus(KEY_WINDOW_SLACK).toSeconds();
    Map<KeyRecord.Key, KeyRecord> newRecords = new LinkedHashMap<>();
    Map<PendingBatch, KeyRecord> duplicates = new HashMap<>();
    List<PendingBatch> newBatches = new ArrayList<>();
    for (PendingBatch batch : batches) {
      KeyRecord.Key key = batch.key;
      if (key != null) {
        KeyRecord earlier =
            newRecords.containsKey(key)
                ? newRecords.get(key)
                : keys.findRecord(stage, key, nowSeconds);
        if (earlier != null) {
          duplicates.put(batch, earlier);
          continue;
        }
        newRecords.put(key, new KeyRecord(key, batch.contentHash, batch.rowCount, expirySeconds));
      }
      newBatches.add(batch);
    }
    if (newBatches.isEmpty()) {
      return new Outcome(duplicates, null);
    }
    DataFile added = storeFile(base, newBatches);
    stage.addSnapshot(stage.getTable().newAppend().appendFile(added));
    keys.addRecords(stage, List.copyOf(newRecords.values()), nowSeconds);
    return new Outcome(duplicates, added);
  }

  private DataFile storeFile(TableMetadata base, List<PendingBatch> newBatches) {
    if (file == null
        || !fileBatches.equals(newBatches)
        || !TableFormat.isCommittable(base, file.location())) {
      file =
          DataFileWriter.encodeFile(
                  table,
                  newBatches.stream().flatMap(batch -> batch.chunks.stream()).toList(),
                  false)
              .storeFile(committer.getIo().getStore(), base);
      fileBatches = newBatches;
      storedLocations.add(file.location());
    }
    return file;
  }
}
