package io.sluice.cluster.coordinator;

import io.sluice.cluster.admission.AttemptDemand;
import io.sluice.cluster.placement.CostModel;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.UsageHistory;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.ArrayList;
import java.util.List;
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

  /** Whether a worker has refused an attempt, so that further ones reserve their memory first. */
  private boolean mustQueue;

  /** The most CPU time that a preempted attempt had used. */
  private long measuredCpuNanos;

  AttemptAdmission(CoordinatorContext context, QueryExecution execution, PreparedQuery query) {
    this.context = context;
    this.execution = execution;
    this.query = query;
    this.costModel = query.pruned().statement().getCostModel();
  }

  /** Predicts the usage of an attempt from the statement's earlier and running ones. */
  AttemptDemand predictDemand(Placement placement) {
    int workerCount = placement.shares().size();
    List<NodeDescription> workers = new ArrayList<>(workerCount);
    for (Placement.Share share : placement.shares()) {
      workers.add(share.worker().getDescription());
    }
    long rowCount = placement.countRows() / workerCount;
    UsageHistory history = costModel.getUsageHistory();
    return new AttemptDemand(
        query.tenant(),
        execution.getRecord().getSequenceId(),
        workers,
        Math.max(
            Math.max(costModel.predictTotalCpuNanos(placement), measuredCpuNanos) / workerCount,
            history.getMinCpuNanos(query.tenant(), rowCount)),
        Math.ceilDiv(placement.partitionCount(), workerCount),
        history.predictMemoryBytes(rowCount));
  }

  /**
   * Returns the reservations that {@code attempt} must queue for. Returns null, so that its start
   * messages ask for admission, unless a refusal is likely: other workers would set it up in vain.
   */
  @Nullable MemoryReservations planReservations(Attempt attempt) {
    Placement placement = attempt.getPlacement();
    return mustQueue || context.backlogs().hasBacklog(getMemoryKey(placement, true))
        ? new MemoryReservations(
            execution,
            attempt.getAttemptId(),
            query.tenant(),
            placement,
            index -> computeDemand(placement, index, false))
        : null;
  }

  /** Records that a worker has refused or preempted {@code attempt}. */
  void recordRefusal(Attempt attempt) {
    mustQueue = true;
    measuredCpuNanos = Math.max(measuredCpuNanos, attempt.getCpuNanos());
    if (CostClass.MEDIUM.raiseToCover(attempt.getPlacement().scaleCpuNanos(measuredCpuNanos))
        != CostClass.MEDIUM) {
      costModel.recordHeavyAttempt(query.tenant(), attempt.getPlacement());
    }
  }

  /** Returns whether earlier executions of the statement predict that an attempt is light. */
  boolean isPredictedLight(Placement placement) {
    return query.pruned().tenant() != null
        && placement.scaleCpuNanos(measuredCpuNanos) < PriorityLevels.MAX_LIGHT_CPU_NANOS
        && costModel.predictsLightAttempt(query.tenant(), placement);
  }

  ResourceDemand computeDemand(Placement placement, int workerIndex, boolean isBacklogged) {
    CostClass costClass = predictCostClass(placement);
    long minimumBytes =
        placement.computeMinimumBytes(
            workerIndex, execution.getRetryPolicy().getMemoryFailureCount());

    return new ResourceDemand(
        minimumBytes,
        costClass,
        isBacklogged,
        Placement.isWide(placement.shares().size()),
        minimumBytes > placement.computeMaxSharedMinimum(workerIndex)
            ? 0
            : computeLightMillis(placement, costClass),
        execution.getArrivalOrder());
  }

  Backlogs.Key getCapacityKey(Placement placement) {
    return new Backlogs.Key(
        query.tenant(), Backlogs.Resource.CAPACITY, predictDemand(placement).computeLevel());
  }

  Backlogs.Key getMemoryKey(Placement placement) {
    return getMemoryKey(placement, mustQueue);
  }

  /** An attempt whose minimum includes operator state may wait longer than others of its class. */
  private Backlogs.Key getMemoryKey(Placement placement, boolean wasRefused) {
    int sizeClass = 2 * predictCostClass(placement).ordinal() + (placement.scansManyRows() ? 1 : 0);
    return new Backlogs.Key(
        query.tenant(),
        wasRefused ? Backlogs.Resource.REFUSED_MEMORY : Backlogs.Resource.MEMORY,
        sizeClass);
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
    return costModel
        .predictCostClass(query.tenant(), placement)
        .raiseToCover(placement.scaleCpuNanos(measuredCpuNanos));
  }
}
