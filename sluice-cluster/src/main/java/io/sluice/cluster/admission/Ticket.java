package io.sluice.cluster.admission;

import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's entry in the {@link AdmissionQueue}, from its request to its release. The queue's
 * monitor guards its state.
 */
public final class Ticket {
  static final Comparator<Ticket> OLDEST_FIRST =
      Comparator.comparingLong((Ticket ticket) -> ticket.demand.arrivalOrder())
          .thenComparingLong(ticket -> ticket.sequence);

  /** An attempt's charge on one of its workers. */
  static final class Part {
    final WorkerQueues worker;
    boolean isRunnable = true;
    boolean isReleased;
    long memoryBytes;

    /** The queue that counts the part, or null if none does. */
    @Nullable LevelQueue chargedQueue;

    /** The queue whose reserve has admitted the part, or null. */
    @Nullable LevelQueue reserveQueue;

    long chargedNanos;
    long chargedBytes;

    Part(WorkerQueues worker) {
      this.worker = worker;
    }
  }

  final long sequence;
  final Part[] parts;
  final Runnable grantAction;
  AttemptDemand demand;
  int level;

  /** Null unless the ticket waits. */
  @Nullable LevelQueue waitQueue;

  /** Whether it has had its turn at one worker while another lacked room. */
  boolean hasMoved;

  boolean isClientBlocked;

  boolean isGranted;

  // The attempt reads these without the lock.
  volatile boolean hasWaited;
  volatile boolean hasBacklog;

  Ticket(long sequence, AttemptDemand demand, Part[] parts, Runnable grantAction) {
    this.sequence = sequence;
    this.demand = demand;
    this.level = demand.computeLevel();
    this.parts = parts;
    this.grantAction = grantAction;
  }

  /** Returns whether the attempt is short, and its tenant had far more of them at its grant. */
  public boolean hasBacklog() {
    return hasBacklog;
  }

  /** Returns false if the request was granted at once, so that its grant action never runs. */
  public boolean hasWaited() {
    return hasWaited;
  }

  boolean isShort() {
    return level < PriorityLevels.FIRST_BACKGROUND;
  }

  LevelQueue getQueue(Part part) {
    return part.worker.getLevel(level);
  }
}
