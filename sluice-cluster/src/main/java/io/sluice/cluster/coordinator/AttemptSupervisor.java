package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.CostModel;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the live attempts of one query on one snapshot, and passes their events to the classes that
 * admit, retry, hedge and deliver them. Confined to its mailbox.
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

  private final CoordinatorContext context;
  private final QueryExecution execution;
  private final QueryRecord record;
  private final PreparedQuery query;
  private final CostModel costModel;
  private final RetryPolicy retryPolicy;

  private final AdmissionWait admissionWait;
  private final MailboxTimer workerTimer;
  private final MailboxTimer rejoinTimer;
  private final MailboxTimer backoffTimer;

  private final List<Attempt> liveAttempts = new ArrayList<>(1);
  private final AttemptAdmission admission;
  private final ResultDelivery delivery;
  private final AttemptRetrier retrier;
  private final AttemptHedger hedger;
  private final LinkWatchdog linkWatchdog;
  private State state = State.IDLE;

  AttemptSupervisor(CoordinatorContext context, QueryExecution execution, PreparedQuery query) {
    this.context = context;
    this.execution = execution;
    this.record = execution.getRecord();
    this.query = query;
    query.request().resultMemory().assignOwner(query.tenant());
    this.costModel = query.pruned().statement().getCostModel();
    this.retryPolicy = execution.getRetryPolicy();

    this.admission = new AttemptAdmission(context, execution, query);
    this.delivery = new ResultDelivery(context, execution);
    this.admissionWait = execution.getAdmissionWait();
    this.workerTimer = execution.createTimer(() -> execution.failQuery(createNoWorkerError()));
    this.rejoinTimer = execution.createTimer(this::failAfterWorkerLosses);
    this.backoffTimer = execution.createTimer(this::resumeAttempts);
    this.retrier = new AttemptRetrier(context, execution, query.pruned(), delivery);
    this.hedger = new AttemptHedger(context.membership(), execution, this, delivery);
    this.linkWatchdog = new LinkWatchdog(context.runtime().clock(), execution, this, delivery);
  }

  static QueryException createNoWorkerError() {
    return new QueryException(
        SqlState.CANNOT_CONNECT_NOW,
        "no worker was available within timeout_millis="
            + FaultTimeouts.NO_WORKER_TIMEOUT.toMillis());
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

  List<Attempt> getLiveAttempts() {
    return Collections.unmodifiableList(liveAttempts);
  }

  /** Leaves the idle state: begins an attempt, or waits until one is possible. */
  void beginAttempt() {
    ClusterView view = context.membership().getView();
    if (view.workers().getWorkerCount() == 0) {
      waitForViewChange(
          State.AWAITING_WORKER, workerTimer, FaultTimeouts.NO_WORKER_TIMEOUT.toNanos());
    } else if (!retryPolicy.getWorkerLosses().allowsAttempt(view)) {
      waitForViewChange(State.AWAITING_REJOIN, rejoinTimer, FaultTimeouts.REJOIN_TIMEOUT.toNanos());
    } else {
      changeState(State.ATTEMPTING);
      queueAttempt(view);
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
    hedger.handleStart(attempt);
    linkWatchdog.handleStart(placement);
    execution.getProgressWatchdog().recordAttemptStart();
    if (placement.isInteractive()
        && query.virtualRows().isEmpty()
        && !delivery.hasDeliveredRows()) {
      context
          .shadows()
          .startAttempts(
              query.pruned(),
              context.membership().getView().ejections(),
              this::createShadowAssignment);
    }
    return defineAttempt(attempt.getAttemptId(), placement, workers);
  }

  private Assignment createShadowAssignment(Placement placement) {
    List<NodeAddress> workers = List.of(placement.shares().getFirst().worker().getAddress());
    return createAssignment(
        defineAttempt(context.allocateId(), placement, workers), placement, 0, false);
  }

  private AttemptDefinition defineAttempt(
      long attemptId, Placement placement, List<NodeAddress> workers) {
    return new AttemptDefinition(
        attemptId,
        placement.variant().plan(),
        query.parameters(),
        query.request().session().formatSettings(),
        query.tenant(),
        workers,
        placement.partitionCount(),
        placement.maxReaderCount(),
        placement.computeHashShares(),
        placement.scans(),
        costModel.computeInitialCpuNanos(placement),
        computePriorSeconds(),
        admission.isPredictedLight(placement),
        query.isAnalyzed() || !placement.isInteractive(),
        query.request().session().reusesPartialResults());
  }

  private byte computePriorSeconds() {
    long ageNanos = retryPolicy.isFirstAttempt() ? 0 : execution.getAgeNanos();
    return (byte) Math.min(Duration.ofNanos(ageNanos).toSeconds(), Byte.MAX_VALUE);
  }

  Assignment createAssignment(
      AttemptDefinition definition, Placement placement, int workerIndex, boolean isBacklogged) {
    return new Assignment(
        definition,
        workerIndex,
        admission.computeDemand(placement, workerIndex, isBacklogged),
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
      attempt.handleDrain();
    }
    delivery.deliverResult();
  }

  void spoolIfCommitted() {
    if (delivery.isCommitted()) {
      delivery.startSpooling();
    }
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
    if (!wasCommitted) {
      replaceAdmittedAttempt(attempt, attempt.getPlacement());
      return;
    }
    removeAttempt(attempt);
    if (!delivery.canResume()) {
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
    if (!RetryPolicy.isFault(error)) {
      // What the attempt waited for has answered, as with the news of a replaced file.
      execution.getProgressWatchdog().endWait();
    } else if (!isPlanned) {
      recordFault(error.getMessage());
    }
    if (RetryPolicy.isTransient(error) && !liveAttempts.isEmpty()) {
      beginWaitIfAllQueued();
      handleSuspicion();
      return;
    }
    long delayNanos = retrier.handleFailure(attempt.getPlacement(), error, isPlanned);
    if (delayNanos == RetryPolicy.NO_RETRY) {
      return;
    }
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

  /** Records that {@code worker} has ended {@code attempt} with {@code error}. */
  void recordWorkerError(Attempt attempt, Member worker, QueryException error) {
    if (error.getSqlState() == SqlState.CONNECTION_FAILURE) {
      linkWatchdog.recordLinkFailure(attempt);
    }
    retrier.recordWorkerError(worker, error);
  }

  /** Records what a live attempt has done on {@code worker} since its previous report. */
  void handleActivity(Member worker, AttemptUsage.Activity activity) {
    execution.getProgressWatchdog().recordReport(activity == AttemptUsage.Activity.PROGRESSING);
    if (activity == AttemptUsage.Activity.WAITING_FOR_STALLED_READ) {
      recordFault("the storage has not answered a read of worker " + worker.getNodeId());
    }
  }

  void recordFault(String description) {
    execution.getProgressWatchdog().recordFault(description);
  }

  /** Returns false while the query is queued for admission or held back by its client. */
  boolean waitsForWorkers() {
    return state != State.SUSPENDED
        && state != State.STOPPED
        && execution.hasFullDemand()
        && liveAttempts.stream().allMatch(Attempt::isRunning);
  }

  /** Returns a worker of the oldest attempt that keeps pausing while others do not, or null. */
  @Nullable Member findIntermittentWorker() {
    return liveAttempts.isEmpty()
        ? null
        : context
            .membership()
            .getView()
            .streamAvoidedWorkers()
            .filter(
                worker -> worker.isIntermittent() && liveAttempts.getFirst().waitsForWorker(worker))
            .findFirst()
            .orElse(null);
  }

  /** Ends the oldest attempt as if {@code intermittentWorker} had been evicted. */
  void failOldestAttempt(Member intermittentWorker) {
    handleFailure(
        liveAttempts.getFirst(),
        new QueryException(
            SqlState.CONNECTION_FAILURE,
            Attempt.describeFailure(intermittentWorker, "it keeps pausing")),
        false);
  }

  boolean waitsForSlowWorker() {
    return hedger.waitsForSlowWorker();
  }

  boolean tryLeaveSlowWorkers() {
    return hedger.tryLeaveSlowWorkers();
  }

  boolean tryHedgeStalledReads() {
    return hedger.tryHedgeStalledReads();
  }

  void handleSuspicion() {
    hedger.handleSuspicion();
  }

  void handleSlowWorkers() {
    hedger.handleSlowWorkers();
  }

  /** Stops the only live {@code attempt}, and begins another on the current workers. */
  void replaceAttempt(Attempt attempt) {
    removeAttempt(attempt);
    resumeAttempts();
  }

  /** Fails the query if one attempt's usage exceeds a limit. */
  void checkLimits(long scannedRowCount, long cpuNanos) {
    if (UsageLimits.findViolation(context.settings().limits(), scannedRowCount, cpuNanos)
        instanceof QueryException error) {
      execution.failQuery(error);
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
        hedger.cancelTimer();
        linkWatchdog.cancelTimer();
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
    execution.getProgressWatchdog().resumeTimer();
    // The registration precedes the second look at the view, so a joining worker is not missed.
    context.workerWaiters().put(record.getSequenceId(), this);
    handleViewChange();
  }

  private Placement placeAttempt(ClusterView fullView) {
    ClusterView view =
        fullView
            .excludeWorkers(retryPolicy.getAvoidedWorkers())
            .excludeWorkers(retryPolicy.getWorkerLosses().findFailingDomainWorkers(fullView))
            .excludeWorkers(retryPolicy.getMissingFiles().getExcludedWorkers())
            .excludeWorkers(execution.getHedgePolicy().findAvoidedWorkers(fullView));
    long randomBits =
        VectorHasher.hashLong(record.getSequenceId() + execution.getHedgePolicy().getHedgeCount());
    // Only one instance repeats the order of an unsorted result.
    return delivery.getDeliveredVariant() == query.pruned().statement().getSingleStageVariant()
            || retryPolicy.avoidsLinks()
        ? context.placer().placeSingleInstance(query.pruned(), view, randomBits)
        : context
            .placer()
            .placeQuery(
                query.pruned(), query.request().session().partitionCount(), view, randomBits)
            .reducePartitions(retryPolicy.getMemoryFailureCount());
  }

  /** Begins a hedge on workers of {@code view}. It does not queue, since a live attempt has. */
  void addAttempt(ClusterView view) {
    beginAdmittedAttempt(createAdmittedAttempt(placeAttempt(view)));
  }

  /** Starts {@code attempt}, whose turn has come, unless its placement or level is outdated. */
  void handleTurn(Attempt attempt) {
    ClusterView view = context.membership().getView();
    if (hasOutdatedWorker(attempt, view)
        || !attempt.getCharge().tryReviseDemand(admission.predictDemand(attempt.getPlacement()))) {
      requeueAttempt(attempt);
      return;
    }
    admissionWait.endWait(true);
    if (query.pruned().spansShards()) {
      // The holders were chosen for the load at the start of the wait.
      replaceAdmittedAttempt(attempt, placeAttempt(view));
    } else {
      beginAdmittedAttempt(attempt);
    }
  }

  /** Moves {@code attempt}, which waits for its turn, away from workers that get no attempts. */
  void checkQueuedAttempt(Attempt attempt) {
    if (hasOutdatedWorker(attempt, context.membership().getView())) {
      requeueAttempt(attempt);
    }
  }

  private static boolean hasOutdatedWorker(Attempt attempt, ClusterView view) {
    return !attempt.getPlacement().shares().stream()
        .allMatch(share -> view.workers().containsWorker(share.worker()));
  }

  /** The query keeps its age, and so its position among those of its tenant. */
  private void requeueAttempt(Attempt attempt) {
    removeAttempt(attempt);
    ClusterView view = context.membership().getView();
    if (view.workers().getWorkerCount() == 0) {
      resumeAttempts();
    } else {
      queueAttempt(view);
    }
  }

  private void queueAttempt(ClusterView view) {
    Placement placement = placeAttempt(view);
    Attempt attempt = createAttempt(placement);
    if (attempt.requestTurn(admission.predictDemand(placement))) {
      admissionWait.endWait(true);
      beginAdmittedAttempt(attempt);
    } else {
      admissionWait.beginWait(admission.getCapacityKey(placement));
    }
  }

  /** The new attempt is charged first, so that no other takes the capacity of the previous one. */
  private void replaceAdmittedAttempt(Attempt previous, Placement placement) {
    Attempt attempt = createAdmittedAttempt(placement);
    removeAttempt(previous);
    beginAdmittedAttempt(attempt);
  }

  private Attempt createAdmittedAttempt(Placement placement) {
    Attempt attempt = createAttempt(placement);
    attempt.getCharge().forceAdmission(admission.predictDemand(placement));
    return attempt;
  }

  private Attempt createAttempt(Placement placement) {
    Attempt attempt = new Attempt(context, this, placement, delivery.getDeliveredTotals());
    liveAttempts.add(attempt);
    return attempt;
  }

  private void beginAdmittedAttempt(Attempt attempt) {
    MemoryReservations reservations = admission.planReservations(attempt);
    attempt.beginAttempt(reservations);
    if (reservations != null) {
      beginWaitIfAllQueued();
    }
  }

  private void beginWaitIfAllQueued() {
    if (liveAttempts.stream().allMatch(Attempt::isQueued)) {
      admissionWait.beginWait(admission.getMemoryKey(liveAttempts.getLast().getPlacement()));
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
}
