package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.config.QueryLimits;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.CostModel;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.placement.QueryPlacer;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.source.StatisticsContradiction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Places, queues, retries and hedges the attempts of one query on one snapshot. Confined to its
 * mailbox.
 */
final class AttemptSupervisor {
  private enum State implements MachineState<State> {
    /** No attempt is live, and the next step is being decided. */
    IDLE,
    /** The cluster has no worker. {@code workerTimer} runs. */
    AWAITING_WORKER,
    /**
     * Lost workers may only be disconnected; see {@link WorkerLosses}. {@code rejoinTimer} runs.
     */
    AWAITING_REJOIN,
    /** At least one attempt is live. */
    ATTEMPTING,
    /** {@code backoffTimer} runs. */
    BACKING_OFF,
    /** A delivering attempt has been aborted, and the next begins at the client's demand. */
    SUSPENDED,
    STOPPED;

    @Override
    public boolean hasTransitionTo(State next) {
      return switch (this) {
        case IDLE -> next != IDLE;
        case AWAITING_WORKER, AWAITING_REJOIN, ATTEMPTING, BACKING_OFF, SUSPENDED ->
            next == IDLE || next == STOPPED;
        case STOPPED -> false;
      };
    }
  }

  static final Duration NO_WORKER_TIMEOUT = Duration.ofSeconds(15);

  private final CoordinatorContext context;
  private final QueryExecution execution;
  private final QueryRecord record;
  private final PreparedQuery query;
  private final CostModel costModel;
  private final RetryPolicy retryPolicy;
  private final HedgePolicy hedgePolicy;
  private final AdmissionWait admissionWait;
  private final MailboxTimer workerTimer;
  private final MailboxTimer rejoinTimer;
  private final MailboxTimer backoffTimer;
  private final MailboxTimer coldHedgeTimer;
  private final MailboxTimer linkTimer;
  private final List<Attempt> liveAttempts = new ArrayList<>(1);
  private final AttemptAdmission admission;
  private final ResultDelivery delivery;
  private State state = State.IDLE;

  AttemptSupervisor(CoordinatorContext context, QueryExecution execution, PreparedQuery query) {
    this.context = context;
    this.execution = execution;
    this.record = execution.getRecord();
    this.query = query;
    query.request().resultMemory().assignOwner(query.tenant());
    this.costModel = query.pruned().statement().getCostModel();
    this.retryPolicy = execution.getRetryPolicy();
    retryPolicy.getMissingFiles().recordSnapshot(query.pruned().splits());
    this.hedgePolicy = execution.getHedgePolicy();
    this.admission = new AttemptAdmission(context, execution, query);
    this.delivery = new ResultDelivery(context, execution);
    this.admissionWait = execution.getAdmissionWait();
    this.workerTimer = execution.createTimer(() -> execution.failQuery(createNoWorkerError()));
    this.rejoinTimer = execution.createTimer(this::failAfterWorkerLosses);
    this.backoffTimer = execution.createTimer(this::resumeAttempts);
    this.coldHedgeTimer = execution.createTimer(this::hedgeColdAttempt);
    this.linkTimer = execution.createTimer(this::checkLinkWait);
  }

  static QueryException createNoWorkerError() {
    return new QueryException(
        SqlState.CANNOT_CONNECT_NOW,
        "no worker was available within timeout_millis=" + NO_WORKER_TIMEOUT.toMillis());
  }

  CostModel getCostModel() {
    return costModel;
  }

  String getTenant() {
    return query.tenant();
  }

  PrunedQuery getPrunedQuery() {
    return query.pruned();
  }

  ClientMemory.Account getResultMemory() {
    return query.request().resultMemory();
  }

  Mailbox getMailbox() {
    return execution.getMailbox();
  }

  QueryRecord getRecord() {
    return record;
  }

  /** Leaves the idle state: begins an attempt, or waits until one is possible. */
  void beginAttempt() {
    ClusterView view = context.membership().getView();
    if (view.workers().getWorkerCount() == 0) {
      waitForViewChange(State.AWAITING_WORKER, workerTimer, NO_WORKER_TIMEOUT.toNanos());
    } else if (!retryPolicy.getWorkerLosses().allowsAttempt(view)) {
      waitForViewChange(State.AWAITING_REJOIN, rejoinTimer, WorkerLosses.REJOIN_TIMEOUT_NANOS);
    } else {
      changeState(State.ATTEMPTING);
      addAttempt(placeAttempt(view));
    }
  }

  /** Stops all attempts for good. Idempotent. */
  void stopAttempts() {
    if (state != State.STOPPED) {
      changeState(State.STOPPED);
      delivery.releaseAttempt();
      stopAttemptsExcept(null);
    }
  }

  void handleViewChange() {
    ClusterView view = context.membership().getView();
    if ((state == State.AWAITING_WORKER && view.workers().getWorkerCount() > 0)
        || (state == State.AWAITING_REJOIN && retryPolicy.getWorkerLosses().allowsAttempt(view))) {
      resumeAttempts();
    }
  }

  WorkerLosses getWorkerLosses() {
    return retryPolicy.getWorkerLosses();
  }

  /** Serves the client's demand for a further chunk. */
  void handleDemand() {
    if (state == State.SUSPENDED) {
      resumeAttempts();
    } else {
      delivery.deliverResult();
    }
  }

  /** Records that {@code attempt} holds its reservations, and returns what its workers share. */
  AttemptDefinition handleStart(Attempt attempt, List<NodeAddress> workers) {
    admissionWait.endWait(true);
    Placement placement = attempt.getPlacement();
    record.recordStart(attempt.getAttemptId(), placement);
    if (!findColdWorkers(attempt, context.membership().getView()).isEmpty()) {
      coldHedgeTimer.startTimer(HedgePolicy.COLD_WORKER_DELAY_NANOS);
    }
    if (retryPolicy.hasWaitedForLinks() && workers.size() > 1) {
      linkTimer.startTimer(retryPolicy.computeRemainingLinkWait(placement));
    }
    return new AttemptDefinition(
        attempt.getAttemptId(),
        placement.form().plan(),
        query.parameters(),
        query.request().session().formatSettings(),
        query.tenant(),
        workers,
        placement.partitionCount(),
        placement.maxReaderCount(),
        placement.scans(),
        costModel.computeInitialCpuNanos(placement),
        admission.isPredictedLight(placement),
        query.isAnalyzed() || !placement.isInteractive(),
        query.request().session().reusesPartialResults());
  }

  Assignment createAssignment(AttemptDefinition definition, Placement placement, int workerIndex) {
    return new Assignment(
        definition,
        workerIndex,
        admission.computeDemand(placement, workerIndex),
        placement.shares().get(workerIndex).splits(),
        workerIndex == 0
            ? new ResultDefinition(
                query.request().format(), delivery.getDeliveredTotals(), query.virtualRows())
            : null);
  }

  void handleResultProgress(Attempt attempt) {
    if (!delivery.isCommitted()) {
      if (attempt.getResult().tryHoldBack()) {
        attempt.sendResultCredit();
        return;
      }
      stopAttemptsExcept(attempt);
      delivery.commitAttempt(attempt, error -> handleResultFailure(attempt, error));
    }
    delivery.deliverResult();
  }

  /** Frees the memory of {@code attempt} without its client's notice. */
  void handleRevocation(Attempt attempt) {
    if (delivery.isCommitted()) {
      delivery.startSpooling();
    } else {
      handleRefusal(attempt);
    }
  }

  /** Replaces an attempt that a worker has refused or aborted with one that queues. */
  void handleRefusal(Attempt attempt) {
    boolean wasCommitted = delivery.isCommitted();
    if (!wasCommitted && !attempt.isQueued()) {
      record.recordRefusal();
    }
    admission.recordRefusal(attempt);
    removeAttempt(attempt);
    if (!wasCommitted) {
      addAttempt(attempt.getPlacement());
    } else if (!delivery.canResume()) {
      execution.failQuery(
          new QueryException(
              SqlState.INSUFFICIENT_RESOURCES,
              "other queries needed this query's memory after row_count=%d rows were delivered, and a parallel result without ORDER BY cannot resume"
                  .formatted(delivery.getDeliveredTotals().rowCount())));
    } else if (execution.hasDemand()) {
      resumeAttempts();
    } else {
      changeState(State.IDLE);
      changeState(State.SUSPENDED);
    }
  }

  /**
   * Retries or fails the query.
   *
   * @param isPlanned whether one of the attempt's workers had announced that it stops
   */
  void handleFailure(Attempt attempt, QueryException error, boolean isPlanned) {
    removeAttempt(attempt);
    if (RetryPolicy.isTransient(error) && !liveAttempts.isEmpty()) {
      beginWaitIfAllQueued();
      handleSuspicion();
      return;
    }
    if (RetryPolicy.needsNewSnapshot(error) && !delivery.hasDeliveredRows()) {
      retryPolicy.recordChangedFile(attempt.getPlacement());
      execution.retryOnNewSnapshot(query.pruned().statement(), error);
      return;
    }
    if (!delivery.hasDeliveredRows()
        && isUnreadableValue(error)
        && query.pruned().readsShardKeys()
        && retryPolicy.tryChargeAttempt()) {
      execution.retryWithoutShards();
      return;
    }
    long delayNanos =
        delivery.canResume()
            ? retryPolicy.computeRetryDelay(error, attempt.getPlacement(), isPlanned)
            : RetryPolicy.NO_RETRY;
    if (delayNanos == RetryPolicy.NO_RETRY) {
      execution.failQuery(error);
      return;
    }
    context.counters().retryCount().increment();
    changeState(State.IDLE);
    if (delayNanos == 0) {
      beginAttempt();
    } else {
      changeState(State.BACKING_OFF);
      backoffTimer.startTimer(delayNanos);
    }
  }

  /**
   * Handles a result that does not verify, or that the coordinator cannot hold. The second is
   * final, because a retry would only take more of the workers' memory from other tenants.
   */
  void handleResultFailure(Attempt attempt, QueryException error) {
    if (error.getSqlState() == SqlState.OUT_OF_MEMORY) {
      execution.failQuery(error);
    } else {
      handleFailure(attempt, error, false);
    }
  }

  void recordWorkerError(Member worker, QueryException error) {
    retryPolicy.recordWorkerError(worker, error);
    if (StatisticsContradiction.parseError(error)
        instanceof StatisticsContradiction contradiction) {
      context.catalog().distrustWriter(contradiction);
    }
    if (error.getSqlState() == SqlState.UNDEFINED_FILE) {
      retryPolicy.getMissingFiles().recordMissingFile(worker, query.pruned().splits());
    }
  }

  /** Records that a link between the workers of {@code attempt} has failed. */
  void recordLinkFailure(Attempt attempt) {
    // A committed attempt may have been waiting for its client.
    retryPolicy.recordLinkWait(
        attempt.getStalls().hasProgressed(),
        delivery.isCommitted() ? 0 : computeWaitNanos(attempt),
        attempt.getPlacement());
  }

  /** Ends an attempt whose wait, after those for failed links, exceeds the limit of their sum. */
  private void checkLinkWait() {
    Attempt attempt = liveAttempts.getLast();
    if (delivery.isCommitted() || !attempt.isRunning() || attempt.getStalls().hasProgressed()) {
      return;
    }
    long remainingNanos =
        retryPolicy.computeRemainingLinkWait(attempt.getPlacement()) - computeWaitNanos(attempt);
    if (remainingNanos > 0) {
      linkTimer.startTimer(remainingNanos);
      return;
    }
    recordLinkFailure(attempt);
    handleFailure(
        attempt,
        new QueryException(
            SqlState.CONNECTION_FAILURE,
            "links between workers have failed, and the next attempt has made no progress"),
        false);
  }

  private long computeWaitNanos(Attempt attempt) {
    return attempt.getStalls().computeWaitNanos(context.runtime().clock().getNanos());
  }

  private static boolean isUnreadableValue(QueryException error) {
    return switch (error.getSqlState()) {
      case DATA_CORRUPTED, DATATYPE_MISMATCH, NUMERIC_VALUE_OUT_OF_RANGE, FEATURE_NOT_SUPPORTED ->
          true;
      default -> false;
    };
  }

  /** Begins a further attempt on other workers if every live one waits for a suspected worker. */
  void handleSuspicion() {
    ClusterView view = context.membership().getView();
    if (!delivery.isCommitted()
        && HedgePolicy.needsHedgeForSuspicion(liveAttempts, view)
        && hedgePolicy.tryChargeHedge(liveAttempts.getLast())) {
      addAttempt(placeAttempt(view));
    }
  }

  /**
   * Fails the query if one attempt's usage exceeds a limit. Work that a fault has lost does not
   * count.
   */
  void checkLimits(long scannedRowCount, long cpuNanos) {
    QueryLimits limits = context.settings().limits();
    if (scannedRowCount > limits.maxScannedRowCount()) {
      failOnLimit("max_query_scanned_rows", limits.maxScannedRowCount(), scannedRowCount);
    } else if (limits.maxCpuNanos() != QueryLimits.NO_LIMIT && cpuNanos > limits.maxCpuNanos()) {
      failOnLimit("max_query_cpu_millis", limits.maxCpuNanos() / 1_000_000, cpuNanos / 1_000_000);
    }
  }

  /** Ends what belongs to the current state, and enters {@code next}. */
  private void changeState(State next) {
    switch (state) {
      case AWAITING_WORKER, AWAITING_REJOIN -> {
        workerTimer.cancelTimer();
        rejoinTimer.cancelTimer();
        context.workerWaiters().remove(record.getSequenceId());
      }
      case ATTEMPTING -> {
        coldHedgeTimer.cancelTimer();
        linkTimer.cancelTimer();
        admissionWait.endWait(false);
      }
      case BACKING_OFF -> backoffTimer.cancelTimer();
      case IDLE, SUSPENDED, STOPPED -> {}
    }
    state = state.transitionTo(next);
  }

  private void resumeAttempts() {
    changeState(State.IDLE);
    beginAttempt();
  }

  private void waitForViewChange(State waitingState, MailboxTimer timer, long timeoutNanos) {
    changeState(waitingState);
    record.recordWait();
    timer.startTimer(timeoutNanos);
    // The registration precedes the second look at the view, so a joining worker is not missed.
    context.workerWaiters().put(record.getSequenceId(), this);
    handleViewChange();
  }

  private void hedgeColdAttempt() {
    if (liveAttempts.size() == 1 && !delivery.isCommitted()) {
      ClusterView view = context.membership().getView();
      Set<Member> coldWorkers = findColdWorkers(liveAttempts.getFirst(), view);
      if (!coldWorkers.isEmpty() && hedgePolicy.tryChargeHedge(liveAttempts.getFirst())) {
        addAttempt(placeAttempt(view.excludeWorkers(coldWorkers)));
      }
    }
  }

  /** A resumed result needs the plan form that began it, so it stays where it is. */
  private Set<Member> findColdWorkers(Attempt attempt, ClusterView view) {
    return delivery.hasDeliveredRows()
        ? Set.of()
        : QueryPlacer.findColdWorkers(attempt.getPlacement(), view);
  }

  private Placement placeAttempt(ClusterView fullView) {
    ClusterView view =
        fullView
            .excludeWorkers(retryPolicy.getAvoidedWorkers())
            .excludeWorkers(retryPolicy.getMissingFiles().getExcludedWorkers());
    long randomBits = VectorHasher.hashLong(record.getSequenceId() + hedgePolicy.getHedgeCount());
    // Only one instance repeats the order of an unsorted result.
    return delivery.getDeliveredForm() == query.pruned().statement().getSingleStageForm()
            || retryPolicy.avoidsLinks()
        ? context.placer().placeSingleInstance(query.pruned(), view, randomBits)
        : context
            .placer()
            .placeQuery(
                query.pruned(), query.request().session().partitionCount(), view, randomBits)
            .reducePartitions(retryPolicy.getMemoryFailureCount());
  }

  private void addAttempt(Placement placement) {
    Attempt attempt = new Attempt(context, this, placement, delivery.getDeliveredTotals());
    liveAttempts.add(attempt);
    ReservationSequence reservations = admission.planReservations(attempt);
    attempt.beginAttempt(reservations);
    if (reservations != null) {
      beginWaitIfAllQueued();
    }
  }

  private void beginWaitIfAllQueued() {
    if (liveAttempts.stream().allMatch(Attempt::isQueued)) {
      admissionWait.beginWait(admission.getQueueKey(liveAttempts.getLast().getPlacement()));
    }
  }

  private void removeAttempt(Attempt attempt) {
    liveAttempts.remove(attempt);
    attempt.stopAttempt();
    delivery.releaseAttempt();
  }

  private void stopAttemptsExcept(@Nullable Attempt survivor) {
    for (int index = liveAttempts.size() - 1; index >= 0; index--) {
      if (liveAttempts.get(index) != survivor) {
        liveAttempts.remove(index).stopAttempt();
      }
    }
  }

  private void failAfterWorkerLosses() {
    execution.failQuery(retryPolicy.getWorkerLosses().createError());
  }

  private void failOnLimit(String limitName, long limit, long value) {
    execution.failQuery(
        new QueryException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "query exceeds %s=%d: used=%d".formatted(limitName, limit, value)));
  }
}
