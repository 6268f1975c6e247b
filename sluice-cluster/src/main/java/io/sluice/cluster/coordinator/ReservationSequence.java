package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.ReserveMessage;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.io.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Queues an attempt for its workers, one after the other. Confined to the query's mailbox.
 *
 * <p>All coordinators use the order of node ids. An attempt thus waits only for a worker that
 * follows all that it holds, so attempts cannot deadlock. It keeps what it has acquired, so a wide
 * attempt cannot starve. It also keeps its age, so it waits only as long as the longest queue
 * takes.
 */
final class ReservationSequence {
  private record Step(Member worker, ResourceDemand demand) {}

  private final Clock clock;
  private final long startNanos;
  private final long attemptId;
  private final String tenant;
  private final List<Step> steps = new ArrayList<>();
  private int sentCount;

  ReservationSequence(
      Clock clock,
      long attemptId,
      String tenant,
      Placement placement,
      IntFunction<ResourceDemand> demands) {
    this.clock = clock;
    this.startNanos = clock.getNanos();
    this.attemptId = attemptId;
    this.tenant = tenant;
    for (int index = 0; index < placement.shares().size(); index++) {
      Member worker = placement.shares().get(index).worker();
      steps.add(new Step(worker, demands.apply(index)));
    }
    steps.sort(Comparator.comparing(step -> step.worker.getNodeId()));
  }

  /** Requests the next reservation, and returns its worker; or returns null if all are held. */
  @Nullable Member requestNextReservation() {
    if (sentCount == steps.size()) {
      return null;
    }
    Step step = steps.get(sentCount++);
    step.worker.sendMessage(
        new ReserveMessage(
            step.worker.getSessionId(),
            attemptId,
            tenant,
            step.demand,
            clock.getNanos() - startNanos));
    return step.worker;
  }

  /** Releases what is held or requested, for an attempt that will not start. */
  void cancelReservations() {
    for (Step step : steps.subList(0, sentCount)) {
      step.worker.sendMessage(AttemptControlMessage.createCancel(attemptId));
    }
  }
}
