package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.ReserveMessage;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Queues an attempt for its minimum of memory on all its workers at once. Confined to the query's
 * mailbox.
 *
 * <p>While a grant is missing, the attempt periodically returns those of the workers with greater
 * node ids, and requests them again once it has that grant. It thus waits for long only for a
 * worker that follows all that it holds, so attempts cannot deadlock. It keeps the others, so it
 * cannot starve.
 */
final class MemoryReservations {
  private static final long RETURN_INTERVAL_NANOS = 100_000_000;

  private enum State {
    UNREQUESTED,
    REQUESTED,
    GRANTED
  }

  private static final class Step {
    final Member worker;
    final ResourceDemand demand;
    State state = State.UNREQUESTED;

    Step(Member worker, ResourceDemand demand) {
      this.worker = worker;
      this.demand = demand;
    }
  }

  private final long attemptId;
  private final String tenant;
  private final MailboxTimer returnTimer;
  private final List<Step> steps = new ArrayList<>();

  /** The steps before this one are granted. */
  private int firstMissingIndex;

  MemoryReservations(
      QueryExecution execution,
      long attemptId,
      String tenant,
      Placement placement,
      IntFunction<ResourceDemand> demands) {
    this.attemptId = attemptId;
    this.tenant = tenant;
    this.returnTimer = execution.createTimer(this::returnLaterGrants);
    for (int index = 0; index < placement.shares().size(); index++) {
      steps.add(new Step(placement.shares().get(index).worker(), demands.apply(index)));
    }
    steps.sort(Comparator.comparing(step -> step.worker.getNodeId()));
  }

  /** Sends the requests that are neither pending nor granted. */
  void requestReservations() {
    for (Step step : steps.subList(firstMissingIndex, steps.size())) {
      if (step.state == State.UNREQUESTED) {
        step.state = State.REQUESTED;
        step.worker.sendMessage(
            new ReserveMessage(step.worker.getSessionId(), attemptId, tenant, step.demand));
      }
    }
  }

  /** Records the grant of the worker at {@code address}, and returns whether all are held. */
  boolean recordGrant(NodeAddress address) {
    for (Step step : steps) {
      if (step.state == State.REQUESTED && step.worker.getAddress().equals(address)) {
        step.state = State.GRANTED;
      }
    }
    int previousIndex = firstMissingIndex;
    while (findAwaitedStep() instanceof Step step && step.state == State.GRANTED) {
      firstMissingIndex++;
    }
    if (firstMissingIndex == steps.size()) {
      returnTimer.cancelTimer();
      return true;
    }
    if (firstMissingIndex > previousIndex) {
      requestReservations();
      returnTimer.startTimer(RETURN_INTERVAL_NANOS);
    } else if (!returnTimer.isRunning()) {
      returnTimer.startTimer(RETURN_INTERVAL_NANOS);
    }
    return false;
  }

  /** Releases what is held or requested, for an attempt that will not start. */
  void cancelReservations() {
    returnTimer.cancelTimer();
    steps.stream().filter(step -> step.state != State.UNREQUESTED).forEach(this::cancelStep);
  }

  private @Nullable Step findAwaitedStep() {
    return firstMissingIndex < steps.size() ? steps.get(firstMissingIndex) : null;
  }

  /** Pending requests hold nothing, and so keep their positions in the workers' queues. */
  private void returnLaterGrants() {
    steps.subList(firstMissingIndex, steps.size()).stream()
        .filter(step -> step.state == State.GRANTED)
        .forEach(this::cancelStep);
  }

  private void cancelStep(Step step) {
    step.state = State.UNREQUESTED;
    step.worker.sendMessage(AttemptControlMessage.createCancel(attemptId));
  }
}
