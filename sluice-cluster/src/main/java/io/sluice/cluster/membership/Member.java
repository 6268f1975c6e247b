package io.sluice.cluster.membership;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.JoinMessage;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.ProbeMessage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.protocol.StartEncoder;
import io.sluice.cluster.protocol.StartMessage;
import io.sluice.cluster.protocol.StatusMessage;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.source.OwnedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** One session of a node with this coordinator. A node that joins again is a new member. */
public final class Member {
  private static final int UNRESERVED_MESSAGE_BYTES = 1 << 10;

  /** The share of a worker's pool that the manifests of one start message may take. */
  private static final int MANIFEST_SHARE_DIVISOR = 6;

  /** The share of a worker's pool that one coordinator's plans and manifests may take. */
  private static final int DICTIONARY_SHARE_DIVISOR = 32;

  /** A dictionary smaller than the working set would be sent again with every query. */
  private static final long MIN_DICTIONARY_BYTES = 4 << 20;

  /** A process fills its cache and compiles its code within about this time. */
  private static final long WARM_UP_MILLIS = 180_000;

  /** With less work than this, compilers are idle because no code has become hot. */
  private static final long MIN_COMPILING_CPU_NANOS = 1_000_000_000;

  /** The uptimes of processes that started together differ by less. */
  private static final long START_SKEW_MILLIS = 5_000;

  private static final int BACKLOG_ATTEMPTS_PER_THREAD = 8;

  /** 500 ms, which a burst of queries does not last. */
  private static final int LASTING_BACKLOG_TICKS = 10;

  /** The second keeps a thread busy while the end of the first is on its way. */
  private static final int SHADOW_ATTEMPTS_PER_THREAD = 2;

  /** A process that has just started is assumed to be this many times slower. */
  private static final int COLD_SLOWDOWN_FACTOR = 4;

  /** Shorter round trips delay a tenant's queries less than the transfer of its slots does. */
  private static final long MIN_DELAYED_ROUND_TRIP_NANOS = 100_000_000;

  /** The state of a session. */
  public enum State {
    /** The node has not answered a probe yet. */
    JOINING,
    ACTIVE,
    /** A probe is overdue. The node gets work only if no other can take it. */
    SUSPECTED,
    /** The node finishes its attempts and then stops. */
    DRAINING,
    /** The session has ended. This state is final. */
    LEFT
  }

  final long sessionId;
  final NodeAddress joinTarget;
  final FailureDetector detector = new FailureDetector();
  final WorkerSpeed speed = new WorkerSpeed();
  long lastProbeNanos;
  volatile State state = State.JOINING;
  volatile boolean isDraining;
  volatile boolean isLoading;
  volatile boolean isIntermittent;
  boolean isCompiling;

  /** Whether any coordinator finds the round trips far too long, as the node reports. */
  volatile boolean isDelayed;

  /** This coordinator's own verdict on that, which lasts as long as the worker is slow. */
  private boolean hasLongRoundTrips;

  /** Whether a view has had it among the workers for clients' attempts. */
  boolean hasServed;

  private int backlogTickCount;
  private volatile boolean hasCompiled;
  private volatile boolean isCatchingUp;

  private volatile NodeUsage usage = NodeUsage.NONE;
  private volatile long lastStatusNanos;
  private volatile boolean hasNewActivity;
  private boolean isUsageChanging;

  private @Nullable OwnedRows sentRows;

  private final CacheProgress cacheProgress = new CacheProgress();

  /** Unknown before the first status. */
  private long mapVersion = Long.MAX_VALUE;

  private final Transport transport;
  private final NodeAddress address;
  private final NodeDescription description;
  private final long placementHash;
  private final Semaphore shadowSlots;
  private final @Nullable StartEncoder encoder;
  private final Map<Long, Long> remoteCpuNanos = new ConcurrentHashMap<>();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final AtomicInteger interactiveCount = new AtomicInteger();

  /** By priority level, the interactive attempts that run on background threads. */
  private final AtomicIntegerArray backgroundCounts = new AtomicIntegerArray(PriorityLevels.COUNT);

  /** By priority level. */
  private final AtomicLongArray interactiveWork = new AtomicLongArray(PriorityLevels.COUNT);

  Member(Transport transport, NodeAddress address, JoinMessage join, long sessionId) {
    this.transport = transport;
    this.address = address;
    this.description = join.node();
    this.joinTarget = join.target();
    this.sessionId = sessionId;
    this.shadowSlots = new Semaphore(SHADOW_ATTEMPTS_PER_THREAD * description.threadCount());
    this.placementHash = computePlacementHash(description.nodeId());
    this.encoder =
        address.equals(transport.getLocalAddress())
            ? null
            : new StartEncoder(
                sessionId,
                Math.max(MIN_DICTIONARY_BYTES, description.poolBytes() / DICTIONARY_SHARE_DIVISOR));
  }

  public static long computePlacementHash(String nodeId) {
    return VectorHasher.hashValue(Value.fromText(nodeId));
  }

  public NodeAddress getAddress() {
    return address;
  }

  public NodeDescription getDescription() {
    return description;
  }

  public String getNodeId() {
    return description.nodeId();
  }

  public long getSessionId() {
    return sessionId;
  }

  public State getState() {
    return state;
  }

  /** Returns whether the node has announced that it stops, whatever its state is now. */
  public boolean isDraining() {
    return isDraining;
  }

  /** Returns whether the member is the coordinator's own node. */
  public boolean isLocal() {
    return encoder == null;
  }

  public long getLastStatusNanos() {
    return lastStatusNanos;
  }

  public CacheProgress getCacheProgress() {
    return cacheProgress;
  }

  /** Returns what makes the worker much slower than most others, or null if it is not. */
  public @Nullable SlowResource getSlowResource() {
    return speed.getSlowResource();
  }

  public Slowdown getSlowdown() {
    return speed.slowdown;
  }

  public boolean isSlow() {
    return getSlowResource() != null;
  }

  /** Returns whether the worker is slow, and the others have had time for its work. */
  public boolean isEjectable() {
    return speed.isEjectable();
  }

  /** Returns whether the node keeps pausing, and answers only briefly between its pauses. */
  public boolean isIntermittent() {
    return isIntermittent;
  }

  public boolean isDelayed() {
    return isDelayed;
  }

  /** Returns the limit on this coordinator's shadow attempts on the worker. */
  public Semaphore getShadowSlots() {
    return shadowSlots;
  }

  public NodeUsage getUsage() {
    return usage;
  }

  /** Returns the hash of the node id, which is the same on all coordinators and after restarts. */
  public long getPlacementHash() {
    return placementHash;
  }

  /** Sends {@code message}, unless the session has ended. */
  public void sendMessage(Message message) {
    if (state != State.LEFT) {
      transport.send(address, message);
    } else {
      message.handleDequeue();
    }
  }

  /**
   * Starts an attempt. A worker without splits has no work until another sends it rows, so under a
   * backlog its start message may share a packet with a later one.
   *
   * @param memory holds the message's copy of the parameters, virtual rows and manifests until the
   *     link has written it
   */
  public void sendAssignment(Assignment assignment, ClientMemory.Account memory) {
    if (encoder == null) {
      sendMessage(new StartMessage(sessionId, assignment));
      return;
    }
    boolean isDeferrable =
        assignment.workerIndex() > 0
            && interactiveCount.get() > BACKLOG_ATTEMPTS_PER_THREAD * description.threadCount()
            && assignment.splits().stream().allMatch(List::isEmpty);
    // Only encoding the plan can fail after the reservation, and a plan is encoded once.
    assignment.attempt().plan().getEncodedPlan();
    synchronized (encoder) {
      long copiedBytes =
          assignment.attempt().countParameterBytes()
              + checkManifestBytes(encoder.countUnsentBytes(assignment));
      long messageBytes =
          copiedBytes
              + (assignment.result() instanceof ResultDefinition result
                  ? ResultDefinition.countRowBytes(result.virtualRows())
                  : 0);
      if (messageBytes <= UNRESERVED_MESSAGE_BYTES) {
        sendMessage(encoder.encodeAssignment(assignment, isDeferrable));
        return;
      }
      // The encoder's buffer is a second copy. That of virtual rows is not reserved, or a small
      // node would refuse a single query of a full history.
      memory.addBytes(messageBytes + copiedBytes);
      StartMessage message = encoder.encodeAssignment(assignment, isDeferrable);
      memory.addBytes(-copiedBytes);
      sendMessage(message.withDequeueAction(() -> memory.addBytes(-messageBytes)));
    }
  }

  /** Returns {@code byteCount}, or fails with 53200 if the worker cannot decode that many. */
  private long checkManifestBytes(long byteCount) {
    long limitBytes = description.poolBytes() / MANIFEST_SHARE_DIVISOR;
    if (byteCount > limitBytes) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "the query's lists of data and delete files have byte_count=%d, but a worker takes limit_bytes=%d; compact the table or raise --memory"
              .formatted(byteCount, limitBytes));
    }
    return byteCount;
  }

  /** Adds to the next probe the CPU time that an attempt has used on other workers. */
  public void reportRemoteCpu(long attemptId, long cpuNanos) {
    remoteCpuNanos.put(attemptId, cpuNanos);
  }

  /** Changes the count of attempts that wait for this node. */
  public void addAttempts(int count) {
    attemptCount.addAndGet(count);
    if (!hasNewActivity) {
      hasNewActivity = true;
    }
  }

  /**
   * Changes the count of interactive attempts at a priority {@code level}, and their estimated work
   * in rows.
   */
  public void addInteractiveLoad(int level, int count, long work) {
    if (level >= PriorityLevels.FIRST_BACKGROUND) {
      backgroundCounts.addAndGet(level, count);
    }
    interactiveCount.addAndGet(count);
    interactiveWork.addAndGet(level, work);
  }

  /** Returns whether this coordinator's interactive attempts leave a thread free. */
  public boolean hasFreeThread() {
    return countFreeThreads(PriorityLevels.LOWEST) > 0;
  }

  /**
   * Returns the threads that exceed this coordinator's interactive attempts. Those on background
   * threads do not count if they are two or more levels below the priority {@code level}.
   */
  public int countFreeThreads(int level) {
    int freeCount = description.threadCount() - interactiveCount.get();
    for (int lowerLevel = level + 2; lowerLevel < PriorityLevels.COUNT; lowerLevel++) {
      freeCount += backgroundCounts.get(lowerLevel);
    }
    return Math.clamp(freeCount, 0, description.threadCount());
  }

  public boolean isWarmingUp() {
    return !hasCompiled && usage.process().uptimeMillis() < WARM_UP_MILLIS;
  }

  /**
   * Returns whether the node is slow or has just started, unlike {@code other}, which also has no
   * backlog that outweighs this.
   */
  public boolean isSlowerThan(Member other) {
    long uptimeMillis = usage.process().uptimeMillis();
    boolean isColder =
        isWarmingUp()
            && other.usage.process().uptimeMillis()
                > uptimeMillis + uptimeMillis / 4 + START_SKEW_MILLIS;
    return (isColder || isSlow())
        && !other.isSlow()
        && other.countAttemptsPerThread()
            <= BACKLOG_ATTEMPTS_PER_THREAD + COLD_SLOWDOWN_FACTOR * countAttemptsPerThread();
  }

  void recordTick() {
    detector.recordTick();
    speed.slowdown.recordTick();
    backlogTickCount =
        countAttemptsPerThread() > BACKLOG_ATTEMPTS_PER_THREAD ? backlogTickCount + 1 : 0;
  }

  boolean hasLastingBacklog() {
    return backlogTickCount >= LASTING_BACKLOG_TICKS;
  }

  private int countAttemptsPerThread() {
    return interactiveCount.get() / Math.max(1, description.threadCount());
  }

  /** Returns this coordinator's attempts that wait for this node and are not interactive. */
  public int getLongAttemptCount() {
    return attemptCount.get() - interactiveCount.get();
  }

  /**
   * Returns the estimated work of this coordinator's interactive attempts, per thread, times the
   * slowdown.
   */
  public long getWorkPerThread() {
    return (long) (getSlowdown().getFactor() * (double) sumWorkPerThread(PriorityLevels.LOWEST));
  }

  /**
   * Returns the part of that work that an attempt at priority {@code level} does not preempt,
   * without the slowdown.
   */
  public long sumWorkPerThread(int level) {
    long work = 0;
    for (int higherLevel = 0; higherLevel <= level; higherLevel++) {
      work += interactiveWork.get(higherLevel);
    }
    return work / description.threadCount();
  }

  /** Returns whether work waits for the node and is changing. Parked work needs no fast probes. */
  boolean isBusy() {
    return (hasNewActivity || isUsageChanging)
        && (attemptCount.get() > 0 || usage.liveInstanceCount() > 0);
  }

  void recordStatus(StatusMessage status, long nowNanos) {
    lastStatusNanos = nowNanos;
    detector.recordAnswer();
    isUsageChanging =
        !status.attempts().isEmpty()
            || status.usage().liveInstanceCount() != usage.liveInstanceCount();
    usage = status.usage();
    isDraining = status.isDraining();
    isLoading = status.isLoading();
    isDelayed = status.isDelayed();
    hasCompiled =
        hasCompiled
            || (isCompiling
                && !status.isCompiling()
                && usage.serviceTimes().runs().cpuNanos() >= MIN_COMPILING_CPU_NANOS);
    isCompiling = status.isCompiling();
    cacheProgress.recordStatus(status, nowNanos);
    isCatchingUp = !holdsRows(sentRows);
    mapVersion = status.mapVersion();
  }

  /** Returns whether {@code ownedRows} differ from those that the node was last sent. */
  boolean needsRows(@Nullable OwnedRows ownedRows) {
    return ownedRows != null && !ownedRows.equals(sentRows);
  }

  /** Returns whether the worker lacks any of the units that it was last told to load. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  boolean holdsRows(@Nullable OwnedRows ownedRows) {
    return ownedRows == null
        || cacheProgress.getHeldUnits().containsUnits(ownedRows.listAllUnits());
  }

  /** Sends a probe. {@code ownedRows} is null if the node is not among the current workers. */
  void sendProbe(@Nullable OwnedRows ownedRows, PlacementMap map, boolean hasData, long nowNanos) {
    lastProbeNanos = nowNanos;
    List<ProbeMessage.RemoteCpu> times = new ArrayList<>();
    remoteCpuNanos.forEach((attemptId, cpuNanos) -> {
      times.add(new ProbeMessage.RemoteCpu(attemptId, cpuNanos));
      remoteCpuNanos.remove(attemptId, cpuNanos);
    });
    hasNewActivity = false;
    detector.recordProbe();
    hasLongRoundTrips =
        isSlow()
            && (hasLongRoundTrips
                || speed.getSamples(SlowResource.ROUND_TRIP).getLatestDelay()
                    >= MIN_DELAYED_ROUND_TRIP_NANOS);
    boolean isChanged = needsRows(ownedRows);
    sentRows = ownedRows != null ? ownedRows : sentRows;
    sendMessage(
        new ProbeMessage(
            sessionId,
            state == State.JOINING ? joinTarget : null,
            isChanged ? ownedRows : null,
            map.getVersion(),
            map.getVersion() > mapVersion ? map : null,
            times,
            hasData,
            hasLongRoundTrips));
  }
}
