package io.sluice.cluster.indexing;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.segmentstore.maintenance.StoreMaintainer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives a coordinator's {@link StoreMaintainer}. Only the one with the lowest node id among those
 * that answer assigns tasks. Two that disagree about that only repeat work.
 */
public final class IndexService implements AutoCloseable {
  private static final Duration PASS_INTERVAL = Duration.ofMillis(250);

  private final NodeRuntime runtime;
  private final String nodeId;
  private final Catalog catalog;
  private final Supplier<ClusterView> views;
  private final ClusterWorkers.Caller caller;
  private final Executor executor;
  private final StoreMaintainer maintainer;
  private final AtomicBoolean isPassQueued = new AtomicBoolean();
  private volatile boolean isClosed;
  private PhysicalDesign pinnedDesign = PhysicalDesign.INFERRED;

  /**
   * @param executor one thread that may block
   * @param maintainerFactory takes the action that requests a pass
   */
  public IndexService(
      NodeRuntime runtime,
      String nodeId,
      Catalog catalog,
      Supplier<ClusterView> views,
      RemoteCalls calls,
      Executor executor,
      Function<Runnable, StoreMaintainer> maintainerFactory) {
    this.runtime = runtime;
    this.nodeId = nodeId;
    this.catalog = catalog;
    this.views = views;
    this.caller =
        new ClusterWorkers.Caller(
            calls, runtime.maintenanceExecutor(), new AtomicLong(runtime.seed()));
    this.executor = executor;
    this.maintainer = maintainerFactory.apply(this::requestPass);
  }

  public void startIndexing() {
    if (!isClosed) {
      requestPass();
      runtime.eventLoop().scheduleAction(PASS_INTERVAL.toNanos(), this::startIndexing);
    }
  }

  /** See {@link StoreMaintainer#getLastError}. */
  public @Nullable String getLastError() {
    return maintainer.getLastError();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void requestPass() {
    if (!isPassQueued.getAndSet(true)) {
      executor.execute(this::runPass);
    }
  }

  private void runPass() {
    isPassQueued.set(false);
    ClusterView view = views.get();
    boolean isLeader =
        view.listPeerCoordinators().stream()
            .noneMatch(peer ->
                peer.getState() == Member.State.ACTIVE && peer.getNodeId().compareTo(nodeId) < 0);
    if (isClosed || !catalog.isFresh()) {
      return;
    } else if (!isLeader) {
      maintainer.followStore();
    } else if (view.hasActiveWorker()) {
      maintainer.leadStore(catalog.getSnapshot(), new ClusterWorkers(view, caller));
    }
    if (maintainer.getPinnedDesign() != pinnedDesign) {
      pinnedDesign = maintainer.getPinnedDesign();
      catalog.pinDesign(pinnedDesign);
    }
  }
}
