package io.sluice.cluster.coordinator;

import io.sluice.cluster.placement.CostModel;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the attempts of one query demand of their workers, and whether they queue before
 * they start. Confined to the query's mailbox.
 */
final class AttemptAdmission {
  /**
   * A short query whose statement has never completed counts as light up to this age. Its CPU time
   * cannot tell, while it shares a thread with many such queries.
   */
  private static final long UNPROVEN_LIGHT_MILLIS = 3_000;

  private final CoordinatorContext context;
  private final QueryExecution execution;
  private final PreparedQuery query;
  private final CostModel costModel;

  /** Whether a worker has refused an attempt, so that further ones queue before they start. */
  private boolean mustQueue;

  /** The most CPU time that a preempted attempt had used. */
  private long measuredCpuNanos;

  AttemptAdmission(CoordinatorContext context, QueryExecution execution, PreparedQuery query) {
    this.context = context;
    this.execution = execution;
    this.query = query;
    this.costModel = query.pruned().statement().getCostModel();
  }

  /**
   * Returns the reservations that {@code attempt} must queue for. Returns null, so that its start
   * messages ask for admission, unless a refusal is likely: other workers would set it up in vain.
   */
  @Nullable ReservationSequence planReservations(Attempt attempt) {
    Placement placement = attempt.getPlacement();
    return mustQueue || context.backlogs().hasBacklog(getQueueKey(placement))
        ? new ReservationSequence(
            context.runtime().clock(),
            attempt.getAttemptId(),
            query.tenant(),
            placement,
            index -> computeDemand(placement, index))
        : null;
  }

  /** Records that a worker has refused or preempted {@code attempt}. */
  void recordRefusal(Attempt attempt) {
    mustQueue = true;
    measuredCpuNanos = Math.max(measuredCpuNanos, attempt.getCpuNanos());
    if (CostClass.MEDIUM.raiseToCover(measuredCpuNanos) != CostClass.MEDIUM) {
      costModel.recordHeavyAttempt(query.tenant(), attempt.getPlacement());
    }
  }

  /** Returns whether earlier executions of the statement predict that an attempt is light. */
  boolean isPredictedLight(Placement placement) {
    return query.pruned().tenant() != null
        && measuredCpuNanos < PriorityLevels.MAX_LIGHT_CPU_NANOS
        && costModel.predictsLightAttempt(query.tenant(), placement);
  }

  ResourceDemand computeDemand(Placement placement, int workerIndex) {
    CostClass costClass = predictCostClass(placement);
    long minimumBytes =
        placement.computeMinimumBytes(
            workerIndex, execution.getRetryPolicy().getMemoryFailureCount());

    return new ResourceDemand(
        minimumBytes,
        costClass,
        Math.ceilDiv(placement.partitionCount(), placement.shares().size()),
        minimumBytes > placement.computeMaxSharedMinimum(workerIndex)
            ? 0
            : computeLightMillis(placement, costClass),
        execution.getArrivalOrder());
  }

  Backlogs.Key getQueueKey(Placement placement) {
    return new Backlogs.Key(query.tenant(), predictCostClass(placement), placement.scansManyRows());
  }

  private short computeLightMillis(Placement placement, CostClass costClass) {
    if (isPredictedLight(placement)) {
      return ResourceDemand.UNLIMITED_MILLIS;
    }
    long remainingMillis =
        UNPROVEN_LIGHT_MILLIS - TimeUnit.NANOSECONDS.toMillis(execution.getAgeNanos());
    return costClass == CostClass.SHORT ? (short) Math.max(0, remainingMillis) : 0;
  }

  private CostClass predictCostClass(Placement placement) {
    return costModel.predictCostClass(query.tenant(), placement).raiseToCover(measuredCpuNanos);
  }
}
