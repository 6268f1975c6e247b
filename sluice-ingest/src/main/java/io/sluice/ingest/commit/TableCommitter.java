package io.sluice.ingest.commit;

import io.sluice.ingest.file.IcebergFileIo;
import io.sluice.ingest.table.TableFormat;
import io.sluice.ingest.table.TableLog;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;

/**
 * Commits a change to one table at most once, whatever replies are lost. Thread-safe.
 *
 * <p>Each attempt adds a snapshot with the table's next sequence number, which only one snapshot
 * ever gets. So the table itself tells the outcome of an attempt that threw: it is committed if the
 * snapshot with that number is its own, and lost for good if that is another. While the number is
 * unused, the next attempt competes for the same one. If that snapshot has already expired, the
 * outcome is reported as unknown, and nothing is repeated or deleted.
 */
public final class TableCommitter {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
  private static final int MAX_FAILURE_COUNT = 8;

  /** Snapshots expire in groups of this size, which keeps the work out of most commits. */
  private static final int EXPIRY_GROUP_SIZE = 16;

  private final String name;
  private final TableLog log;
  private final IcebergFileIo io;
  private final Executor cleanupExecutor;

  /** Spares the changes of one process their conflicts, in which the slower would never win. */
  private final ReentrantLock turn = new ReentrantLock(true);

  private record Attempt<T>(StagedCommit stage, T result) {
    long getSequenceNumber() {
      return stage.getBase().nextSequenceNumber();
    }
  }

  /** Creates the committer of a table. The executor deletes files, and may drop its tasks. */
  public TableCommitter(String name, TableLog log, IcebergFileIo io, Executor cleanupExecutor) {
    this.name = name;
    this.log = log;
    this.io = io;
    this.cleanupExecutor = cleanupExecutor;
  }

  /** Returns the error of a change that may be committed, now or later. */
  public static QueryException createUnknownOutcomeError(String table, String reason) {
    return new QueryException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the commit to table \"%s\" may or may not take effect; repeat the request with the same idempotency key: %s"
            .formatted(table, reason));
  }

  /** Returns a failure of the store or the catalog, after which a table is unchanged. */
  public static QueryException describeFailure(String table, Throwable failure) {
    return failure instanceof QueryException known
        ? known
        : new QueryException(
            SqlState.IO_ERROR, "cannot write table \"%s\": %s".formatted(table, failure), failure);
  }

  public String getName() {
    return name;
  }

  public IcebergFileIo getIo() {
    return io;
  }

  /** Returns the latest version. Blocks. */
  public TableMetadata loadMetadata() {
    return log.loadHead().metadata();
  }

  /** See {@link TableLog#repairHint}. */
  public void repairHint() {
    log.repairHint();
  }

  /** Deletes files that no snapshot has or can get, in the background. */
  public void discardFiles(List<String> locations) {
    if (!locations.isEmpty()) {
      cleanupExecutor.execute(() -> locations.forEach(io.getStore()::deleteFile));
    }
  }

  /**
   * Runs {@code change} on the latest version until that is committed, and returns the result of
   * the committed run. No other run can then be committed any more. Blocks.
   *
   * @param change stages either one snapshot or nothing. A {@link QueryException} other than 58030
   *     ends the attempts
   * @throws QueryException 40003 if the outcome is unknown; otherwise nothing was committed
   */
  public <T> T commitChange(Duration timeout, Function<StagedCommit, T> change) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    turn.lock();
    try {
      return runAttempts(deadlineNanos, change);
    } finally {
      turn.unlock();
    }
  }

  private <T> T runAttempts(long deadlineNanos, Function<StagedCommit, T> change) {
    List<Attempt<T>> unresolved = new ArrayList<>();
    for (int failureCount = 0; ; ) {
      try {
        TableLog.Head head = log.loadHead();
        Attempt<T> committed = resolveAttempts(unresolved, head.metadata());
        if (committed != null) {
          return finishCommit(committed, unresolved);
        }
        Attempt<T> attempt = stageAttempt(head.metadata(), change);
        if (attempt.stage().getMetadata() == head.metadata()) {
          if (!unresolved.isEmpty()) {
            throw new QueryException(SqlState.SERIALIZATION_FAILURE, "the table has changed");
          }
          return attempt.result();
        }
        unresolved.add(attempt);
        head.committer().accept(attempt.stage().getMetadata());
        return finishCommit(attempt, unresolved);
      } catch (RuntimeException failure) {
        boolean isConflict = failure instanceof CommitFailedException;
        failureCount += isConflict ? 0 : 1;
        if ((failure instanceof QueryException known && known.getSqlState() != SqlState.IO_ERROR)
            || failureCount == MAX_FAILURE_COUNT
            || System.nanoTime() - deadlineNanos > 0) {
          return abandonChange(unresolved, failure);
        }
        long delayNanos = MIN_RETRY_DELAY.toNanos() << (isConflict ? 0 : failureCount);
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(delayNanos));
      }
    }
  }

  /** A last look at the table often turns an unknown outcome into a known one. */
  private <T> T abandonChange(List<Attempt<T>> unresolved, RuntimeException failure) {
    QueryException error = describeFailure(name, failure);
    if (!unresolved.isEmpty()) {
      try {
        Attempt<T> committed = resolveAttempts(unresolved, loadMetadata());
        if (committed != null) {
          return finishCommit(committed, unresolved);
        }
      } catch (RuntimeException lastFailure) {
        error.addSuppressed(lastFailure);
      }
    }
    throw unresolved.isEmpty() ? error : createUnknownOutcomeError(name, error.getMessage());
  }

  private <T> Attempt<T> stageAttempt(TableMetadata base, Function<StagedCommit, T> change) {
    TableFormat.checkWritable(name, base);
    StagedCommit stage = new StagedCommit(name, base, io);
    try {
      T result = change.apply(stage);
      if (stage.getMetadata() != base) {
        if (stage.getMetadata().lastSequenceNumber() != base.nextSequenceNumber()) {
          throw new QueryException(SqlState.INTERNAL_ERROR, "a change must add one snapshot");
        }
        expireSnapshots(stage);
      }
      return new Attempt<>(stage, result);
    } catch (RuntimeException failure) {
      discardFiles(stage.listWrittenLocations());
      // A later commit deletes the files of keys that it has merged.
      if (failure instanceof NotFoundException
          && loadMetadata().lastSequenceNumber() > base.lastSequenceNumber()) {
        throw new CommitFailedException(failure, "table \"%s\" has a later version", name);
      }
      throw failure;
    }
  }

  /** Drops old snapshots from the metadata, as the table's properties say. Their files stay. */
  private static void expireSnapshots(StagedCommit stage) {
    TableMetadata metadata = stage.getMetadata();
    if (metadata.lastSequenceNumber() % EXPIRY_GROUP_SIZE == 0
        && metadata.propertyAsBoolean(TableProperties.GC_ENABLED, true)) {
      stage.getTable().expireSnapshots().cleanupLevel(ExpireSnapshots.CleanupLevel.NONE).commit();
    }
  }

  /** Returns the attempt that {@code latest} contains, if any, and forgets the lost ones. */
  private <T> @Nullable Attempt<T> resolveAttempts(
      List<Attempt<T>> unresolved, TableMetadata latest) {
    if (unresolved.isEmpty()) {
      return null;
    }
    // All unresolved attempts compete for one number.
    Attempt<T> first = unresolved.getFirst();
    if (!latest.uuid().equals(first.stage().getBase().uuid())) {
      throw new QueryException(SqlState.SERIALIZATION_FAILURE, "the table was replaced");
    } else if (latest.nextSequenceNumber() == first.getSequenceNumber()) {
      return null;
    }
    Snapshot winner =
        latest.snapshots().stream()
            .filter(snapshot -> snapshot.sequenceNumber() == first.getSequenceNumber())
            .findAny()
            .orElseThrow(() ->
                new QueryException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the table has no snapshot with sequence_number=" + first.getSequenceNumber()));
    for (Attempt<T> attempt : unresolved) {
      if (attempt.stage().getMetadata().currentSnapshot().snapshotId() == winner.snapshotId()) {
        return attempt;
      }
    }
    unresolved.forEach(attempt -> discardFiles(attempt.stage().listWrittenLocations()));
    unresolved.clear();
    return null;
  }

  private <T> T finishCommit(Attempt<T> committed, List<Attempt<T>> attempts) {
    for (Attempt<T> attempt : attempts) {
      discardFiles(
          attempt == committed
              ? attempt.stage().listObsoleteLocations()
              : attempt.stage().listWrittenLocations());
    }
    return committed.result();
  }
}
