package io.sluice.ingest.maintenance;

import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.table.TableFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which maintenance of one table is due, and runs it. Not thread-safe. */
public final class TableMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintainer.class);

  /** The delay after a step at a table that is being written. */
  static final Duration ACTIVE_INTERVAL = Duration.ofSeconds(5);

  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(30);
  private static final Duration UNMANAGED_INTERVAL = Duration.ofMinutes(10);

  /** An unchanged table is planned this often, because its rows expire. */
  private static final Duration REPLANNING_INTERVAL = Duration.ofMinutes(10);

  private final TableCommitter committer;
  private final TableRewriter rewriter;
  private final FileSweeper sweeper;

  /** Identifies the last version that needed no rewrite. */
  private String settledVersion = "";

  private long settledNanos;

  /** The end of the last sweep. The first one is due at once. */
  private long sweepNanos = System.nanoTime() - TableFormat.MAX_DELETION_DELAY.toNanos();

  private String lastError = "";

  public TableMaintainer(TableCommitter committer, MaintenanceContext context) {
    this.committer = committer;
    this.rewriter = new TableRewriter(committer, context);
    this.sweeper = new FileSweeper(committer, context);
  }

  /** Runs what is due, and returns the delay until the next call. Blocks, and logs failures. */
  Duration runStep() {
    try {
      TableMetadata metadata = committer.loadMetadata();
      TableFormat.checkWritable(committer.getName(), metadata);
      committer.repairHint();
      Duration deletionDelay = TableFormat.getDeletionDelay(metadata);
      if (System.nanoTime() - sweepNanos >= deletionDelay.toNanos()) {
        sweepFiles();
        metadata = committer.loadMetadata();
      }
      Duration delay = rewriteIfDue(metadata);
      lastError = "";
      return delay.compareTo(deletionDelay) < 0 ? delay : deletionDelay;
    } catch (RuntimeException failure) {
      return handleFailure(TableCommitter.describeFailure(committer.getName(), failure));
    }
  }

  /** Runs one compaction or removal of expired rows, and returns whether any was due. */
  public boolean rewriteFiles() {
    return rewriter.rewriteFiles(committer.loadMetadata());
  }

  /** Deletes the files that the previous call has found unused, and finds further ones. */
  public void sweepFiles() {
    try {
      sweeper.sweepFiles(committer.loadMetadata());
    } finally {
      sweepNanos = System.nanoTime();
    }
  }

  void releaseMemory() {
    sweeper.releaseMemory();
  }

  private Duration rewriteIfDue(TableMetadata metadata) {
    String version = metadata.uuid() + metadata.lastSequenceNumber() + metadata.lastUpdatedMillis();
    long startNanos = System.nanoTime();
    if (version.equals(settledVersion)
        && startNanos - settledNanos < REPLANNING_INTERVAL.toNanos()) {
      return IDLE_INTERVAL;
    } else if (rewriter.hasOtherMaintainer(metadata)) {
      return ACTIVE_INTERVAL;
    } else if (rewriter.rewriteFiles(metadata)) {
      // A long rewrite means a backlog, and a short one must not follow each few commits.
      return ACTIVE_INTERVAL.minusNanos(
          Math.min(ACTIVE_INTERVAL.toNanos(), 4 * (System.nanoTime() - startNanos)));
    }
    settledVersion = version;
    settledNanos = System.nanoTime();
    // Planning reads all manifests, and may take a tenth of the time.
    return ACTIVE_INTERVAL.plusNanos(10 * (settledNanos - startNanos));
  }

  private Duration handleFailure(QueryException error) {
    if (error.getSqlState() == SqlState.UNDEFINED_TABLE) {
      releaseMemory();
      return UNMANAGED_INTERVAL;
    } else if (!error.getSqlState().isRetryable() && !error.getMessage().equals(lastError)) {
      lastError = error.getMessage();
      LOGGER
          .atWarn()
          .addKeyValue("table", committer.getName())
          .log("maintenance failed: " + lastError);
    }
    return ACTIVE_INTERVAL;
  }
}
