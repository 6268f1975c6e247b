package io.sluice.cluster.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.AdviceLoadedMessage;
import io.sluice.cluster.protocol.CacheAdvice;
import io.sluice.cluster.protocol.CacheAdviceMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.Preloader;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.WarmUp;
import io.sluice.storage.source.ManifestCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/** Applies the coordinators' advice to a worker's cache, and reports its hot columns to them. */
public final class CacheAgent {
  /** The time in which all coordinators send their file parts to a worker that has joined them. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(30);

  /** The time in which a node with both roles gets the advice of the other coordinators. */
  private static final Duration REMOTE_ADVICE_TIMEOUT = Duration.ofSeconds(3);

  /** The advice of one coordinator, whose messages are handled one at a time. */
  private static final class AdviceStream {
    final ManifestCodec codec = new ManifestCodec();
    long nextSequence;

    /** Completes when the arrivals of all its advice so far are loaded. */
    CompletableFuture<Void> arrivals = CompletableFuture.allOf();

    AdviceStream(long nextSequence) {
      this.nextSequence = nextSequence;
    }
  }

  private final Transport transport;
  private final Timer timer;
  private final NodeRuntime runtime;
  private final SegmentCache cache;
  private final ExtractService extracts;
  private final Map<NodeAddress, AdviceStream> streams = new ConcurrentHashMap<>();

  /** By coordinator, the parts that the next sweep keeps. */
  @GuardedBy("this")
  private Map<NodeAddress, long[]> livePartLists = new HashMap<>();

  public CacheAgent(NodeRuntime runtime, SegmentCache cache, ExtractService extracts) {
    this.runtime = runtime;
    this.timer = runtime.eventLoop();
    this.transport = runtime.transport();
    this.cache = cache;
    this.extracts = extracts;
  }

  public void registerHandlers() {
    transport.registerHandler(CacheAdviceMessage.TYPE, this::handleAdvice);
    transport.addLinkListener((peer, _) -> streams.remove(peer));
    cache.setHotColumnListener((table, columns) -> {
      HotColumnsMessage report = new HotColumnsMessage(table.getId(), columns);
      streams.keySet().forEach(coordinator -> transport.send(coordinator, report));
    });
  }

  /** After a lost message the worker joins again, and gets the complete advice. */
  private void handleAdvice(NodeAddress coordinator, CacheAdviceMessage message) {
    if (message.isComplete()) {
      streams.put(coordinator, new AdviceStream(message.sequence()));
    }
    AdviceStream stream = streams.get(coordinator);
    if (stream == null || stream.nextSequence != message.sequence()) {
      return;
    }
    stream.nextSequence++;
    CacheAdvice advice = CacheAdvice.decode(message.content(), stream.codec);
    stream.arrivals = CompletableFuture.allOf(stream.arrivals, applyAdvice(advice));
    if (message.isComplete()) {
      reportAdviceToWarmUp(coordinator, advice);
      scheduleSweep(coordinator, advice.partIds());
    } else if (advice.partIds().length > 0) {
      cache.deleteParts(partId -> containsId(advice.partIds(), partId));
    }
    if (advice.hasArrivals()) {
      var _ =
          stream.arrivals.thenRun(
              () -> transport.send(coordinator, new AdviceLoadedMessage(message.sequence())));
    }
  }

  /** The node's own coordinator is as new as the worker, so only others know the hot columns. */
  private void reportAdviceToWarmUp(NodeAddress coordinator, CacheAdvice advice) {
    WarmUp warmUp = cache.getWarmUp();
    if (!coordinator.equals(transport.getLocalAddress())) {
      warmUp.recordAdvice(!advice.targets().isEmpty());
    } else if (runtime.coordinatorAddresses().get().stream().allMatch(coordinator::equals)) {
      warmUp.recordAdvice(false);
    } else {
      timer.scheduleAction(REMOTE_ADVICE_TIMEOUT.toNanos(), () -> warmUp.recordAdvice(false));
    }
  }

  private synchronized void scheduleSweep(NodeAddress coordinator, long[] livePartIds) {
    if (livePartLists.isEmpty()) {
      long[] cachedPartIds = cache.listPartIds();
      timer.scheduleAction(SWEEP_DELAY.toNanos(), () -> sweepCache(cachedPartIds));
    }
    livePartLists.put(coordinator, livePartIds);
  }

  /**
   * Deletes what left the catalog while this worker was away, if all coordinators agree on it. A
   * part in memory may be newer than a list, unless every coordinator has sent one since it was
   * among the {@code cachedPartIds}.
   */
  private synchronized void sweepCache(long[] cachedPartIds) {
    Map<NodeAddress, long[]> lists = livePartLists;
    livePartLists = new HashMap<>();
    LongPredicate isAbsent =
        partId ->
            lists.values().stream().allMatch(live -> live.length > 0 && !containsId(live, partId));
    if (lists.keySet().containsAll(streams.keySet())) {
      cache.deleteParts(isAbsent.and(partId -> containsId(cachedPartIds, partId)));
    }
    cache.deleteStoredParts(isAbsent);
  }

  private static boolean containsId(long[] sortedIds, long partId) {
    return Arrays.binarySearch(sortedIds, partId) >= 0;
  }

  /** Returns the future of the advice's arrivals. */
  private CompletableFuture<Void> applyAdvice(CacheAdvice advice) {
    List<NodeAddress> peers = advice.peers();
    if (peers != null) {
      extracts.setPeers(peers);
    }

    Preloader preloader = cache.getPreloader();
    Arrays.stream(advice.removedKeys()).forEach(preloader::removeTarget);
    List<CompletableFuture<Void>> arrivals = new ArrayList<>();
    for (CacheAdvice.Target target : advice.targets()) {
      if (target.isArrival()) {
        arrivals.add(preloader.loadArrivals(target.manifests(), target.columns()));
      } else {
        preloader.addTargets(target.manifests(), target.columns());
      }
    }
    return CompletableFuture.allOf(arrivals.toArray(CompletableFuture<?>[]::new));
  }
}
