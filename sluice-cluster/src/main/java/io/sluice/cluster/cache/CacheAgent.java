package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.AdviceLoadedMessage;
import io.sluice.cluster.protocol.CacheAdvice;
import io.sluice.cluster.protocol.CacheAdviceMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.Preloader;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.source.ManifestCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Applies the coordinators' advice to a worker's cache, and reports its hot columns to them. */
public final class CacheAgent {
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
  private final SegmentCache cache;
  private final SliceService slices;
  private final Map<NodeAddress, AdviceStream> streams = new ConcurrentHashMap<>();

  public CacheAgent(NodeRuntime runtime, SegmentCache cache, SliceService slices) {
    this.transport = runtime.transport();
    this.cache = cache;
    this.slices = slices;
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
    if (advice.hasArrivals()) {
      var _ =
          stream.arrivals.thenRun(
              () -> transport.send(coordinator, new AdviceLoadedMessage(message.sequence())));
    }
  }

  /** Returns the future of the advice's arrivals. */
  private CompletableFuture<Void> applyAdvice(CacheAdvice advice) {
    List<NodeAddress> peers = advice.peers();
    if (peers != null) {
      slices.setPeers(peers);
    }
    if (advice.obsoletePartIds().length > 0) {
      cache.deleteParts(advice.obsoletePartIds());
    }
    Preloader preloader = cache.getPreloader();
    Arrays.stream(advice.removedKeys()).forEach(preloader::removeTarget);
    List<CompletableFuture<Void>> arrivals = new ArrayList<>();
    for (CacheAdvice.Target target : advice.targets()) {
      if (target.isArrival()) {
        target
            .manifests()
            .forEach(manifest -> arrivals.add(preloader.loadArrivals(manifest, target.columns())));
      } else {
        preloader.addTargets(target.manifests(), target.columns());
      }
    }
    return CompletableFuture.allOf(arrivals.toArray(CompletableFuture<?>[]::new));
  }
}
