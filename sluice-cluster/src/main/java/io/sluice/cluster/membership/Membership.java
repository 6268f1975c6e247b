package io.sluice.cluster.membership;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.JoinMessage;
import io.sluice.cluster.protocol.LinkFailureMessage;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.StatusMessage;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, probes and ends the sessions of one coordinator. All state is confined to the event loop,
 * and other threads read only the published {@link ClusterView}.
 *
 * <p>A node with progressing work is probed every 100 ms and any other every second. Both intervals
 * grow with the cluster, so that probes take a constant share of the coordinator's CPU.
 */
public final class Membership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
  private static final long MAX_JITTER_NANOS = FailureDetector.TICK_NANOS;
  private static final int BUSY_PROBE_TICKS = 2;
  private static final int IDLE_PROBE_TICKS = 20;
  private static final int MAX_PROBE_TICKS = 80;
  private static final int BUSY_PROBES_PER_TICK = 40;
  private static final int IDLE_PROBES_PER_TICK = 12;

  /**
   * A refresh visits all members, so its delay grows with them and bounds its share of the time.
   */
  private static final int MEMBERS_PER_REFRESH_MILLI = 50;

  private final NodeRuntime runtime;
  private final MembershipListener listener;
  private final Map<NodeAddress, Member> members = new LinkedHashMap<>();
  private final Map<String, Member> membersById = new HashMap<>();
  private final FailedLinks failedLinks = new FailedLinks();
  private final OwnershipTracker ownership = new OwnershipTracker();
  private final OutlierDetector outliers = new OutlierDetector();
  private long sessionCount;
  private long tickCount;
  private long previousJitterNanos;

  /** The link failures that were reported since the last tick. */
  private int linkReportCount;

  private boolean isViewRefreshPending;

  /** Whether a worker's held units differ from those in the view. Many changes share a refresh. */
  private boolean hasNewHoldings;

  private volatile ClusterView view =
      ClusterView.createView(List.of(), failedLinks, PlacementMap.EMPTY, PlacementMap.EMPTY);

  /** Those of the last tick. A slow worker is ejected late if its units lacked another owner. */
  private Ejections previousEjections = view.ejections();

  private volatile boolean hasData;
  private volatile boolean isClosed;

  public Membership(NodeRuntime runtime, MembershipListener listener) {
    this.runtime = runtime;
    this.listener = listener;
  }

  /** Registers the message handlers and starts the timer. */
  public void startProbing() {
    Transport transport = runtime.transport();
    EventLoop loop = runtime.eventLoop();
    transport.registerHandler(
        JoinMessage.TYPE, (sender, join) -> loop.execute(() -> handleJoin(sender, join)));
    transport.registerHandler(
        StatusMessage.TYPE, (sender, status) -> loop.execute(() -> handleStatus(sender, status)));
    transport.registerHandler(
        LinkFailureMessage.TYPE,
        (sender, report) -> loop.execute(() -> handleWorkerLinkFailure(sender, report.peer())));
    transport.addLinkListener(
        (peer, reason) -> loop.execute(() -> removeMember(members.get(peer), reason)));
    loop.scheduleAction(FailureDetector.TICK_NANOS, this::handleTick);
  }

  public ClusterView getView() {
    return view;
  }

  /**
   * Returns the newest placement map, which the view may not use yet. Confined to the event loop.
   */
  public PlacementMap getLatestMap() {
    return ownership.getLatestMap();
  }

  /** Starts the change to {@code map}, unless a newer one is known. Confined to the event loop. */
  public void offerMap(PlacementMap map) {
    if (ownership.offerMap(map)) {
      refreshView();
    }
  }

  /** Sets whether probes tell the workers that the data location has a table. */
  public void setDataPresence(boolean hasTable) {
    hasData = hasTable;
  }

  public void stopProbing() {
    isClosed = true;
  }

  private void handleJoin(NodeAddress sender, JoinMessage join) {
    Member previous = members.get(sender);
    if (previous != null
        && previous.getDescription().incarnation() == join.node().incarnation()
        && (previous.state == Member.State.JOINING || !previous.joinTarget.equals(join.target()))) {
      return;
    }
    removeMember(previous, "it opened a new session");
    if (membersById.get(join.node().nodeId()) instanceof Member namesake
        && namesake.state == Member.State.ACTIVE) {
      LOGGER.warn(
          "Node {} at {} replaces an active node with its id at {}; if both run, give each its own --node-id",
          namesake.getNodeId(),
          sender,
          namesake.getAddress());
    }
    removeMember(membersById.get(join.node().nodeId()), "node " + sender + " joined with its id");
    long sessionId = VectorHasher.hashWords(runtime.seed(), ++sessionCount);
    Member member = new Member(runtime.transport(), sender, join, sessionId);
    listener.handleJoin(member);
    members.put(sender, member);
    membersById.put(member.getNodeId(), member);
    member.sendProbe(null, ownership.getLatestMap(), hasData, runtime.clock().getNanos());
  }

  private void handleStatus(NodeAddress sender, StatusMessage status) {
    Member member = members.get(sender);
    if (member == null || member.sessionId != status.sessionId()) {
      return;
    }
    if (member.isLoading != status.isLoading()
        || member.isCompiling != status.isCompiling()
        || member.isDelayed != status.isDelayed()) {
      scheduleViewRefresh();
    }
    long nowNanos = runtime.clock().getNanos();
    if (member.detector.isProbePending()) {
      outliers.recordAnswer(member, nowNanos, status.usage().serviceTimes());
    }
    hasNewHoldings |= !status.heldUnits().equals(member.getCacheProgress().getHeldUnits());
    member.recordStatus(status, nowNanos);
    if (status.map() instanceof PlacementMap map) {
      offerMap(map);
    }
    status.attempts().forEach(listener::handleProgress);
    Member.State state = status.isDraining() ? Member.State.DRAINING : Member.State.ACTIVE;
    if (member.state != state) {
      LOGGER.info("Node {} at {} is {}", member.getNodeId(), sender, state);
      member.state = state;
      scheduleViewRefresh();
      if (status.isDraining()) {
        listener.handleDrain();
      }
    }
  }

  private void handleWorkerLinkFailure(NodeAddress sender, NodeAddress peerAddress) {
    Member reporter = members.get(sender);
    Member peer = members.get(peerAddress);
    if (reporter != null && peer != null && reporter != peer) {
      failedLinks.addLink(reporter, peer, runtime.clock().getNanos());
      // The first report takes effect before the attempt's retry. A burst waits for the tick.
      if (linkReportCount++ == 0) {
        refreshView();
      }
    }
  }

  private void handleTick() {
    if (isClosed) {
      return;
    }
    // Without jitter, probes could keep missing the periodic pauses of a throttled process.
    long jitterNanos = Math.floorMod(VectorHasher.hashLong(tickCount), MAX_JITTER_NANOS);
    runtime
        .eventLoop()
        .scheduleAction(
            FailureDetector.TICK_NANOS + jitterNanos - previousJitterNanos, this::handleTick);
    previousJitterNanos = jitterNanos;
    int busyTicks =
        Math.clamp(members.size() / BUSY_PROBES_PER_TICK, BUSY_PROBE_TICKS, MAX_PROBE_TICKS);
    int idleTicks =
        Math.clamp(members.size() / IDLE_PROBES_PER_TICK, IDLE_PROBE_TICKS, MAX_PROBE_TICKS);
    List<Member> failedMembers = new ArrayList<>();
    List<Member> newSuspects = new ArrayList<>();
    List<Member> rejudgedWorkers = new ArrayList<>();
    for (Member member : List.copyOf(members.values())) {
      member.recordTick();
      if (member.isIntermittent != member.detector.isIntermittent()) {
        member.isIntermittent = member.detector.isIntermittent();
        LOGGER.info(
            "Node {} at {} has is_intermittent={}",
            member.getNodeId(),
            member.getAddress(),
            member.isIntermittent);
        rejudgedWorkers.add(member);
      }
      if (isProbeDue(member, busyTicks, idleTicks)) {
        member.sendProbe(
            ownership.findOwnedRows(member, view),
            ownership.getLatestMap(),
            hasData,
            runtime.clock().getNanos());
      } else if (member.detector.hasFailed()) {
        failedMembers.add(member);
      } else if (member.detector.isSuspected()
          && (member.state == Member.State.ACTIVE || member.state == Member.State.DRAINING)) {
        LOGGER.info("Node {} at {} is SUSPECTED", member.getNodeId(), member.getAddress());
        member.state = Member.State.SUSPECTED;
        newSuspects.add(member);
      }
    }
    if (!failedMembers.isEmpty()) {
      long timeoutMillis = FailureDetector.EVICTION_TICKS * FailureDetector.TICK_NANOS / 1_000_000;
      removeMembers(failedMembers, "it answered no probe within timeout_millis=" + timeoutMillis);
    }

    boolean hasExpiredLinks =
        ++tickCount % IDLE_PROBE_TICKS == 0
            && failedLinks.removeStaleLinks(runtime.clock().getNanos());
    if (tickCount % IDLE_PROBE_TICKS == 0) {
      FailureDetector.shareNoise(
          view.listJoinedWorkers().stream().map(worker -> worker.detector).toList());
    }
    rejudgedWorkers.addAll(outliers.recordTick(view.listJoinedWorkers()));
    if (ownership.tryActivateMap(view)
        || !rejudgedWorkers.isEmpty()
        || (tickCount % IDLE_PROBE_TICKS == 0 && (hasNewHoldings || view.ejections().isOutdated()))
        || hasExpiredLinks
        || linkReportCount > 1
        || !newSuspects.isEmpty()) {
      refreshView();
    }
    linkReportCount = 0;
    newSuspects.forEach(member -> listener.handleMemberFailure(member, "a probe is overdue"));
    if (rejudgedWorkers.stream().anyMatch(worker -> worker.isSlow() || worker.isIntermittent)
        || view.ejections().hasNewSlowWorker(previousEjections)) {
      listener.handleSlowWorkers();
    }
    previousEjections = view.ejections();
  }

  /** A new view hastens only the probes of the members whose rows it changes. */
  private boolean isProbeDue(Member member, int busyTicks, int idleTicks) {
    return member.detector.isProbeDue(idleTicks)
        || (member.detector.isProbeDue(busyTicks)
            && (member.isBusy()
                || member.isLoading
                || member.isCompiling
                || member.speed.needsSamples()
                || member.needsRows(ownership.findOwnedRows(member, view))));
  }

  private void removeMember(@Nullable Member member, String reason) {
    if (member == null || isClosed) {
      return;
    }
    removeMembers(List.of(member), reason);
  }

  private void removeMembers(List<Member> leavers, String reason) {
    for (Member member : leavers) {
      LOGGER.info("Node {} at {} has left: {}", member.getNodeId(), member.getAddress(), reason);
      members.remove(member.getAddress());
      membersById.remove(member.getNodeId());
      member.state = Member.State.LEFT;
    }
    refreshView();
    leavers.forEach(member -> listener.handleMemberFailure(member, reason));
  }

  /** Combines the refreshes for nodes that join at the same time. */
  private void scheduleViewRefresh() {
    if (!isViewRefreshPending) {
      isViewRefreshPending = true;
      runtime
          .eventLoop()
          .scheduleAction(
              TimeUnit.MILLISECONDS.toNanos(members.size() / MEMBERS_PER_REFRESH_MILLI),
              () -> {
                isViewRefreshPending = false;
                refreshView();
              });
    }
  }

  private void refreshView() {
    view =
        ClusterView.createView(
            members.values(), failedLinks, ownership.getActiveMap(), ownership.getLatestMap());
    hasNewHoldings = false;
    view.workers().listWorkers().forEach(worker -> worker.hasServed = true);
    ownership.handleViewChange();
    listener.handleViewChange(view);
  }
}
