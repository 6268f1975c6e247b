package io.sluice.cluster.coordinator;

import io.sluice.cluster.admission.AdmissionQueue;
import io.sluice.cluster.admission.AttemptDemand;
import io.sluice.cluster.admission.Ticket;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.UsageHistory;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes one attempt's usage to the admission queue, and to the predictions for its statement.
 * Confined to the query's mailbox.
 */
final class AttemptCharge {
  private final AdmissionQueue queue;
  private final UsageHistory history;
  private final String tenant;
  private final int workerCount;
  private final long meanRowCount;

  /** Null before the request and after the release. */
  private @Nullable Ticket ticket;

  private int predictedLevel;

  /** The sum of the workers' peaks. */
  private long peakMemoryBytes;

  private boolean isClientBlocked;

  AttemptCharge(AdmissionQueue queue, UsageHistory history, String tenant, Placement placement) {
    this.queue = queue;
    this.history = history;
    this.tenant = tenant;
    this.workerCount = placement.shares().size();
    this.meanRowCount = placement.countRows() / workerCount;
  }

  /** Returns whether the attempt is admitted at once. Otherwise {@code grantAction} runs later. */
  boolean requestAdmission(AttemptDemand demand, Runnable grantAction) {
    predictedLevel = demand.computeLevel();
    ticket = queue.requestAdmission(demand, grantAction);
    return !ticket.hasWaited();
  }

  void forceAdmission(AttemptDemand demand) {
    predictedLevel = demand.computeLevel();
    ticket = queue.forceAdmission(demand);
  }

  /** See {@link AdmissionQueue#tryReviseDemand}. */
  boolean tryReviseDemand(AttemptDemand demand) {
    return queue.tryReviseDemand(Objects.requireNonNull(ticket), demand);
  }

  boolean hasBacklog() {
    return ticket != null && ticket.hasBacklog();
  }

  void setRunnable(boolean isRunnable) {
    queue.setRunnable(Objects.requireNonNull(ticket), isRunnable);
  }

  void setClientBlocked(boolean isBlocked) {
    if (ticket != null && isBlocked != isClientBlocked) {
      isClientBlocked = isBlocked;
      queue.setClientBlocked(ticket, isBlocked);
    }
  }

  /** Applies one worker's report. {@code totalCpuNanos} is the sum of all reports. */
  void recordProgress(AttemptUsage usage, long totalCpuNanos) {
    if (ticket == null) {
      return;
    }
    long meanCpuNanos = totalCpuNanos / workerCount;
    if (PriorityLevels.computeUnclampedLevel(meanCpuNanos) > predictedLevel) {
      history.recordOverrun(tenant, meanRowCount, meanCpuNanos);
    }
    queue.recordUsage(
        ticket, usage.workerIndex(), usage.isRunnable(), usage.memoryBytes(), meanCpuNanos);
  }

  /** Applies one worker's last report. */
  void recordEnd(AttemptUsage usage) {
    peakMemoryBytes += usage.peakMemoryBytes();
    // The charge of a worker that has refused the attempt stays until its successor has one.
    if (ticket != null && workerCount > 1 && usage.cpuNanos() > 0) {
      queue.releasePart(ticket, usage.workerIndex());
    }
  }

  /** Records the sum of all workers' last reports, for an attempt that has completed. */
  void recordFinalUsage(long totalCpuNanos) {
    history.recordCompletion(
        tenant, meanRowCount, totalCpuNanos / workerCount, peakMemoryBytes / workerCount);
  }

  /** Releases the charges or withdraws the request. Idempotent. */
  void releaseAll() {
    if (ticket != null) {
      queue.releaseTicket(ticket);
      ticket = null;
    }
  }
}
