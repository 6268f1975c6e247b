package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.segmentstore.read.StoreErrors;
import io.sluice.storage.source.StatisticsContradiction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how one query continues after its last live attempt has failed. Confined to its mailbox.
 */
final class AttemptRetrier {
  private final CoordinatorContext context;
  private final QueryExecution execution;
  private final PrunedQuery query;
  private final ResultDelivery delivery;
  private final RetryPolicy policy;

  /** Whether this is already the retry after an I/O error, be it the client's repetition. */
  private boolean followsIoError;

  /** The worker whose I/O error is about to be handled. */
  private @Nullable Member ioErrorWorker;

  AttemptRetrier(
      CoordinatorContext context,
      QueryExecution execution,
      PrunedQuery query,
      ResultDelivery delivery) {
    this.context = context;
    this.execution = execution;
    this.query = query;
    this.delivery = delivery;
    this.policy = execution.getRetryPolicy();
    policy.getMissingFiles().recordSnapshot(query.splits());
    if (context.interruptedResults().findFailedWorker(query.tenant(), execution.getRequest())
        instanceof Member worker) {
      followsIoError = true;
      policy.recordWorkerError(
          worker, new QueryException(SqlState.IO_ERROR, "an earlier execution has failed"));
    }
  }

  void recordWorkerError(Member worker, QueryException error) {
    policy.recordWorkerError(worker, error);
    ioErrorWorker = error.getSqlState() == SqlState.IO_ERROR ? worker : null;
    if (StatisticsContradiction.parseError(error)
        instanceof StatisticsContradiction contradiction) {
      context.catalog().distrustWriter(contradiction);
    }
    if (StoreErrors.concernsStore(error)
        && query.findIndexedSnapshot() instanceof IndexedSnapshot snapshot) {
      context.catalog().reportStoreError(snapshot, error);
    }
    if (error.getSqlState() == SqlState.UNDEFINED_FILE) {
      policy.getMissingFiles().recordMissingFile(worker, query.splits());
    }
  }

  /**
   * Returns the delay before the next attempt of the same plan. Returns {@link
   * RetryPolicy#NO_RETRY} after it has failed the query, or has had it planned again.
   */
  long handleFailure(Placement placement, QueryException error, boolean isPlanned) {
    if (!delivery.hasDeliveredRows()) {
      if (StoreErrors.concernsStore(error)
          && query.findIndexedSnapshot() != null
          && policy.tryChargeAttempt()) {
        execution.retryAfterStoreError(error);
        return RetryPolicy.NO_RETRY;
      } else if (RetryPolicy.needsNewSnapshot(error)) {
        policy.recordChangedFile(placement);
        execution.retryOnNewSnapshot(query.statement(), error);
        return RetryPolicy.NO_RETRY;
      } else if (isUnreadableValue(error) && query.readsShardKeys() && policy.tryChargeAttempt()) {
        execution.retryWithoutShards();
        return RetryPolicy.NO_RETRY;
      } else if (execution.tryRetryWithoutSubqueries(error)) {
        return RetryPolicy.NO_RETRY;
      }
    }
    if (error.getSqlState() == SqlState.IO_ERROR && ioErrorWorker instanceof Member worker) {
      if (!delivery.canResume() && !followsIoError) {
        failForRepetition(worker, error);
        return RetryPolicy.NO_RETRY;
      }
      followsIoError = true;
    }
    ioErrorWorker = null;
    long delayNanos =
        delivery.canResume()
            ? policy.computeRetryDelay(error, placement, isPlanned)
            : RetryPolicy.NO_RETRY;
    if (delayNanos == RetryPolicy.NO_RETRY) {
      execution.failQuery(error);
    } else {
      context.counters().retryCount().increment();
    }
    return delayNanos;
  }

  /** Leaves the retry without {@code worker} to the client, who has already received rows. */
  private void failForRepetition(Member worker, QueryException error) {
    context.interruptedResults().recordFailure(query.tenant(), execution.getRequest(), worker);
    execution.failQuery(
        new QueryException(
            SqlState.CONNECTION_FAILURE,
            Attempt.describeFailure(worker, String.valueOf(error.getMessage())),
            error));
  }

  private static boolean isUnreadableValue(QueryException error) {
    return switch (error.getSqlState()) {
      case DATA_CORRUPTED, DATATYPE_MISMATCH, NUMERIC_VALUE_OUT_OF_RANGE, FEATURE_NOT_SUPPORTED ->
          true;
      default -> false;
    };
  }
}
