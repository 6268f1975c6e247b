package io.sluice.cluster.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.CacheAdviceMessage;
import io.sluice.cluster.protocol.FillReportMessage;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.SegmentCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Applies the coordinators' advice to a worker's cache, and reports its fills to them. */
public final class CacheAgent {
  /** The time in which all coordinators send their live sets to a worker that has joined them. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(30);

  private final Transport transport;
  private final Timer timer;
  private final SegmentCache cache;
  private final SliceService slices;
  private final Executor blockingExecutor;
  private final Set<NodeAddress> coordinators = ConcurrentHashMap.newKeySet();

  /** The lists of live sets that the next sweep keeps. */
  @GuardedBy("this")
  private List<long[]> liveSetLists = new ArrayList<>();

  public CacheAgent(
      NodeRuntime runtime, SegmentCache cache, SliceService slices, Executor blockingExecutor) {
    this.transport = runtime.transport();
    this.timer = runtime.eventLoop();
    this.cache = cache;
    this.slices = slices;
    this.blockingExecutor = blockingExecutor;
  }

  public void registerHandlers() {
    transport.registerHandler(CacheAdviceMessage.TYPE, this::handleAdvice);
    transport.addLinkListener((peer, _) -> coordinators.remove(peer));
    cache.setFillListener((set, columns) -> {
      FillReportMessage report = new FillReportMessage(set.id(), columns);
      coordinators.forEach(coordinator -> transport.send(coordinator, report));
    });
  }

  private void handleAdvice(NodeAddress coordinator, CacheAdviceMessage advice) {
    coordinators.add(coordinator);
    List<NodeAddress> peers = advice.peers();
    if (peers != null) {
      slices.setPeers(peers);
    }
    long[] liveSetIds = advice.liveSetIds();
    if (liveSetIds != null) {
      scheduleSweep(liveSetIds);
    }
    long[] obsoleteSetIds = advice.obsoleteSetIds();
    if (obsoleteSetIds.length > 0) {
      blockingExecutor.execute(
          () -> cache.deleteSets(setId -> Arrays.binarySearch(obsoleteSetIds, setId) >= 0));
    }
    advice
        .fills()
        .forEach(fill -> cache.getFiller().requestColumns(fill.sets(), fill.columns(), false));
  }

  private synchronized void scheduleSweep(long[] liveSetIds) {
    if (liveSetLists.isEmpty()) {
      timer.scheduleAction(SWEEP_DELAY.toNanos(), () -> blockingExecutor.execute(this::sweepCache));
    }
    liveSetLists.add(liveSetIds);
  }

  /**
   * Deletes the sets that left the catalog while this worker was away. Coordinators may disagree,
   * so it spares every set that one of them lists, or that is open.
   */
  private void sweepCache() {
    List<long[]> lists;
    synchronized (this) {
      lists = liveSetLists;
      liveSetLists = new ArrayList<>();
    }
    cache.deleteSets(setId ->
        cache.findSet(setId) == null
            && lists.stream().allMatch(setIds -> Arrays.binarySearch(setIds, setId) < 0));
  }
}
