package io.sluice.ingest;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.ingest.commit.KeyIndex;
import io.sluice.ingest.commit.KeyRecord;
import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queue of one table's batches on one coordinator. While it has any, one thread commits all
 * that are waiting as a group. Thread-safe.
 */
final class TableAppender {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableAppender.class);

  /** The mean time from one commit's start to the next, which bounds the rate of new files. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(200);

  /** Bounds the time that encoding adds to a commit, unless one batch is larger. */
  private static final long MAX_GROUP_BYTES = 128 << 20;

  private final TableCommitter committer;
  private final KeyIndex keys;
  private final String tenantColumn;
  private final Executor executor;
  private final InstantSource clock;
  private final Runnable commitListener;

  @GuardedBy("this")
  private final ArrayDeque<PendingBatch> queue = new ArrayDeque<>();

  @GuardedBy("this")
  private boolean isCommitting;

  private volatile @Nullable TableDefinition definition;

  TableAppender(
      TableCommitter committer,
      KeyIndex keys,
      String tenantColumn,
      Executor executor,
      InstantSource clock,
      Runnable commitListener) {
    this.committer = committer;
    this.keys = keys;
    this.tenantColumn = tenantColumn;
    this.executor = executor;
    this.clock = clock;
    this.commitListener = commitListener;
  }

  /** Returns the definition that was last read, if any. */
  @Nullable TableDefinition findDefinition() {
    return definition;
  }

  /** Reads the current definition. Blocks. */
  TableDefinition loadDefinition() {
    TableDefinition loaded =
        TableDefinition.describeTable(committer.getName(), committer.loadMetadata(), tenantColumn);
    definition = loaded;
    return loaded;
  }

  /** Completes the result of {@code batch} later, and closes its buffer before that. */
  synchronized void addBatch(PendingBatch batch) {
    if (!isCommitting) {
      executor.execute(this::commitGroups);
      isCommitting = true;
    }
    queue.add(batch);
  }

  private void commitGroups() {
    for (List<PendingBatch> group = takeGroup(); !group.isEmpty(); group = takeGroup()) {
      long startNanos = System.nanoTime();
      boolean hasCommitted = commitGroup(group);
      // The group is not referenced during the pause, since its memory has been released.
      group.clear();
      long elapsedNanos = System.nanoTime() - startNanos;
      // A slow commit is followed by a pause too, in which other coordinators get their turn.
      long pauseNanos =
          Math.max(
              COMMIT_INTERVAL.toNanos() - elapsedNanos,
              Math.min(elapsedNanos / 2, COMMIT_INTERVAL.toNanos()));
      if (hasCommitted) {
        LockSupport.parkNanos(
            ThreadLocalRandom.current().nextLong(pauseNanos / 2, pauseNanos * 3 / 2 + 1));
      }
    }
  }

  /** Returns the next batches of one definition. Without any, the thread must end. */
  private synchronized List<PendingBatch> takeGroup() {
    List<PendingBatch> group = new ArrayList<>();
    for (long byteCount = 0;
        !queue.isEmpty()
            && byteCount < MAX_GROUP_BYTES
            && (group.isEmpty() || group.getFirst().table.equals(queue.element().table)); ) {
      PendingBatch batch = queue.remove();
      if (batch.result.isDone()) {
        batch.buffer.close();
      } else {
        group.add(batch);
        byteCount += batch.buffer.getUsedBytes();
      }
    }
    isCommitting = !group.isEmpty();
    return group;
  }

  /** Returns whether the group has tried to change the table. */
  private boolean commitGroup(List<PendingBatch> group) {
    GroupAppend.Outcome outcome;
    try {
      outcome = new GroupAppend(committer, keys, clock, group).commitBatches();
    } catch (RuntimeException | Error failure) {
      failGroup(group, failure);
      return true;
    }
    for (PendingBatch batch : group) {
      batch.buffer.close();
      KeyRecord earlier = outcome.duplicates().get(batch);
      if (earlier == null) {
        batch.result.complete(new AppendResult(batch.rowCount, false));
      } else if (earlier.contentHash() == batch.contentHash) {
        batch.result.complete(new AppendResult(earlier.rowCount(), true));
      } else {
        batch.result.completeExceptionally(
            new QueryException(
                SqlState.UNIQUE_VIOLATION,
                "the idempotency key belongs to an earlier batch with other content, of row_count="
                    + earlier.rowCount()));
      }
    }
    // The coordinator that committed a duplicate may have died before it told the others.
    commitListener.run();
    return outcome.file() != null;
  }

  private void failGroup(List<PendingBatch> group, Throwable failure) {
    QueryException error =
        failure instanceof QueryException known
            ? known
            : TableCommitter.createUnknownOutcomeError(committer.getName(), failure.toString());
    LOGGER
        .atWarn()
        .addKeyValue("table", committer.getName())
        .addKeyValue("batch_count", group.size())
        .setCause(failure instanceof QueryException ? null : failure)
        .log("cannot commit: " + error.getMessage());
    definition = null;
    for (PendingBatch batch : group) {
      batch.buffer.close();
      batch.result.completeExceptionally(error);
    }
  }
}
