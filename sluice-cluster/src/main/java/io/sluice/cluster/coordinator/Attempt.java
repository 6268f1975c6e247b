package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.ChunkMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultTotals;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a query on a fixed set of worker sessions. Confined to the query's mailbox.
 *
 * <p>An attempt is live until it fails or its supervisor stops it. It then stays registered until
 * each started worker has reported its end or has left, so that the query's usage is complete.
 */
final class Attempt {
  private final CoordinatorContext context;
  private final AttemptSupervisor supervisor;
  private final QueryRecord record;
  private final Placement placement;
  private final long attemptId;
  private final ResultBuffer result;

  /**
   * The last report of each worker that runs the attempt; null before its start and after its end.
   */
  private final @Nullable AttemptUsage[] usages;

  private @Nullable ReservationSequence reservations;
  private @Nullable Member awaitedGrantor;
  private @Nullable Runnable settlementAction;
  private int runningWorkerCount;
  private long cpuNanos;
  private long scannedRowCount;
  private boolean isFullyStarted;
  private boolean isCancelSent;
  private boolean isLive = true;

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
    this.result = new ResultBuffer(context.runtime().pool(), deliveredPrefix);
    this.usages = new AttemptUsage[placement.shares().size()];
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

  /** Runs {@code action} in the query's mailbox. Any thread may call this. */
  void submitAction(Runnable action) {
    supervisor.getMailbox().submitAction(action);
  }

  /** Acquires {@code sequence}, if any, and then starts the workers. */
  void beginAttempt(@Nullable ReservationSequence sequence) {
    reservations = sequence;
    context.attempts().put(attemptId, this);
    acquireNextResource();
  }

  void handleGrant() {
    if (awaitedGrantor != null) {
      acquireNextResource();
    }
  }

  void handleChunk(ChunkMessage message) {
    if (!isLive) {
      return;
    }
    try {
      result.addChunk(message.sequence(), message.chunk());
    } catch (QueryException error) {
      supervisor.handleFailure(this, error, false);
      return;
    }
    supervisor.handleResultProgress(this);
  }

  void sendResultCredit() {
    long credit = isLive ? result.takeCredit() : 0;
    if (credit > 0) {
      getWorker(0).sendMessage(new AttemptControlMessage(attemptId, credit));
    }
  }

  void handleProgress(AttemptUsage usage) {
    if (recordUsage(usage) && isLive) {
      if (usages.length > 1) {
        getWorker(usage.workerIndex()).reportRemoteCpu(attemptId, cpuNanos - usage.cpuNanos());
      }
      supervisor.checkLimits(scannedRowCount);
    }
  }

  void handleEnd(EndMessage message) {
    if (!recordUsage(message.usage())) {
      return;
    }
    record.addProfiles(attemptId, message.profiles());
    removeWorker(message.usage().workerIndex());
    if (isLive) {
      supervisor.checkLimits(scannedRowCount);
    }
    if (isLive) {
      handleOutcome(message.outcome());
    }
    settleIfEnded();
  }

  /** Reacts if the attempt waits for {@code member}, which is suspected or has left. */
  void handleMemberFailure(Member member, String reason) {
    int workerIndex = findRunningWorker(member);
    if (workerIndex < 0 && member != awaitedGrantor) {
      return;
    }
    if (member.getState() != Member.State.LEFT) {
      if (isLive) {
        supervisor.handleSuspicion();
      }
      return;
    }
    if (workerIndex >= 0) {
      recordUsage(clearMemory(Objects.requireNonNull(usages[workerIndex])));
      removeWorker(workerIndex);
    }
    if (isLive && !result.isComplete()) {
      String message =
          "worker %s at %s failed: %s".formatted(member.getNodeId(), member.getAddress(), reason);
      supervisor.handleFailure(
          this, new QueryException(SqlState.CONNECTION_FAILURE, message), member.isDraining());
    }
    settleIfEnded();
  }

  /** Returns whether the attempt cannot progress without a suspected worker. */
  boolean waitsForSuspect() {
    if (awaitedGrantor != null) {
      return awaitedGrantor.getState() == Member.State.SUSPECTED;
    }
    for (int index = 0; index < usages.length; index++) {
      if (usages[index] != null && getWorker(index).getState() == Member.State.SUSPECTED) {
        return true;
      }
    }
    return false;
  }

  /** Cancels the attempt wherever it still runs or waits, and drops its result. Idempotent. */
  void stopAttempt() {
    if (!isLive) {
      return;
    }
    isLive = false;
    result.releaseMemory();
    releaseWorkers();
    settleIfEnded();
  }

  /** Runs {@code action} once the attempt is stopped and no worker runs it any more. */
  void setSettlementAction(Runnable action) {
    settlementAction = action;
  }

  private void handleOutcome(EndMessage.Outcome outcome) {
    if (result.isComplete()) {
      return;
    }
    switch (outcome) {
      case EndMessage.Stopped _ -> {}
      case EndMessage.Refused _ -> supervisor.handleRefusal(this);
      case EndMessage.Failed(QueryException error) ->
          supervisor.handleFailure(this, error, hasDrainingWorker());
      case EndMessage.Completed completion -> {
        try {
          result.completeResult(completion);
        } catch (QueryException error) {
          supervisor.handleFailure(this, error, false);
          return;
        }
        releaseWorkers();
        supervisor.handleResultProgress(this);
      }
    }
  }

  private void acquireNextResource() {
    awaitedGrantor = reservations == null ? null : reservations.requestNextResource();
    if (awaitedGrantor == null) {
      startWorkers();
    } else {
      checkMember(awaitedGrantor);
    }
  }

  private void startWorkers() {

    List<NodeAddress> addresses = new ArrayList<>(usages.length);
    for (Placement.Share share : placement.shares()) {
      addresses.add(share.worker().getAddress());
    }
    AttemptDefinition definition = supervisor.handleStart(this, addresses);
    for (int index = 0; index < usages.length; index++) {
      Member worker = getWorker(index);
      worker.sendAssignment(supervisor.createAssignment(definition, placement, index));
      usages[index] = AttemptUsage.createEmpty(attemptId, index);
      runningWorkerCount++;
      addLoad(index, 1);
      checkMember(worker);
    }
    isFullyStarted = true;
  }

  /** Covers a failure that was announced before this attempt began to wait for {@code member}. */
  private void checkMember(Member member) {
    Member.State state = member.getState();
    if (state == Member.State.LEFT || state == Member.State.SUSPECTED) {
      submitAction(() -> handleMemberFailure(member, "its session has ended"));
    }
  }

  private void releaseWorkers() {
    awaitedGrantor = null;
    if (reservations != null) {
      reservations.releaseResources(isFullyStarted);
    }
    for (int index = 0; index < usages.length && !isCancelSent; index++) {
      if (usages[index] != null) {
        getWorker(index).sendMessage(AttemptControlMessage.createCancel(attemptId));
      }
    }
    isCancelSent = true;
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
    record.addUsage(previous, usage);
    return true;
  }

  private static AttemptUsage clearMemory(AttemptUsage usage) {
    return new AttemptUsage(
        usage.attemptId(), usage.workerIndex(), usage.cpuNanos(), usage.scannedRowCount(), 0);
  }

  private void removeWorker(int workerIndex) {
    usages[workerIndex] = null;
    record.recordWorkerEnd(attemptId, workerIndex);
    runningWorkerCount--;
    addLoad(workerIndex, -1);
  }

  private void addLoad(int workerIndex, int sign) {
    Placement.Share share = placement.shares().get(workerIndex);
    share.worker().addAttempts(sign);
    if (placement.isInteractive()) {
      share.worker().addInteractiveLoad(sign, sign * share.getWork());
    }
  }

  private void settleIfEnded() {
    if (!isLive
        && runningWorkerCount == 0
        && context.attempts().remove(attemptId) != null
        && settlementAction != null) {
      settlementAction.run();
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

  private boolean hasDrainingWorker() {
    return placement.shares().stream().anyMatch(share -> share.worker().isDraining());
  }

  private Member getWorker(int workerIndex) {
    return placement.shares().get(workerIndex).worker();
  }
}
