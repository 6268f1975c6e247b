package io.sluice.cluster.admission;

import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.protocol.LoadMessage.LevelLoad;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The running and waiting attempts of one level on one worker. Not thread-safe.
 *
 * <p>Its <em>utilization</em> is the load divided by the limit, for CPU time or memory, whichever
 * is greater. The limit of CPU time is what the threads finish between two reports of the worker.
 * Memory counts that of the lighter levels too, but not that of heavier ones, which the worker can
 * revoke.
 */
final class LevelQueue {
  /** The CPU time of one thread that a level may have in flight. */
  private static final long THREAD_WINDOW_NANOS = 100_000_000;

  /** Three attempts for each thread keep it busy while one starts and another ends. */
  private static final long MAX_PARTITION_CHARGE_NANOS = Math.ceilDiv(THREAD_WINDOW_NANOS, 3);

  /** Bounds the count of tiny attempts, each of which needs its minimum of memory. */
  private static final long MIN_CHARGE_NANOS = THREAD_WINDOW_NANOS / 25;

  /** An attempt that waits for storage or for another node leaves its thread to others. */
  private static final int WAITING_CHARGE_DIVISOR = 4;

  /** More operator state adds no throughput, and evicts the cache. */
  private static final int POOL_DIVISOR = 5;

  /** A tenant below this utilization of its own may use the reserve. */
  private static final double SMALL_TENANT_UTILIZATION = 0.25;

  /** The reserve comes on top of the limits, however far other attempts exceed them. */
  private static final double RESERVE_UTILIZATION = 0.5;

  /** A tenant with more attempts than this and those for each thread has a backlog. */
  private static final int BASE_BACKLOG_COUNT = 40;

  private static final int BACKLOG_COUNT_PER_THREAD = 8;

  private final int level;

  /** This coordinator's attempts. */
  final Load load = new Load();

  /** The part of that which was admitted into the reserve. */
  private final Load reserveLoad = new Load();

  /** Those of the other coordinators, as they have last reported. */
  private final Load peerLoad = new Load();

  /** The other coordinators that have attempts here. */
  private int peerCount;

  private final WorkerQueues worker;
  private final Map<String, Load> tenantLoads = new HashMap<>(0);

  /** The waiting tickets of each tenant, with the tenants in the order of their turns. */
  private final LinkedHashMap<String, TreeSet<Ticket>> waitingTickets = new LinkedHashMap<>(0);

  LevelQueue(WorkerQueues worker, int level) {
    this.worker = worker;
    this.level = level;
  }

  boolean isUnused() {
    return load.attemptCount == 0 && waitingTickets.isEmpty();
  }

  void clearPeerLoad() {
    peerLoad.addCharge(-peerLoad.cpuNanos, -peerLoad.memoryBytes, -peerLoad.attemptCount);
    peerCount = 0;
  }

  /** Adds the load of one other coordinator. */
  void addPeerLoad(LevelLoad added) {
    peerLoad.addCharge(added.cpuNanos(), added.memoryBytes(), added.attemptCount());
    peerCount++;
  }

  boolean hasWaitingTickets() {
    return !waitingTickets.isEmpty();
  }

  /** Returns whether a new attempt of {@code tenant} need not wait. */
  boolean hasRoom(String tenant) {
    return !waitingTickets.containsKey(tenant) && admitsTenant(tenant);
  }

  /** Returns whether {@code tenant} has far more attempts here than a dashboard's burst. */
  boolean hasBacklog(String tenant) {
    int runningCount = tenantLoads.get(tenant) instanceof Load own ? own.attemptCount : 0;
    TreeSet<Ticket> tickets = waitingTickets.get(tenant);
    return runningCount + (tickets == null ? 0 : tickets.size())
        > BASE_BACKLOG_COUNT + BACKLOG_COUNT_PER_THREAD * worker.description.threadCount();
  }

  double computeUtilization() {
    if (level == AttemptDemand.UNBOUNDED_LEVEL) {
      return 0;
    }
    double utilization = (double) load.cpuNanos / computeCpuLimit();
    // Large attempts spill, whereas an idle thread loses its time.
    int minCount = Math.max(2, worker.description.threadCount());
    if (load.attemptCount < computeOwnLimit(minCount, peerLoad.attemptCount)) {
      return utilization;
    }
    long memoryBytes = 0;
    for (int lighterLevel = 0; lighterLevel <= level; lighterLevel++) {
      memoryBytes += worker.getLevel(lighterLevel).load.memoryBytes;
    }
    return Math.max(utilization, (double) memoryBytes / computeMemoryLimit());
  }

  boolean hasFreeCpuTime() {
    return (double) load.cpuNanos < computeCpuLimit();
  }

  void addCharge(Ticket ticket, Ticket.Part part) {
    AttemptDemand demand = ticket.demand;
    int threadCount = Math.min(demand.partitionCount(), worker.description.threadCount());
    long cpuNanos = Math.min(demand.cpuNanos(), threadCount * MAX_PARTITION_CHARGE_NANOS);
    part.chargedQueue = this;
    part.chargedNanos =
        Math.max(MIN_CHARGE_NANOS, part.isRunnable ? cpuNanos : cpuNanos / WAITING_CHARGE_DIVISOR);
    part.chargedBytes = Math.max(part.memoryBytes, demand.memoryBytes());
    changeLoad(demand.tenant(), part, 1);
  }

  void removeCharge(Ticket ticket, Ticket.Part part) {
    part.chargedQueue = null;
    changeLoad(ticket.demand.tenant(), part, -1);
  }

  void addWaitingTicket(Ticket ticket) {
    ticket.waitQueue = this;
    waitingTickets
        .computeIfAbsent(ticket.demand.tenant(), _ -> new TreeSet<>(Ticket.OLDEST_FIRST))
        .add(ticket);
  }

  void removeWaitingTicket(Ticket ticket) {
    ticket.waitQueue = null;
    waitingTickets.computeIfPresent(
        ticket.demand.tenant(),
        (_, tickets) -> tickets.remove(ticket) && tickets.isEmpty() ? null : tickets);
  }

  /**
   * Removes the oldest ticket of the tenant with the least load for its weight, or returns null if
   * that tenant must wait. Tenants of equal load take turns.
   */
  @Nullable Ticket pollTicket(TenantPolicy tenants) {
    String chosenTenant = null;
    double leastLoad = Double.POSITIVE_INFINITY;
    for (String tenant : waitingTickets.keySet()) {
      double tenantLoad =
          tenantLoads.get(tenant) instanceof Load own
              ? (double) own.cpuNanos / tenants.getWeight(tenant)
              : 0;
      if (tenantLoad < leastLoad) {
        chosenTenant = tenant;
        leastLoad = tenantLoad;
      }
      if (tenantLoad == 0) {
        break;
      }
    }
    if (chosenTenant == null || !admitsTenant(chosenTenant)) {
      return null;
    }
    TreeSet<Ticket> tickets = Objects.requireNonNull(waitingTickets.remove(chosenTenant));
    Ticket ticket = tickets.removeFirst();
    ticket.waitQueue = null;
    if (!tickets.isEmpty()) {
      waitingTickets.put(chosenTenant, tickets);
    }
    return ticket;
  }

  /** The floods of a few tenants thus leave room, so that the others' attempts never queue. */
  boolean admitsTenant(String tenant) {
    return computeUtilization() < 1
        || (isSmallTenant(tenant) && isBelow(reserveLoad, RESERVE_UTILIZATION));
  }

  /**
   * Returns whether the CPU load exceeds what the attempts that have their turns here can reach.
   */
  boolean isOverdrawn() {
    long maxChargeNanos = worker.description.threadCount() * MAX_PARTITION_CHARGE_NANOS;
    return level != AttemptDemand.UNBOUNDED_LEVEL
        && (double) (load.cpuNanos - reserveLoad.cpuNanos - maxChargeNanos) >= computeCpuLimit();
  }

  /** Returns whether an attempt of {@code tenant} that starts now is charged to the reserve. */
  boolean needsReserve(String tenant) {
    return computeUtilization() >= 1 && isSmallTenant(tenant);
  }

  private boolean isSmallTenant(String tenant) {
    return !(tenantLoads.get(tenant) instanceof Load own) || isBelow(own, SMALL_TENANT_UTILIZATION);
  }

  private boolean isBelow(Load partialLoad, double utilization) {
    return (double) partialLoad.cpuNanos < utilization * computeCpuLimit()
        && (double) partialLoad.memoryBytes < utilization * computeMemoryLimit();
  }

  private double computeCpuLimit() {
    return computeOwnLimit(
        THREAD_WINDOW_NANOS * worker.description.threadCount(), peerLoad.cpuNanos);
  }

  private double computeMemoryLimit() {
    long peerBytes = 0;
    for (int lighterLevel = 0; lighterLevel <= level; lighterLevel++) {
      peerBytes += worker.getLevel(lighterLevel).peerLoad.memoryBytes;
    }
    return Math.max(1, computeOwnLimit(worker.description.poolBytes() / POOL_DIVISOR, peerBytes));
  }

  /** A coordinator may use what the others leave, and always an equal share. */
  private double computeOwnLimit(long limit, long peerAmount) {
    return Math.max((double) (limit - peerAmount), limit / (peerCount + 1.0));
  }

  private void changeLoad(String tenant, Ticket.Part part, int sign) {
    load.addCharge(sign * part.chargedNanos, sign * part.chargedBytes, sign);
    if (part.reserveQueue == this) {
      reserveLoad.addCharge(sign * part.chargedNanos, sign * part.chargedBytes, sign);
    }
    Load own = tenantLoads.computeIfAbsent(tenant, _ -> new Load());
    own.addCharge(sign * part.chargedNanos, sign * part.chargedBytes, sign);
    if (own.attemptCount == 0) {
      tenantLoads.remove(tenant);
    }
  }
}
