package io.sluice.cluster.coordinator;

import io.sluice.cluster.admission.AttemptDemand;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PrunedQuery;
import io.sluice.cluster.placement.SpeedComparison;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.ChunkMessage;
import io.sluice.cluster.protocol.DeliveryMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One attempt of a query on a fixed set of worker sessions. Confined to the query's mailbox. */
final class Attempt {
  private enum State implements MachineState<State> {
    NEW,
    /** It waits for its turn in the admission queue, and no worker knows of it. */
    QUEUED,
    /** It queues for its workers' memory, and none of them runs it. */
    RESERVING,
    RUNNING,
    /** Its whole result has arrived, so no failure affects it any more. */
    COMPLETE,
    /** It stays registered until each worker has reported its final usage or has left. */
    STOPPING,
    ENDED;

    @Override
    public boolean hasTransitionTo(State next) {
      return switch (this) {
        case NEW -> next == QUEUED || QUEUED.hasTransitionTo(next);
        case QUEUED -> next == RESERVING || next == RUNNING || next == STOPPING;
        case RESERVING -> next == RUNNING || next == STOPPING;
        case RUNNING -> next == COMPLETE || next == STOPPING;
        case COMPLETE -> next == STOPPING;
        case STOPPING -> next == ENDED;
        case ENDED -> false;
      };
    }
  }

  private final CoordinatorContext context;
  private final AttemptSupervisor supervisor;
  private final QueryRecord record;
  private final Placement placement;
  private final long attemptId;

  private final ResultBuffer result;
  private final AttemptCharge charge;
  private final AttemptLoad load;

  /** The workers' last reports, if there are enough to compare. */
  private final List<AttemptUsage> finalUsages = new ArrayList<>(0);

  private final StallTracker stalls = new StallTracker();

  /**
   * The last report of each worker that runs the attempt; null before its start and after its end.
   */
  private final @Nullable AttemptUsage[] usages;

  private State state = State.NEW;
  private @Nullable MemoryReservations reservations;
  private @Nullable Runnable settlementAction;
  private int runningWorkerCount;
  private long cpuNanos;
  private long scannedRowCount;
  private long reusedRowCount;
  private boolean isProfiled;
  private boolean hasCompleted;

  private long startNanos;
  private long lastProgressNanos;

  Attempt(
      CoordinatorContext context,
      AttemptSupervisor supervisor,
      Placement placement,
      ResultTotals deliveredPrefix) {
    this.context = context;
    this.supervisor = supervisor;
    this.record = supervisor.getRecord();
    this.placement = placement;

    this.attemptId = context.allocateId();
    this.charge =
        new AttemptCharge(
            context.admissionQueue(),
            supervisor.getCostModel().getUsageHistory(),
            supervisor.getTenant(),
            placement);
    this.result =
        new ResultBuffer(context.runtime().pool(), supervisor.getResultMemory(), deliveredPrefix);

    this.usages = new AttemptUsage[placement.shares().size()];
    this.load = new AttemptLoad(placement, supervisor.getCostModel());
  }

  long getAttemptId() {
    return attemptId;
  }

  Placement getPlacement() {
    return placement;
  }

  ResultBuffer getResult() {
    return result;
  }

  long getCpuNanos() {
    return cpuNanos;
  }

  AttemptCharge getCharge() {
    return charge;
  }

  StallTracker getStalls() {
    return stalls;
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  boolean isQueued() {
    return state == State.QUEUED || state == State.RESERVING;
  }

  /** Runs {@code action} in the query's mailbox. Any thread may call this. */
  void submitAction(Runnable action) {
    supervisor.getMailbox().submitAction(action);
  }

  /** Returns whether the attempt may begin at once. Otherwise its supervisor learns of its turn. */
  boolean requestTurn(AttemptDemand demand) {
    if (charge.requestAdmission(demand, () -> submitAction(this::handleTurn))) {
      return true;
    }
    state = state.transitionTo(State.QUEUED);
    load.setQueued(true);
    context.attempts().put(attemptId, this);
    // A worker may have failed between the placement and the registration.
    submitAction(this::checkQueuedWorkers);
    return false;
  }

  /** Acquires {@code newReservations}, if any, and then starts the workers. */
  void beginAttempt(@Nullable MemoryReservations newReservations) {
    reservations = newReservations;
    load.setQueued(false);
    context.attempts().put(attemptId, this);
    if (newReservations == null) {
      startWorkers();
      return;
    }
    state = state.transitionTo(State.RESERVING);
    charge.setRunnable(false);
    newReservations.requestReservations();
    placement.shares().forEach(share -> checkMember(share.worker()));
  }

  void handleGrant(NodeAddress worker) {
    if (state != State.RESERVING || !Objects.requireNonNull(reservations).recordGrant(worker)) {
      return;
    }
    if (hasDrainingWorker() && context.membership().getView().hasActiveWorker()) {
      // The worker might exit after rows have left, when a retry is no longer always possible.
      supervisor.handleFailure(
          this,
          new QueryException(
              SqlState.CONNECTION_FAILURE, "a worker began to drain while the query was queued"),
          true);
    } else {
      charge.setRunnable(true);
      startWorkers();
    }
  }

  void handleRevocation() {
    if (state == State.RESERVING || state == State.RUNNING) {
      supervisor.handleRevocation(this);
    }
  }

  /** Lets a draining worker finish although the client does not read. */
  void handleDrain() {
    if (state == State.RUNNING && hasDrainingWorker()) {
      supervisor.spoolIfCommitted();
    }
  }

  void handleSlowWorkers() {
    if (state == State.RESERVING || state == State.RUNNING) {
      supervisor.handleSlowWorkers();
    } else {
      checkQueuedWorkers();
    }
  }

  /** Tells the workers that still run the attempt that it delivers rows. */
  void reportDelivery(boolean isClientBlocked) {
    charge.setClientBlocked(isClientBlocked);
    for (int index = 0; index < usages.length && state == State.RUNNING; index++) {
      if (usages[index] != null) {
        getWorker(index).sendMessage(new DeliveryMessage(attemptId, isClientBlocked));
      }
    }
  }

  void handleChunk(ChunkMessage message) {
    if (state != State.RUNNING) {
      return;
    }
    try {
      if (!result.addPart(message)) {
        return;
      }
    } catch (QueryException error) {
      supervisor.handleResultFailure(this, error);
      return;
    }
    supervisor.handleResultProgress(this);
  }

  void sendResultCredit() {
    long credit = state == State.RUNNING ? result.takeCredit() : 0;
    if (credit > 0) {
      getWorker(0).sendMessage(new AttemptControlMessage(attemptId, credit));
    }
  }

  void handleProgress(AttemptUsage usage) {
    if (recordUsage(usage) && state == State.RUNNING) {
      lastProgressNanos = context.runtime().clock().getNanos();
      stalls.recordWork(lastProgressNanos);
      supervisor.handleActivity(getWorker(usage.workerIndex()), usage.activity());
      load.recordProgress(usage.workerIndex(), usage.isRunnable(), cpuNanos);
      charge.recordProgress(usage, cpuNanos);
      if (usages.length > 1 && !placement.usesLocalPriority(cpuNanos)) {
        getWorker(usage.workerIndex())
            .reportRemoteCpu(attemptId, placement.scaleCpuNanos(cpuNanos) - usage.cpuNanos());
      }
      supervisor.checkLimits(scannedRowCount, cpuNanos);
    }
  }

  void handleEnd(EndMessage message) {
    if (!recordUsage(message.usage())) {
      return;
    }
    record.addFinalReport(message);
    if (message.outcome() instanceof EndMessage.Completed) {
      PrunedQuery pruned = supervisor.getPrunedQuery();
      pruned
          .statement()
          .getRowCost()
          .recordAttempt(
              pruned.tenant(),
              placement.shares().getFirst().estimatedRowCount(),
              message.usage().scannedRowCount(),
              message.usage().cpuNanos());
      supervisor
          .getCostModel()
          .recordCompletion(
              supervisor.getTenant(),
              placement,
              message.usage().cpuNanos(),
              cpuNanos,
              message.usage().scannedRowCount());
    }
    charge.recordEnd(message.usage());
    if (usages.length >= SpeedComparison.MIN_WORKER_COUNT) {
      finalUsages.add(message.usage());
    }
    removeWorker(message.usage().workerIndex());
    if (isLive()) {
      supervisor.checkLimits(scannedRowCount, cpuNanos);
    }
    if (state == State.RUNNING) {
      handleOutcome(getWorker(message.usage().workerIndex()), message.outcome());
    }
    settleIfEnded();
  }

  /** Reacts if the attempt waits for {@code member}, which is suspected or has left. */
  void handleMemberFailure(Member member, String reason) {
    if (isLive() && member.getDescription().role().isWorker() && !member.isDraining()) {
      // Any worker may supply the extracts that the attempt waits for.
      supervisor.recordFault(describeFailure(member, reason));
    }
    int workerIndex = findRunningWorker(member);
    if (workerIndex < 0 && !(state == State.RESERVING && usesWorker(member))) {
      checkQueuedWorkers();
      return;
    }
    if (member.getState() != Member.State.LEFT) {
      if (isLive()) {
        supervisor.handleSuspicion();
      }
      return;
    }
    if (workerIndex >= 0) {
      recordUsage(clearMemory(Objects.requireNonNull(usages[workerIndex])));
      record.recordWorkerLoss(member.getNodeId());
      removeWorker(workerIndex);
      supervisor
          .getWorkerLosses()
          .recordLoss(
              member,
              context.runtime().clock().getNanos() - startNanos,
              member.getLastStatusNanos() - lastProgressNanos);
    }
    if (state == State.RESERVING || state == State.RUNNING) {
      supervisor.handleFailure(
          this,
          new QueryException(SqlState.CONNECTION_FAILURE, describeFailure(member, reason)),
          member.isDraining());
    }
    settleIfEnded();
  }

  /** Returns whether the attempt cannot progress without a suspected worker. */
  boolean waitsForSuspect() {
    for (int index = 0; index < usages.length; index++) {
      if ((usages[index] != null || state == State.RESERVING)
          && getWorker(index).getState() == Member.State.SUSPECTED) {
        return true;
      }
    }
    return false;
  }

  /** Returns the workers on which the attempt waits for a stalled read. */
  Set<Member> findStalledWorkers() {
    return Arrays.stream(usages)
        .filter(usage ->
            usage != null && usage.activity() == AttemptUsage.Activity.WAITING_FOR_STALLED_READ)
        .map(usage -> getWorker(Objects.requireNonNull(usage).workerIndex()))
        .collect(Collectors.toSet());
  }

  /** Returns the share of its rows that {@code worker} has scanned, or 1 if it has no part left. */
  double estimateProgress(Member worker) {
    int index = findRunningWorker(worker);
    if (index < 0) {
      return isQueued() && usesWorker(worker) ? 0 : 1;
    }
    AttemptUsage usage = Objects.requireNonNull(usages[index]);
    return (double) (usage.scannedRowCount() + usage.reusedRowCount())
        / (double) Math.max(1, placement.shares().get(index).estimatedRowCount());
  }

  /** Returns whether the attempt runs on {@code worker}, or is queued for it. */
  boolean waitsForWorker(Member worker) {
    return findRunningWorker(worker) >= 0 || estimateProgress(worker) == 0;
  }

  /** Cancels the attempt wherever it still runs or waits, and drops its result. Idempotent. */
  void stopAttempt() {
    if (!isLive()) {
      return;
    }
    State previous = state;
    state = state.transitionTo(State.STOPPING);
    result.releaseMemory();
    charge.releaseAll();
    if (previous == State.RUNNING) {
      cancelWorkers();
    } else if (previous != State.COMPLETE) {
      abandonUnstartedWorkers(0);
    }
    settleIfEnded();
  }

  /** Runs {@code action} once the attempt is stopped and no worker runs it any more. */
  void setSettlementAction(Runnable action) {
    settlementAction = action;
  }

  private boolean isLive() {
    return state != State.STOPPING && state != State.ENDED;
  }

  static String describeFailure(Member member, String reason) {
    return "worker %s at %s failed: %s".formatted(member.getNodeId(), member.getAddress(), reason);
  }

  private void handleOutcome(Member worker, EndMessage.Outcome outcome) {
    switch (outcome) {
      case EndMessage.Stopped _ -> {}
      case EndMessage.Refused _ -> supervisor.handleRefusal(this);
      case EndMessage.Failed(QueryException error) -> {
        supervisor.recordWorkerError(this, worker, error);
        supervisor.handleFailure(this, error, hasDrainingWorker());
      }
      case EndMessage.Completed completion -> {
        try {
          result.completeResult(completion);
        } catch (QueryException error) {
          supervisor.handleResultFailure(this, error);
          return;
        }
        state = state.transitionTo(State.COMPLETE);
        load.recordCompletion();
        charge.releaseAll();
        hasCompleted = true;

        cancelWorkers();
        supervisor.handleResultProgress(this);
      }
    }
  }

  private void handleTurn() {
    if (state == State.QUEUED) {
      supervisor.handleTurn(this);
    }
  }

  private void checkQueuedWorkers() {
    if (state == State.QUEUED) {
      supervisor.checkQueuedAttempt(this);
    }
  }

  private void startWorkers() {
    List<NodeAddress> addresses = new ArrayList<>(usages.length);
    for (Placement.Share share : placement.shares()) {
      addresses.add(share.worker().getAddress());
    }
    AttemptDefinition definition = supervisor.handleStart(this, addresses);
    isProfiled = definition.isProfiled();
    state = state.transitionTo(State.RUNNING);
    startNanos = context.runtime().clock().getNanos();
    lastProgressNanos = startNanos;
    stalls.recordStart(startNanos);

    try {
      for (int index = 0; index < usages.length; index++) {
        Member worker = getWorker(index);
        worker.sendAssignment(
            supervisor.createAssignment(definition, placement, index, charge.hasBacklog()),
            supervisor.getResultMemory());
        usages[index] = AttemptUsage.createEmpty(attemptId, index);
        runningWorkerCount++;
        record.addUsageSource();
        checkMember(worker);
      }
    } finally {
      if (runningWorkerCount < usages.length) {
        abandonUnstartedWorkers(runningWorkerCount);
      }
    }
  }

  /** Covers a failure that was announced before this attempt began to wait for {@code member}. */
  private void checkMember(Member member) {
    Member.State memberState = member.getState();
    if (memberState == Member.State.LEFT || memberState == Member.State.SUSPECTED) {
      submitAction(() -> handleMemberFailure(member, "its session has ended"));
    }
  }

  private void abandonUnstartedWorkers(int firstIndex) {
    if (reservations != null) {
      reservations.cancelReservations();
    }
    for (int index = firstIndex; index < usages.length; index++) {
      load.removeWorker(index);
    }
  }

  private void cancelWorkers() {
    for (int index = 0; index < usages.length; index++) {
      if (usages[index] != null) {
        boolean isDeferrable =
            state == State.COMPLETE
                && placement.shares().get(index).estimatedRowCount() == 0
                && !isProfiled;
        getWorker(index)
            .sendMessage(
                isDeferrable
                    ? AttemptControlMessage.createDeferrableCancel(attemptId)
                    : AttemptControlMessage.createCancel(attemptId));
      }
    }
  }

  /** Applies a report, and returns false if its worker no longer runs the attempt. */
  private boolean recordUsage(AttemptUsage usage) {
    AttemptUsage previous = usages[usage.workerIndex()];
    if (previous == null) {
      return false;
    }
    usages[usage.workerIndex()] = usage;
    cpuNanos += usage.cpuNanos() - previous.cpuNanos();
    scannedRowCount += usage.scannedRowCount() - previous.scannedRowCount();
    reusedRowCount += usage.reusedRowCount() - previous.reusedRowCount();
    record.addUsage(previous, usage);
    return true;
  }

  private static AttemptUsage clearMemory(AttemptUsage usage) {
    return new AttemptUsage(
        usage.attemptId(),
        usage.workerIndex(),
        usage.cpuNanos(),
        usage.scannedRowCount(),
        usage.reusedRowCount(),
        usage.cacheHitCount(),
        usage.cacheLoadCount(),
        0,
        usage.activity(),
        usage.peakMemoryBytes(),
        false);
  }

  private void removeWorker(int workerIndex) {
    usages[workerIndex] = null;
    record.recordWorkerEnd(attemptId, workerIndex);
    runningWorkerCount--;
    load.removeWorker(workerIndex);
    record.removeUsageSource();
  }

  private void settleIfEnded() {
    if (state == State.STOPPING && runningWorkerCount == 0) {
      state = state.transitionTo(State.ENDED);
      context.attempts().remove(attemptId);
      if (hasCompleted) {
        charge.recordFinalUsage(cpuNanos);
        if (!finalUsages.isEmpty()) {
          SpeedComparison.compareWorkers(placement, finalUsages);
        }
      }
      // The placement map must not depend on which states are cached.
      long rowCount = scannedRowCount + reusedRowCount;
      context.placer().recordAttempt(supervisor.getPrunedQuery(), rowCount);
      if (settlementAction != null) {
        settlementAction.run();
      }
    }
  }

  private int findRunningWorker(Member member) {
    for (int index = 0; index < usages.length; index++) {
      if (usages[index] != null && getWorker(index) == member) {
        return index;
      }
    }
    return -1;
  }

  private boolean usesWorker(Member worker) {
    return placement.shares().stream().anyMatch(share -> share.worker() == worker);
  }

  private boolean hasDrainingWorker() {
    return placement.shares().stream().anyMatch(share -> share.worker().isDraining());
  }

  private Member getWorker(int workerIndex) {
    return placement.shares().get(workerIndex).worker();
  }
}
