package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.ReserveMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Queues for the resources of an attempt, one after the other. Confined to the query's mailbox.
 *
 * <p>All coordinators use one order: the tenant's slot, and then memory by node id. An attempt thus
 * waits only for a resource that follows all that it holds, so attempts cannot deadlock. It keeps
 * what it has acquired, so a wide attempt cannot starve.
 */
final class ReservationSequence {
  private record Step(Member worker, ReserveMessage request) {}

  private final List<Step> steps = new ArrayList<>();
  private int sentCount;

  /** Returns the id of the slot reservation of {@code attemptId}, which is even. */
  static long getSlotId(long attemptId) {
    return attemptId | 1;
  }

  /** Returns the attempt to which {@code reservationId} belongs. */
  static long getAttemptId(long reservationId) {
    return reservationId & ~1L;
  }

  void addTenantSlot(Member owner, long attemptId, String tenant) {
    ReserveMessage.Resource resource = ReserveMessage.Resource.TENANT_SLOT;
    steps.add(
        new Step(
            owner,
            new ReserveMessage(owner.getSessionId(), getSlotId(attemptId), resource, tenant, 1)));
  }

  void addMemory(Placement placement, int memoryFailureCount, long attemptId, String tenant) {
    List<Step> memorySteps = new ArrayList<>();
    for (int index = 0; index < placement.shares().size(); index++) {
      Member worker = placement.shares().get(index).worker();
      long bytes = placement.computeMinimumBytes(index, memoryFailureCount);
      ReserveMessage.Resource resource = ReserveMessage.Resource.MEMORY;
      memorySteps.add(
          new Step(
              worker,
              new ReserveMessage(worker.getSessionId(), attemptId, resource, tenant, bytes)));
    }
    memorySteps.sort(Comparator.comparing(step -> step.worker.getNodeId()));
    steps.addAll(memorySteps);
  }

  /** Requests the next resource, and returns its worker; or returns null if all are held. */
  @Nullable Member requestNextResource() {
    if (sentCount == steps.size()) {
      return null;
    }
    Step step = steps.get(sentCount++);
    step.worker.addAttempts(1);
    step.worker.sendMessage(step.request);
    return step.worker;
  }

  /**
   * Releases what is held or requested. Memory that has passed to a started attempt is left to it.
   */
  void releaseResources(boolean isStarted) {
    for (Step step : steps.subList(0, sentCount)) {
      step.worker.addAttempts(-1);
      if (!isStarted || step.request.resource() == ReserveMessage.Resource.TENANT_SLOT) {
        step.worker.sendMessage(AttemptControlMessage.createCancel(step.request.reservationId()));
      }
    }
    steps.clear();
    sentCount = 0;
  }
}
