package io.sluice.cluster.worker;

import io.sluice.cluster.api.InstanceWait;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.DrainBarrierMessage;
import io.sluice.cluster.protocol.JoinMessage;
import io.sluice.cluster.protocol.LinkFailureMessage;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.ProbeMessage;
import io.sluice.cluster.protocol.ServiceTimes;
import io.sluice.cluster.protocol.StatusMessage;
import io.sluice.runtime.io.DiskProbe;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.scan.TableReader;
import io.sluice.storage.source.OwnedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session with each coordinator, whatever the node's role. Thread-safe.
 *
 * <p>A session ends when its link fails or its lease expires, and the node then joins again. The
 * lease is counted in timer ticks, so a pause of this node does not expire it.
 *
 * <p>A probe is answered at once, with the {@linkplain CacheMonitor latest sample} of the cache. If
 * the next sample differs, a second status follows.
 */
public final class SessionManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionManager.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** 10 s, which exceeds the longest interval between probes. */
  private static final int LEASE_TICKS = 40;

  private final NodeRuntime runtime;
  private final NodeDescription description;
  private final @Nullable TableReader tableReader;
  private final CacheMonitor cacheMonitor;
  private final Map<NodeAddress, CoordinatorSession> sessions = new ConcurrentHashMap<>();
  private final LongAdder liveInstanceCount = new LongAdder();

  /** Kept for coordinators that start later. */
  private final AtomicReference<PlacementMap> placementMap =
      new AtomicReference<>(PlacementMap.EMPTY);

  private volatile Consumer<PlacementMap> mapListener = _ -> {};
  private volatile @Nullable DiskWatchdog diskWatchdog;
  private volatile Supplier<ServiceTimes> serviceTimes = () -> ServiceTimes.NONE;
  private volatile boolean hasData = true;
  private volatile boolean lacksData;
  private volatile boolean isDraining;
  private volatile boolean isClosed;

  /**
   * Creates a manager that tells {@code tableReader}, if there is one, which tenants to preload.
   */
  public SessionManager(
      NodeRuntime runtime, NodeDescription description, @Nullable TableReader tableReader) {
    this.tableReader = tableReader;
    this.cacheMonitor = new CacheMonitor(tableReader, runtime.maintenanceExecutor());
    this.runtime = runtime;
    this.description = description;
  }

  /** Registers the message handlers and starts to join. */
  public void startJoining() {
    cacheMonitor.setSampleListener(this::correctStatuses);
    runtime.transport().registerHandler(ProbeMessage.TYPE, this::handleProbe);
    runtime.transport().registerHandler(DrainBarrierMessage.TYPE, this::handleDrainBarrier);
    runtime.transport().addLinkListener(this::handleLinkFailure);
    runtime.eventLoop().execute(this::handleTick);
  }

  /** Takes over the map of an earlier process, and passes those that arrive to {@code listener}. */
  public void restoreMap(PlacementMap storedMap, Consumer<PlacementMap> listener) {
    mapListener = listener;
    offerMap(storedMap);
  }

  public void setDataPresence(boolean hasTable) {
    hasData = hasTable;
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** Tells the coordinators to send no further attempts. */
  public void startDraining() {
    isDraining = true;
    sessions.values().forEach(session -> sendStatus(session, Long.MAX_VALUE, List.of()));
    sessions.values().forEach(CoordinatorSession::sendDrainBarrier);
  }

  /**
   * Returns whether the node has a session and does not drain, and if it is a worker, whether it
   * has warmed up, has its data and its disk answers.
   */
  public boolean isReady() {
    return !isDraining && !sessions.isEmpty() && !hasStalledDisk() && !lacksData && hasWarmedUp();
  }

  /** Returns whether the node has no worker, or one whose warm-up has ended. */
  public boolean hasWarmedUp() {
    return cacheMonitor.getSample().hasWarmedUp();
  }

  /**
   * Returns whether the node holds no attempt and no reservation, and if it drains, whether the
   * coordinators have received all of its results.
   */
  public boolean isIdle() {
    return sessions.values().stream()
        .allMatch(session -> session.isIdle() && !(isDraining && session.hasUnacknowledgedEnds()));
  }

  /** Returns whether a draining node holds no work but attempts that wait for their clients. */
  public boolean isClientBlocked() {
    return sessions.values().stream().allMatch(CoordinatorSession::isClientBlocked);
  }

  public NodeUsage measureUsage() {
    MemoryPool pool = runtime.pool();
    return new NodeUsage(
        pool.getUsedBytes(),
        pool.getPeakBytes(),
        pool.getQueryBytes(),
        liveInstanceCount.sum(),
        cacheMonitor.getSample().fillShare(),
        tableReader == null ? 0 : tableReader.getStoredReadBytes(),
        tableReader == null ? 0 : tableReader.getFileReadBytes(),
        runtime.processUsage().get(),
        serviceTimes.get());
  }

  public List<InstanceWait> listWaits() {
    List<InstanceWait> waits = new ArrayList<>();
    for (CoordinatorSession session : sessions.values()) {
      session.getAttempts().forEach(attempt -> attempt.collectWaits(waits));
    }
    return waits;
  }

  /** Ends all sessions, which cancels their attempts. */
  public void closeSessions() {
    isClosed = true;
    sessions.forEach(this::endSession);
  }

  Set<NodeAddress> getCoordinators() {
    return sessions.keySet();
  }

  @Nullable CoordinatorSession findSession(NodeAddress coordinator) {
    return sessions.get(coordinator);
  }

  void addLiveInstances(int count) {
    liveInstanceCount.add(count);
  }

  void reportServiceTimes(Supplier<ServiceTimes> source) {
    serviceTimes = source;
  }

  void watchDisk(DiskProbe probe) {
    diskWatchdog = new DiskWatchdog(probe, Duration.ofNanos(TICK_NANOS));
  }

  private boolean hasStalledDisk() {
    return diskWatchdog instanceof DiskWatchdog watchdog && watchdog.isStalled();
  }

  private void offerMap(PlacementMap map) {
    placementMap.updateAndGet(known -> map.getVersion() > known.getVersion() ? map : known);
  }

  private void handleProbe(NodeAddress coordinator, ProbeMessage probe) {
    CoordinatorSession session = sessions.get(coordinator);
    if (session == null || session.getSessionId() != probe.sessionId()) {
      NodeAddress joinTarget = probe.joinTarget();
      if (joinTarget == null || isClosed) {
        return;
      }
      session =
          new CoordinatorSession(runtime.transport(), coordinator, joinTarget, probe.sessionId());
      CoordinatorSession previous = sessions.put(coordinator, session);
      if (previous != null) {
        previous.closeSession();
      }
    }
    session.renewLease();
    compareData(probe.hasData());
    recordDelayVerdict(session, probe.isDelayed());
    if (probe.map() instanceof PlacementMap map) {
      offerMap(map);
      mapListener.accept(map);
    }
    if (probe.ownedRows() instanceof OwnedRows rows) {
      cacheMonitor.setOwnership(rows);
    }
    for (ProbeMessage.RemoteCpu remoteCpu : probe.remoteCpuTimes()) {
      WorkerAttempt attempt = session.findAttempt(remoteCpu.attemptId());
      if (attempt != null) {
        attempt.setRemoteCpuNanos(remoteCpu.cpuNanos());
      }
    }
    List<AttemptUsage> progress = new ArrayList<>();
    session.getAttempts().forEach(attempt -> attempt.reportProgress(progress));
    session.setAnsweredState(sendStatus(session, probe.mapVersion(), progress));
    cacheMonitor.requestUpdate();
    session.getAttempts().forEach(WorkerAttempt::resumeStallChecks);
  }

  /** Corrects each answer at most once, because any status shows that probes arrive. */
  private void correctStatuses() {
    for (CoordinatorSession session : sessions.values()) {
      if (session.takeAnsweredState() instanceof CacheMonitor.State answered
          && !answered.equals(cacheMonitor.getSample().state())) {
        sendStatus(session, Long.MAX_VALUE, List.of());
      }
    }
  }

  /** Passes a change on at once, because all coordinators must move the tenants' slots together. */
  private void recordDelayVerdict(CoordinatorSession source, boolean isDelayed) {
    if (source.isDelayed() != isDelayed) {
      source.setDelayed(isDelayed);
      sessions.values().stream()
          .filter(session -> session != source)
          .forEach(session -> sendStatus(session, Long.MAX_VALUE, List.of()));
    }
  }

  private void compareData(boolean coordinatorHasData) {
    boolean lackedData = lacksData;
    lacksData = coordinatorHasData && !hasData;
    if (lacksData && !lackedData) {
      LOGGER.warn("--data has no table, unlike that of a coordinator; mount its volume");
    }
  }

  private void handleDrainBarrier(NodeAddress sender, DrainBarrierMessage barrier) {
    if (!barrier.isAcknowledgment()) {
      runtime
          .transport()
          .send(sender, new DrainBarrierMessage(barrier.sessionId(), barrier.endCount(), true));
    } else if (sessions.get(sender) instanceof CoordinatorSession session
        && session.getSessionId() == barrier.sessionId()) {
      session.recordAcknowledgment(barrier.endCount());
    }
  }

  /** Returns the state of the cache that the status reports. */
  private CacheMonitor.State sendStatus(
      CoordinatorSession session, long coordinatorMapVersion, List<AttemptUsage> progress) {
    PlacementMap map = Objects.requireNonNull(placementMap.get());
    CacheMonitor.State cacheState = cacheMonitor.getSample().state();
    session.sendMessage(
        Transport.CONTROL_PRIORITY,
        new StatusMessage(
            session.getSessionId(),
            isDraining,
            hasStalledDisk() || lacksData || cacheState.isLoading(),
            cacheState.isCompiling(),
            sessions.values().stream().anyMatch(CoordinatorSession::isDelayed),
            cacheState.preloadState(),
            cacheState.heldUnits(),
            map.getVersion(),
            map.getVersion() > coordinatorMapVersion ? map : null,
            measureUsage(),
            progress));
    return cacheState;
  }

  private void handleLinkFailure(NodeAddress peer, String reason) {
    CoordinatorSession peerSession = sessions.get(peer);
    if (peerSession != null) {
      LOGGER.info("The session with coordinator {} has ended: {}", peer, reason);
      endSession(peer, peerSession);
    }
    for (CoordinatorSession session : sessions.values()) {
      if (session.getAttempts().stream().anyMatch(attempt -> attempt.usesWorker(peer))) {
        session.sendMessage(Transport.CONTROL_PRIORITY, new LinkFailureMessage(peer));
      }
    }
  }

  private void handleTick() {
    if (isClosed) {
      return;
    }
    runtime.eventLoop().scheduleAction(TICK_NANOS, this::handleTick);
    sessions.forEach((coordinator, session) -> {
      if (session.recordTick() > LEASE_TICKS) {
        LOGGER.info("The lease of coordinator {} has expired", coordinator);
        endSession(coordinator, session);
      }
    });
    if (isDraining) {
      sessions.values().forEach(CoordinatorSession::sendDrainBarrier);
    }
    cacheMonitor.requestUpdate();
    runtime.pool().getArbitrator().revokeIdleMemory();
    if (diskWatchdog instanceof DiskWatchdog watchdog) {
      watchdog.handleTick(sessions.values());
    }
    if (description.role().isCoordinator()) {
      joinCoordinator(runtime.transport().getLocalAddress());
    }
    runtime.coordinatorAddresses().get().forEach(this::joinCoordinator);
  }

  /**
   * Joins unless a session exists. On a link that the coordinator has dialed, the session has its
   * advertised address, which may differ from {@code coordinator}.
   */
  private void joinCoordinator(NodeAddress coordinator) {
    if (!sessions.containsKey(coordinator)
        && sessions.values().stream()
            .noneMatch(session -> session.getJoinTarget().equals(coordinator))) {
      runtime.transport().send(coordinator, new JoinMessage(description, coordinator));
    }
  }

  private void endSession(NodeAddress coordinator, CoordinatorSession session) {
    sessions.remove(coordinator, session);
    session.closeSession();
  }
}
