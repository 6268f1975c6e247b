package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.CacheHint;
import io.sluice.cluster.protocol.CacheHintMessage;
import io.sluice.cluster.protocol.HintLoadedMessage;
import io.sluice.cluster.protocol.HintOfferMessage;
import io.sluice.cluster.protocol.HintRequestMessage;
import io.sluice.cluster.protocol.HotColumnsMessage;
import io.sluice.cluster.protocol.PeerDirectory;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.fill.Preloader;
import io.sluice.storage.cache.fill.WarmUp;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ManifestCodec;
import io.sluice.storage.source.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Applies the coordinators' hints to a worker's cache, and reports its hot columns to them. All
 * messages are handled on the maintenance thread.
 */
public final class CacheAgent {
  /** The time in which a starting worker gets the hints of all coordinators, after those of one. */
  private static final Duration REMOTE_ADVICE_TIMEOUT = Duration.ofSeconds(3);

  /** The hints of one coordinator. */
  private static final class HintStream {
    final ManifestCodec codec = new ManifestCodec();
    long nextSequence;

    /** Whether the complete hint lacked tables, so that the worker needs another one. */
    boolean hasUnknownTables;

    /** The hot columns of each hinted manifest, by its key. */
    final Map<Long, List<HotColumnsMessage>> hotColumns = new HashMap<>();

    /** Completes when the arrivals of all its hints so far are loaded. */
    CompletableFuture<Void> arrivals = CompletableFuture.allOf();

    HintStream(long nextSequence) {
      this.nextSequence = nextSequence;
    }

    void recordHotColumns(CacheHint hint) {
      Arrays.stream(hint.removedKeys()).forEach(hotColumns::remove);
      for (CacheHint.Target target : hint.targets()) {
        Map<Long, List<HotColumnsMessage>> reportsByTableId = new HashMap<>();
        for (Manifest manifest : target.manifests()) {
          hotColumns.put(
              manifest.key(),
              reportsByTableId.computeIfAbsent(
                  manifest.table().getId(),
                  _ -> createReports(manifest.table(), target.columns())));
        }
      }
    }

    /** A restarted coordinator has the default time column until it learns another. */
    private static List<HotColumnsMessage> createReports(TableDefinition table, BitSet columns) {
      return List.of(
          new HotColumnsMessage(table.getId(), columns),
          new HotColumnsMessage(table.computeDefaultId(), columns));
    }

    List<HotColumnsMessage> listReports() {
      return hotColumns.values().stream().flatMap(List::stream).toList();
    }
  }

  private final Transport transport;

  /** Runs its actions on the maintenance thread. */
  private final Timer timer;

  private final NodeRuntime runtime;
  private final SegmentCache cache;
  private final ExtractService extracts;
  private final Map<NodeAddress, HintStream> streams = new ConcurrentHashMap<>();

  /** The streams whose links have failed, and that a new session may resume. */
  private final Map<NodeAddress, HintStream> suspendedStreams = new HashMap<>();

  /** The coordinators whose complete hint had no hot columns while this worker was loading. */
  private final Set<NodeAddress> coordinatorsWithoutHotColumns = ConcurrentHashMap.newKeySet();

  private final CacheSweeper sweeper;

  public CacheAgent(NodeRuntime runtime, SegmentCache cache, ExtractService extracts) {
    this.runtime = runtime;
    this.timer =
        (nanos, action) ->
            runtime
                .eventLoop()
                .scheduleAction(nanos, () -> runtime.maintenanceExecutor().execute(action));
    this.transport = runtime.transport();
    this.cache = cache;
    this.extracts = extracts;
    this.sweeper = new CacheSweeper(cache, timer, streams.keySet());
  }

  public void registerHandlers() {
    Executor executor = runtime.maintenanceExecutor();
    transport.registerHandler(
        HintOfferMessage.TYPE,
        (coordinator, _) -> executor.execute(() -> handleOffer(coordinator)));
    transport.registerHandler(
        CacheHintMessage.TYPE,
        (coordinator, message) -> executor.execute(() -> handleHint(coordinator, message)));
    transport.addLinkListener((peer, _) -> executor.execute(() -> suspendStream(peer)));
    cache.setHotColumnListener((table, columns) -> {
      HotColumnsMessage report = new HotColumnsMessage(table.getId(), columns);
      streams.keySet().forEach(coordinator -> transport.send(coordinator, report));
    });
  }

  private void suspendStream(NodeAddress peer) {
    if (streams.remove(peer) instanceof HintStream stream) {
      suspendedStreams.put(peer, stream);
      timer.scheduleAction(HintLog.RETENTION_TIME.toNanos(), () -> suspendedStreams.remove(peer));
    }
  }

  private void handleOffer(NodeAddress coordinator) {
    if (suspendedStreams.remove(coordinator) instanceof HintStream suspended) {
      streams.put(coordinator, suspended);
      forwardHotColumns();
    }
    long nextSequence =
        streams.get(coordinator) instanceof HintStream stream && !stream.hasUnknownTables
            ? stream.nextSequence
            : HintRequestMessage.NO_SEQUENCE;
    boolean mayHoldRows =
        cache.getReadBytes() > 0
            || cache.countGroups() > 0
            || cache.getEraser().mayHaveDictionaries();
    transport.send(coordinator, new HintRequestMessage(nextSequence, mayHoldRows));
  }

  /** A lost message ends the session, and the next session repeats it. */
  private void handleHint(NodeAddress coordinator, CacheHintMessage message) {
    if (message.isComplete()) {
      streams.put(coordinator, new HintStream(message.sequence()));
    }
    HintStream stream = streams.get(coordinator);
    if (stream == null || stream.nextSequence != message.sequence()) {
      return;
    }
    stream.nextSequence++;
    CacheHint hint = CacheHint.decode(message.content(), stream.codec);
    stream.arrivals = CompletableFuture.allOf(stream.arrivals, applyHint(hint));
    stream.recordHotColumns(hint);
    if (message.isComplete()) {
      stream.hasUnknownTables = hint.unknownTableIds().length > 0;
      forwardHotColumns();
      reportHintToWarmUp(coordinator, hint);
      if (message.kind() == CacheHintMessage.Kind.STATE_AND_INVENTORY) {
        sweeper.scheduleSweep(coordinator, hint);
      }
    } else if (hint.partIds().length > 0) {
      deleteParts(hint.partIds());
      if (!stream.arrivals.isDone()) {
        // Resumed hints arrive together, so the loads of a part that has left may still be queued.
        var _ =
            stream.arrivals.thenRunAsync(
                () -> deleteParts(hint.partIds()), runtime.maintenanceExecutor());
      }
    }
    if (hint.hasArrivals()) {
      var _ =
          stream.arrivals.thenRun(
              () -> transport.send(coordinator, new HintLoadedMessage(message.sequence())));
    }
  }

  private void deleteParts(long[] sortedIds) {
    cache.deleteParts(partId -> CacheSweeper.containsId(sortedIds, partId));
    cache.getEraser().requestPass();
  }

  /**
   * Reports to each coordinator the hot columns that only others have hinted. A restarted
   * coordinator would not learn them otherwise, because a warm cache has no misses.
   */
  private void forwardHotColumns() {
    List<HotColumnsMessage> reports =
        streams.values().stream()
            .flatMap(stream -> stream.listReports().stream())
            .distinct()
            .toList();
    streams.forEach((coordinator, stream) -> {
      Set<HotColumnsMessage> hinted = Set.copyOf(stream.listReports());
      reports.stream()
          .filter(report -> !hinted.contains(report))
          .forEach(report -> transport.send(coordinator, report));
    });
  }

  /**
   * A coordinator that has just started, such as the node's own, knows no hot columns. Hint without
   * any therefore ends the warm-up only if all remote coordinators agree, or after a timeout.
   */
  private void reportHintToWarmUp(NodeAddress coordinator, CacheHint hint) {
    WarmUp warmUp = cache.getWarmUp();
    if (!hint.targets().isEmpty()) {
      warmUp.recordHint(true);
    } else if (warmUp.isLoading()) {
      coordinatorsWithoutHotColumns.add(coordinator);
      // A coordinator's advertised address may differ from the configured one.
      if (countRemoteAddresses(coordinatorsWithoutHotColumns)
          >= countRemoteAddresses(runtime.coordinatorAddresses().get())) {
        warmUp.recordHint(false);
      } else {
        timer.scheduleAction(REMOTE_ADVICE_TIMEOUT.toNanos(), () -> warmUp.recordHint(false));
      }
    }
  }

  private long countRemoteAddresses(Collection<NodeAddress> addresses) {
    return addresses.stream()
        .filter(address -> !address.equals(transport.getLocalAddress()))
        .count();
  }

  /** Returns the future of the hint's arrivals. */
  private CompletableFuture<Void> applyHint(CacheHint hint) {
    PeerDirectory peers = hint.peers();
    if (peers != null) {
      extracts.setPeers(peers);
    }

    cache.announceVersions(hint.versionIdsByPart());
    Preloader preloader = cache.getPreloader();
    Arrays.stream(hint.removedKeys()).forEach(preloader::removeTarget);
    List<CompletableFuture<Void>> arrivals = new ArrayList<>();
    for (CacheHint.Target target : hint.targets()) {
      if (target.isArrival()) {
        arrivals.add(preloader.loadArrivals(target.manifests(), target.columns()));
      } else {
        preloader.addTargets(target.manifests(), target.columns());
      }
    }
    return CompletableFuture.allOf(arrivals.toArray(CompletableFuture<?>[]::new));
  }
}
