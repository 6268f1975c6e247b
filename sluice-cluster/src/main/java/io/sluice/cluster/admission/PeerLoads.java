package io.sluice.cluster.admission;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.LoadMessage;
import io.sluice.cluster.protocol.LoadMessage.LevelLoad;
import io.sluice.cluster.protocol.NodeDescription;
import io.sluice.runtime.transport.NodeAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Exchanges the admitted load with the other coordinators, so that they share the workers' limits.
 * Confined to the event loop.
 *
 * <p>No decision waits for a peer. Without its reports, a coordinator admits as if it were alone.
 */
public final class PeerLoads {
  private static final long TICK_NANOS = 100_000_000;
  private static final int REPORT_LIFETIME_TICKS = 10;

  private record Report(List<LevelLoad> loads, long tick) {}

  private final NodeRuntime runtime;
  private final AdmissionQueue queue;
  private final Supplier<ClusterView> views;
  private final Map<NodeAddress, Report> reports = new LinkedHashMap<>();
  private long tickCount;
  private boolean hasSentLoads;
  private volatile boolean isClosed;

  public PeerLoads(NodeRuntime runtime, AdmissionQueue queue, Supplier<ClusterView> views) {
    this.runtime = runtime;
    this.queue = queue;
    this.views = views;
  }

  /** Registers the message handler and starts the timer. */
  public void startReporting() {
    runtime
        .transport()
        .registerHandler(
            LoadMessage.TYPE,
            (sender, message) ->
                runtime
                    .eventLoop()
                    .execute(() -> reports.put(sender, new Report(message.loads(), tickCount))));
    runtime.eventLoop().scheduleAction(TICK_NANOS, this::handleTick);
  }

  public void stopReporting() {
    isClosed = true;
  }

  private void handleTick() {
    if (isClosed) {
      return;
    }
    runtime.eventLoop().scheduleAction(TICK_NANOS, this::handleTick);
    tickCount++;
    ClusterView view = views.get();
    List<LevelLoad> loads = queue.collectLoads();
    if (hasSentLoads || !loads.isEmpty()) {
      // A silent peer's link would only accumulate reports.
      view.listPeerCoordinators().stream()
          .filter(peer -> peer.getState() != Member.State.SUSPECTED)
          .forEach(peer -> peer.sendMessage(new LoadMessage(loads)));
    }
    hasSentLoads = !loads.isEmpty();
    reports.values().removeIf(report -> tickCount - report.tick > REPORT_LIFETIME_TICKS);
    Map<String, NodeDescription> descriptions = new HashMap<>();
    view.listJoinedWorkers()
        .forEach(worker -> descriptions.put(worker.getNodeId(), worker.getDescription()));
    queue.setPeerLoads(reports.values().stream().map(Report::loads).toList(), descriptions);
  }
}
