package io.sluice.cluster.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.protocol.LoadMessage.LevelLoad;
import io.sluice.cluster.protocol.NodeDescription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the attempts of one coordinator start. Thread-safe.
 *
 * <p>An attempt starts at once if all its workers have room. Otherwise it waits at the most loaded
 * one. If another lacks room when its turn comes, it moves there with its age, and in its turn
 * there it is charged to all, even above their limits. So it holds nothing while it waits, and
 * attempts on single workers cannot starve it.
 *
 * <p>Charges follow the workers' reports: an attempt that outlasts its level moves to the next, and
 * one that waits for its client does not count.
 */
public final class AdmissionQueue {
  private final Executor grantExecutor;

  private final LongAdder cpuWaitCount = new LongAdder();
  private final LongAdder memoryWaitCount = new LongAdder();

  /** By node id. */
  @GuardedBy("this")
  private final Map<String, WorkerQueues> workers = new LinkedHashMap<>();

  @GuardedBy("this")
  private TenantPolicy tenants;

  @GuardedBy("this")
  private long lastSequence;

  @GuardedBy("this")
  private int waitingCount;

  /** Creates a queue. {@code grantExecutor} must not run an action on the caller's stack. */
  public AdmissionQueue(Executor grantExecutor, TenantPolicy tenants) {
    this.grantExecutor = grantExecutor;
    this.tenants = tenants;
  }

  public synchronized void setTenantPolicy(TenantPolicy policy) {
    tenants = policy;
  }

  public synchronized int getWaitingCount() {
    return waitingCount;
  }

  /** Returns how many requests have waited for CPU time. */
  public long getCpuWaitCount() {
    return cpuWaitCount.sum();
  }

  /** Returns how many requests have waited although CPU time was free. */
  public long getMemoryWaitCount() {
    return memoryWaitCount.sum();
  }

  /** Returns a ticket that is granted, or whose later grant runs {@code grantAction}. */
  public synchronized Ticket requestAdmission(AttemptDemand demand, Runnable grantAction) {
    Ticket ticket = createTicket(demand, grantAction);
    LevelQueue fullestQueue = findFullestQueue(ticket, queue -> !queue.hasRoom(demand.tenant()));
    if (fullestQueue == null) {
      grantTicket(ticket, ticket.getQueue(ticket.parts[0]));
    } else {
      ticket.hasWaited = true;
      (fullestQueue.hasFreeCpuTime() ? memoryWaitCount : cpuWaitCount).increment();
      fullestQueue.addWaitingTicket(ticket);
      waitingCount++;
    }
    return ticket;
  }

  /** Returns a granted ticket, for an attempt that takes the place of an admitted one. */
  public synchronized Ticket forceAdmission(AttemptDemand demand) {
    Ticket ticket = createTicket(demand, () -> {});
    grantTicket(ticket, ticket.getQueue(ticket.parts[0]));
    return ticket;
  }

  /**
   * Applies the latest prediction to a granted ticket. Returns false if that belongs to a heavier
   * level, where the attempt must then queue.
   */
  public synchronized boolean tryReviseDemand(Ticket ticket, AttemptDemand demand) {
    if (demand.computeLevel() > ticket.level) {
      return false;
    }
    ticket.demand = demand;
    updateCharges(ticket);
    return true;
  }

  /** Records whether a granted attempt competes for the threads and memory of all its workers. */
  public synchronized void setRunnable(Ticket ticket, boolean isRunnable) {
    for (Ticket.Part part : ticket.parts) {
      part.isRunnable = isRunnable;
    }
    // The backlog may have ended while the attempt waited for memory.
    ticket.hasBacklog =
        ticket.hasBacklog
            && Arrays.stream(ticket.parts)
                .anyMatch(part -> ticket.getQueue(part).hasBacklog(ticket.demand.tenant()));
    updateCharges(ticket);
  }

  public synchronized void setClientBlocked(Ticket ticket, boolean isClientBlocked) {
    ticket.isClientBlocked = isClientBlocked;
    updateCharges(ticket);
  }

  /**
   * Applies the report of the worker at {@code workerIndex}.
   *
   * @param meanCpuNanos what the attempt has used so far, divided by its workers
   */
  public synchronized void recordUsage(
      Ticket ticket, int workerIndex, boolean isRunnable, long memoryBytes, long meanCpuNanos) {
    Ticket.Part part = ticket.parts[workerIndex];
    part.isRunnable = isRunnable;
    part.memoryBytes = memoryBytes;
    int previousLevel = ticket.level;
    if (meanCpuNanos > ticket.demand.cpuNanos()) {
      ticket.demand = ticket.demand.withCpuNanos(meanCpuNanos);
      ticket.level = Math.max(previousLevel, ticket.demand.computeLevel());
    }
    if (ticket.level == previousLevel) {
      updateCharge(ticket, part);
      grantWaitingTickets(part.worker);
    } else {
      updateCharges(ticket);
    }
  }

  /** Releases the charge of the worker at {@code workerIndex}. Idempotent. */
  public synchronized void releasePart(Ticket ticket, int workerIndex) {
    Ticket.Part part = ticket.parts[workerIndex];
    part.isReleased = true;
    updateCharge(ticket, part);
    grantWaitingTickets(part.worker);
  }

  /** Releases all charges, or withdraws the request. Idempotent. */
  public synchronized void releaseTicket(Ticket ticket) {
    if (ticket.waitQueue instanceof LevelQueue queue) {
      queue.removeWaitingTicket(ticket);
      waitingCount--;
    }
    for (Ticket.Part part : ticket.parts) {
      part.isReleased = true;
    }
    updateCharges(ticket);
  }

  /** Returns this coordinator's load at each level that has any. */
  synchronized List<LevelLoad> collectLoads() {
    List<LevelLoad> loads = new ArrayList<>();
    workers.forEach((nodeId, worker) -> {
      for (int level = 0; level < AttemptDemand.LEVEL_COUNT; level++) {
        Load load = worker.getLevel(level).load;
        if (load.attemptCount > 0) {
          loads.add(
              new LevelLoad(nodeId, level, load.cpuNanos, load.memoryBytes, load.attemptCount));
        }
      }
    });
    return loads;
  }

  /**
   * Replaces the loads of the other coordinators, of which each has one list.
   *
   * @param descriptions the current workers by node id; any other is forgotten once it is unused
   */
  synchronized void setPeerLoads(
      Collection<List<LevelLoad>> peerLoads, Map<String, NodeDescription> descriptions) {
    for (WorkerQueues worker : workers.values()) {
      for (int level = 0; level < AttemptDemand.LEVEL_COUNT; level++) {
        worker.getLevel(level).clearPeerLoad();
      }
    }
    workers
        .values()
        .removeIf(
            worker -> !descriptions.containsKey(worker.description.nodeId()) && worker.isUnused());
    for (List<LevelLoad> loads : peerLoads) {
      for (LevelLoad load : loads) {
        if (descriptions.get(load.nodeId()) instanceof NodeDescription description) {
          getWorker(description).getLevel(load.level()).addPeerLoad(load);
        }
      }
    }
    for (WorkerQueues worker : workers.values()) {
      grantWaitingTickets(worker);
    }
  }

  @GuardedBy("this")
  private Ticket createTicket(AttemptDemand demand, Runnable grantAction) {
    Ticket.Part[] parts = new Ticket.Part[demand.workers().size()];
    for (int index = 0; index < parts.length; index++) {
      parts[index] = new Ticket.Part(getWorker(demand.workers().get(index)));
    }
    return new Ticket(++lastSequence, demand, parts, grantAction);
  }

  @GuardedBy("this")
  private WorkerQueues getWorker(NodeDescription description) {
    WorkerQueues worker =
        workers.computeIfAbsent(description.nodeId(), _ -> new WorkerQueues(description));
    worker.description = description;
    return worker;
  }

  @GuardedBy("this")
  private void grantWaitingTickets(WorkerQueues worker) {
    for (int level = 0; waitingCount > 0 && level < AttemptDemand.LEVEL_COUNT; level++) {
      LevelQueue queue = worker.getLevel(level);
      while (queue.hasWaitingTickets() && queue.pollTicket(tenants) instanceof Ticket ticket) {
        if (findFullestQueue(ticket, other -> mustMoveTo(ticket, other))
            instanceof LevelQueue fullestQueue) {
          ticket.hasMoved = true;
          fullestQueue.addWaitingTicket(ticket);
        } else {
          waitingCount--;
          grantTicket(ticket, queue);
          grantExecutor.execute(ticket.grantAction);
        }
      }
    }
  }

  /** The later moves keep a backlog that waits at a fast worker from overloading a slow one. */
  private static boolean mustMoveTo(Ticket ticket, LevelQueue queue) {
    return (!ticket.hasMoved || queue.isOverdrawn()) && !queue.admitsTenant(ticket.demand.tenant());
  }

  private static @Nullable LevelQueue findFullestQueue(
      Ticket ticket, Predicate<LevelQueue> filter) {
    LevelQueue fullestQueue = null;
    for (Ticket.Part part : ticket.parts) {
      LevelQueue queue = ticket.getQueue(part);
      if (filter.test(queue)
          && (fullestQueue == null
              || queue.computeUtilization() > fullestQueue.computeUtilization())) {
        fullestQueue = queue;
      }
    }
    return fullestQueue;
  }

  private static void grantTicket(Ticket ticket, LevelQueue queue) {
    ticket.hasBacklog = ticket.isShort() && queue.hasBacklog(ticket.demand.tenant());
    ticket.isGranted = true;
    for (Ticket.Part part : ticket.parts) {
      LevelQueue partQueue = ticket.getQueue(part);
      part.reserveQueue = partQueue.needsReserve(ticket.demand.tenant()) ? partQueue : null;
      updateCharge(ticket, part);
    }
  }

  @GuardedBy("this")
  private void updateCharges(Ticket ticket) {
    for (Ticket.Part part : ticket.parts) {
      updateCharge(ticket, part);
    }
    for (Ticket.Part part : ticket.parts) {
      grantWaitingTickets(part.worker);
    }
  }

  private static void updateCharge(Ticket ticket, Ticket.Part part) {
    if (part.chargedQueue instanceof LevelQueue queue) {
      queue.removeCharge(ticket, part);
    }
    if (ticket.isGranted && !ticket.isClientBlocked && !part.isReleased) {
      ticket.getQueue(part).addCharge(ticket, part);
    }
  }
}
