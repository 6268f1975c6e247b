package io.sluice.cluster.cache;

import io.sluice.cluster.protocol.CacheAdviceMessage;
import io.sluice.cluster.protocol.FillReportMessage;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.SegmentCache;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Applies the coordinators' advice to a worker's cache, and reports its fills to them. */
public final class CacheAgent {
  private final Transport transport;
  private final SegmentCache cache;
  private final SliceService slices;
  private final Executor blockingExecutor;
  private final Set<NodeAddress> coordinators = ConcurrentHashMap.newKeySet();

  public CacheAgent(
      Transport transport, SegmentCache cache, SliceService slices, Executor blockingExecutor) {
    this.transport = transport;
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
      blockingExecutor.execute(
          () -> cache.deleteSets(setId -> Arrays.binarySearch(liveSetIds, setId) < 0));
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
}
