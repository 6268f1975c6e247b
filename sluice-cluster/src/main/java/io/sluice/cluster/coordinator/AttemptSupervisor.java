package io.sluice.cluster.coordinator;

import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PlanForm;
import io.sluice.cluster.placement.QueryPlacer;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Places, queues, retries and hedges the attempts of one query. Confined to its mailbox.
 *
 * <p>Invariant: the client receives chunks only from {@code committedAttempt}, which is then the
 * only live attempt. A later attempt first verifies that it reproduces {@code deliveredTotals}.
 */
final class AttemptSupervisor {
  /** Only an interactive attempt that has used less is hedged. Others wait for the eviction. */
  private static final long MAX_HEDGED_CPU_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_HEDGE_COUNT = 3;

  /** An attempt that takes longer on a worker that has just started is hedged on a warm one. */
  private static final long COLD_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Duration NO_WORKER_TIMEOUT = Duration.ofSeconds(15);

  private final CoordinatorContext context;
  private final QueryExecution execution;
  private final QueryRecord record;
  private final PreparedQuery query;
  private final RetryPolicy retryPolicy;
  private final List<Attempt> liveAttempts = new ArrayList<>(1);
  private @Nullable Attempt committedAttempt;
  private ResultTotals deliveredTotals = ResultTotals.EMPTY;

  /** The form that produced {@code deliveredTotals}, or null while nothing is delivered. */
  private @Nullable PlanForm deliveredForm;

  /** The timeout of the current wait, or the end of a backoff. */
  private Timer.@Nullable Timeout timer;

  private int timerGeneration;
  private int hedgeCount;
  private boolean mustQueue;
  private boolean isWaitingForWorker;
  private boolean isStopped;

  AttemptSupervisor(
      CoordinatorContext context,
      QueryExecution execution,
      QueryRecord record,
      PreparedQuery query) {
    this.context = context;
    this.execution = execution;
    this.record = record;
    this.query = query;
    this.retryPolicy =
        new RetryPolicy(context.retryBudget(), context.settings().limits().maxMemoryBytes());
  }

  Mailbox getMailbox() {
    return execution.getMailbox();
  }

  QueryRecord getRecord() {
    return record;
  }

  /** Begins an attempt on the current workers, or waits until there is one. */
  void beginAttempt() {
    if (isStopped || !liveAttempts.isEmpty()) {
      return;
    }
    ClusterView view = context.membership().getView();
    if (view.workers().getWorkerCount() == 0) {
      waitForWorker();
      return;
    }
    isWaitingForWorker = false;
    cancelTimer();
    Attempt attempt = createAttempt(view);
    ReservationSequence reservations = planReservations(attempt, view);
    if (reservations != null) {
      record.recordWait();
      Duration timeout = context.settings().limits().queueTimeout();
      startTimer(
          timeout.toNanos() - record.getQueuedNanos(),
          () ->
              failQuery(
                  SqlState.INSUFFICIENT_RESOURCES,
                  "the query was not admitted within queue_timeout",
                  timeout));
    }
    attempt.beginAttempt(reservations);
  }

  /** Stops all attempts for good. */
  void stopAttempts() {
    isStopped = true;
    cancelTimer();
    stopAttemptsExcept(null);
  }

  /** Passes buffered chunks to the client while it has demand, and then the end of the result. */
  void deliverResult() {
    Attempt attempt = committedAttempt;
    if (attempt == null || isStopped) {
      return;
    }
    ResultBuffer result = attempt.getResult();
    while (execution.hasDemand()) {
      ResultChunk chunk = result.pollChunk();
      if (chunk == null) {
        break;
      }
      deliveredTotals = deliveredTotals.addChunk(chunk);
      deliveredForm = attempt.getPlacement().form();
      execution.deliverChunk(chunk);
    }
    EndMessage.Completed completion = result.findCompletion();
    if (completion != null) {
      execution.completeQuery(attempt, completion);
    } else {
      attempt.sendResultCredit();
    }
  }

  /** Records that {@code attempt} holds its reservations, and returns what its workers share. */
  AttemptDefinition handleStart(Attempt attempt, List<NodeAddress> workers) {
    cancelTimer();
    Placement placement = attempt.getPlacement();
    record.recordStart(attempt.getAttemptId(), placement);
    if (placeOnWarmerOwner(attempt) != null) {
      startTimer(COLD_HEDGE_DELAY_NANOS, () -> hedgeColdAttempt(attempt));
    }
    return new AttemptDefinition(
        attempt.getAttemptId(),
        placement.form().plan(),
        query.parameters(),
        query.request().session().formatSettings(),
        query.tenant(),
        workers,
        placement.partitionCount(),
        placement.estimateInitialCpuNanos(),
        query.isAnalyzed() || !placement.isInteractive());
  }

  Assignment createAssignment(AttemptDefinition definition, Placement placement, int workerIndex) {
    return new Assignment(
        definition,
        workerIndex,
        placement.computeMinimumBytes(workerIndex, retryPolicy.getMemoryFailureCount()),
        placement.shares().get(workerIndex).splits(),
        workerIndex == 0
            ? new ResultDefinition(query.request().format(), deliveredTotals, query.virtualRows())
            : null);
  }

  void handleResultProgress(Attempt attempt) {
    if (committedAttempt == null && !attempt.getResult().mustDeliver()) {
      attempt.sendResultCredit();
      return;
    }
    if (committedAttempt == null) {
      committedAttempt = attempt;
      stopAttemptsExcept(attempt);
    }
    deliverResult();
  }

  /** Releases all that {@code attempt} holds, and queues a new one. A hedge does not queue. */
  void handleRefusal(Attempt attempt) {
    removeAttempt(attempt);
    record.recordRefusal();
    if (liveAttempts.isEmpty()) {
      mustQueue = true;
      beginAttempt();
    }
  }

  void handleFailure(Attempt attempt, QueryException error, boolean isPlanned) {
    removeAttempt(attempt);
    if (RetryPolicy.isTransient(error) && !liveAttempts.isEmpty()) {
      handleSuspicion();
      return;
    }
    boolean canResume = deliveredForm == null || deliveredForm.isRepeatable();
    long delayNanos =
        canResume
            ? retryPolicy.computeRetryDelay(error, attempt.getPlacement(), isPlanned)
            : RetryPolicy.NO_RETRY;
    if (delayNanos == RetryPolicy.NO_RETRY) {
      execution.failQuery(error);
      return;
    }
    context.counters().retryCount().increment();
    if (delayNanos == 0) {
      beginAttempt();
    } else {
      startTimer(delayNanos, this::beginAttempt);
    }
  }

  /** Starts a second attempt on other workers if every live one waits for a suspected worker. */
  void handleSuspicion() {
    ClusterView view = context.membership().getView();
    if (!view.hasActiveWorker()) {
      return;
    }
    for (Attempt attempt : liveAttempts) {
      if (!attempt.waitsForSuspect()
          || !attempt.getPlacement().isInteractive()
          || attempt.getCpuNanos() > MAX_HEDGED_CPU_NANOS) {
        return;
      }
    }
    if (tryCountHedge(liveAttempts.getLast())) {
      createAttempt(view).beginAttempt(null);
    }
  }

  /** Fails the query if it exceeds a limit. {@code scannedRowCount} is that of one attempt. */
  void checkLimits(long scannedRowCount) {
    QueryLimits limits = context.settings().limits();
    if (scannedRowCount > limits.maxScannedRowCount()) {
      failOnLimit("max_query_scanned_rows", limits.maxScannedRowCount(), scannedRowCount);
    } else if (limits.maxCpuNanos() != QueryLimits.NO_LIMIT
        && record.getCpuNanos() > limits.maxCpuNanos()) {
      failOnLimit(
          "max_query_cpu_millis",
          limits.maxCpuNanos() / 1_000_000,
          record.getCpuNanos() / 1_000_000);
    }
  }

  private void hedgeColdAttempt(Attempt attempt) {
    Placement placement = placeOnWarmerOwner(attempt);
    if (placement != null && liveAttempts.equals(List.of(attempt)) && tryCountHedge(attempt)) {
      addAttempt(placement).beginAttempt(null);
    }
  }

  /** A resumed result needs the plan form that began it, so it stays where it is. */
  private @Nullable Placement placeOnWarmerOwner(Attempt attempt) {
    return deliveredForm != null
        ? null
        : QueryPlacer.placeOnWarmerOwner(
            query.pruned(), context.membership().getView(), attempt.getPlacement());
  }

  /** Returns whether {@code attempt} may get a hedge, and then charges for it. */
  private boolean tryCountHedge(Attempt attempt) {
    if (committedAttempt != null
        || hedgeCount == MAX_HEDGE_COUNT
        || !context.retryBudget().tryTakeTokens(attempt.getPlacement().shares().size())) {
      return false;
    }
    hedgeCount++;
    context.counters().hedgeCount().increment();
    return true;
  }

  private Attempt createAttempt(ClusterView view) {
    long randomBits = VectorHasher.hashLong(record.getSequenceId() + hedgeCount);
    // Only one instance repeats the order of an unsorted result.
    Placement placement =
        deliveredForm == query.pruned().statement().getSingleStageForm()
            ? context.placer().placeSingleInstance(query.pruned(), view, randomBits)
            : context
                .placer()
                .placeQuery(
                    query.pruned(), query.request().session().partitionCount(), view, randomBits);
    return addAttempt(placement);
  }

  private Attempt addAttempt(Placement placement) {
    Attempt attempt = new Attempt(context, this, placement, deliveredTotals);
    liveAttempts.add(attempt);
    return attempt;
  }

  /** Returns what {@code attempt} queues for, or null if its start messages ask for admission. */
  private @Nullable ReservationSequence planReservations(Attempt attempt, ClusterView view) {
    String tenant = query.tenant();
    boolean needsSlot =
        context.settings().tenants().getConcurrencyLimit(tenant) != QueryLimits.NO_LIMIT;
    if (!needsSlot && !mustQueue) {
      return null;
    }
    ReservationSequence sequence = new ReservationSequence();
    if (needsSlot) {
      WorkerRing.Owners owners =
          view.workers().findOwners(VectorHasher.hashValue(Value.fromText(tenant)));
      sequence.addTenantSlot(
          view.workers().getWorker(owners.firstIndex()), attempt.getAttemptId(), tenant);
    }
    // An attempt that has waited for its slot would lose it with a refusal.
    sequence.addMemory(
        attempt.getPlacement(),
        retryPolicy.getMemoryFailureCount(),
        attempt.getAttemptId(),
        tenant);
    return sequence;
  }

  private void waitForWorker() {
    if (!isWaitingForWorker) {
      isWaitingForWorker = true;
      record.recordWait();
      startTimer(
          NO_WORKER_TIMEOUT.toNanos(),
          () ->
              failQuery(
                  SqlState.CANNOT_CONNECT_NOW,
                  "no worker was available within timeout",
                  NO_WORKER_TIMEOUT));
    }
    // The registration precedes the second look at the view, so a joining worker is not missed.
    context.workerWaiters().put(record.getSequenceId(), this);
    if (context.membership().getView().workers().getWorkerCount() > 0) {
      beginAttempt();
    }
  }

  private void removeAttempt(Attempt attempt) {
    liveAttempts.remove(attempt);
    attempt.stopAttempt();
    if (attempt == committedAttempt) {
      committedAttempt = null;
    }
  }

  private void stopAttemptsExcept(@Nullable Attempt survivor) {
    for (int index = liveAttempts.size() - 1; index >= 0; index--) {
      if (liveAttempts.get(index) != survivor) {
        liveAttempts.remove(index).stopAttempt();
      }
    }
  }

  /** Replaces the timer. An action that was replaced while it was due does not run. */
  private void startTimer(long delayNanos, Runnable action) {
    cancelTimer();
    int generation = timerGeneration;
    Runnable guardedAction =
        () -> {
          if (generation == timerGeneration) {
            action.run();
          }
        };
    timer =
        context
            .runtime()
            .eventLoop()
            .scheduleAction(delayNanos, () -> getMailbox().submitAction(guardedAction));
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      timerGeneration++;
      context.workerWaiters().remove(record.getSequenceId());
    }
  }

  private void failQuery(SqlState state, String message, Duration timeout) {
    execution.failQuery(new QueryException(state, message + "_millis=" + timeout.toMillis()));
  }

  private void failOnLimit(String limitName, long limit, long value) {
    execution.failQuery(
        new QueryException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "query exceeds %s=%d: used=%d".formatted(limitName, limit, value)));
  }
}
