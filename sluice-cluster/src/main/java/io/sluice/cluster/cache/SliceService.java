package io.sluice.cluster.cache;

import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.SliceReplyMessage;
import io.sluice.cluster.protocol.SliceRequestMessage;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.CachedSet;
import io.sluice.storage.cache.PeerWorkers;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.SliceServer;
import io.sluice.storage.segment.SliceRequest;
import io.sluice.storage.segment.SliceSource;
import io.sluice.storage.source.SourceSet;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests slices from the workers that decode them, and answers their requests. Thread-safe.
 *
 * <p>Rendezvous hashing assigns each part of a source set to one of the peers. When a link fails, a
 * worker leaves the peers or a timeout passes, a request goes to the next peer once, and then ends
 * without a slice. Requests are answered on an executor that never waits for a slice.
 */
public final class SliceService implements PeerWorkers, AutoCloseable {
  /** Fewer workers each decode everything, which costs less than shipping (journal/slices.md). */
  static final int MIN_PEER_COUNT = 5;

  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** A worker that has failed to answer gets no requests for this long. */
  private static final Duration BACKOFF_TIME = Duration.ofSeconds(30);

  private record PendingRequest(
      NodeAddress peer,
      SourceSet set,
      SliceRequest request,
      boolean isRetry,
      CompletableFuture<Optional<byte[]>> content) {}

  private final Transport transport;
  private final Timer timer;
  private final SegmentCache cache;
  private final Executor serverExecutor;
  private final AtomicLong lastRequestId;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private final Set<NodeAddress> failedPeers = ConcurrentHashMap.newKeySet();
  private volatile List<NodeAddress> peers = List.of();

  /** Creates the service, which registers its handlers and becomes the peers of {@code cache}. */
  public SliceService(NodeRuntime runtime, SegmentCache cache, Executor serverExecutor) {
    this.transport = runtime.transport();
    this.timer = runtime.eventLoop();
    this.cache = cache;
    this.serverExecutor = serverExecutor;
    // A late reply to an earlier process at this address must not match a request.
    this.lastRequestId = new AtomicLong(runtime.seed());
    transport.registerHandler(SliceRequestMessage.TYPE, this::handleRequest);
    transport.registerHandler(SliceReplyMessage.TYPE, this::handleReply);
    transport.addLinkListener((peer, _) -> abandonPeer(peer));
    cache.setPeers(this);
  }

  @Override
  public @Nullable SliceSource findSliceSource(SourceSet set) {
    return peers.size() < MIN_PEER_COUNT ? null : request -> requestSlice(set, request, false);
  }

  @Override
  public void close() {
    setPeers(List.of());
  }

  void setPeers(List<NodeAddress> current) {
    peers = current;
    endRequests(peer -> !current.contains(peer));
  }

  private CompletableFuture<Optional<byte[]>> requestSlice(
      SourceSet set, SliceRequest request, boolean isRetry) {
    NodeAddress peer = chooseDecoder(set.id() + request.part().firstRowGroup());
    if (peer == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long requestId = lastRequestId.incrementAndGet();
    PendingRequest pending =
        new PendingRequest(peer, set, request, isRetry, new CompletableFuture<>());
    pendingRequests.put(requestId, pending);
    Timer.Timeout timeout =
        timer.scheduleAction(
            REQUEST_TIMEOUT.toNanos(),
            () -> {
              if (pendingRequests.containsKey(requestId)) {
                abandonPeer(peer);
              }
            });
    transport.send(
        peer, PriorityLevels.LOWEST, new SliceRequestMessage(requestId, set.id(), null, request));
    return pending.content().whenComplete((_, _) -> timeout.cancel());
  }

  private @Nullable NodeAddress chooseDecoder(long partKey) {
    long partHash = VectorHasher.hashLong(partKey);
    return peers.stream()
        .filter(peer -> !failedPeers.contains(peer))
        .max(Comparator.comparingLong(peer -> VectorHasher.hashLong(partHash ^ peer.hashCode())))
        .orElse(null);
  }

  private void handleRequest(NodeAddress sender, SliceRequestMessage message) {
    serverExecutor.execute(
        () -> transport.send(sender, PriorityLevels.LOWEST, createReply(message)));
  }

  private SliceReplyMessage createReply(SliceRequestMessage message) {
    CachedSet known = cache.findSet(message.setId());
    SourceSet set = known == null ? message.set() : known.getSourceSet();
    if (set == null) {
      return SliceReplyMessage.createEmpty(
          message.requestId(), SliceReplyMessage.Outcome.UNKNOWN_SET);
    }
    SliceServer.Slice slice = cache.getSliceServer().createSlice(set, message.request());
    return slice == null
        ? SliceReplyMessage.createEmpty(message.requestId(), SliceReplyMessage.Outcome.UNAVAILABLE)
        : new SliceReplyMessage(
            message.requestId(),
            SliceReplyMessage.Outcome.SUPPLIED,
            slice.content(),
            slice.releaseAction());
  }

  private void handleReply(NodeAddress sender, SliceReplyMessage reply) {
    PendingRequest pending = pendingRequests.get(reply.requestId());
    if (pending == null) {
      return;
    }
    if (reply.outcome() == SliceReplyMessage.Outcome.UNKNOWN_SET) {
      transport.send(
          sender,
          PriorityLevels.LOWEST,
          new SliceRequestMessage(
              reply.requestId(), pending.set().id(), pending.set(), pending.request()));
      return;
    }
    pendingRequests.remove(reply.requestId());
    boolean isSupplied = reply.outcome() == SliceReplyMessage.Outcome.SUPPLIED;
    pending.content().complete(isSupplied ? Optional.of(reply.content()) : Optional.empty());
  }

  private void abandonPeer(NodeAddress peer) {
    if (peers.contains(peer) && failedPeers.add(peer)) {
      timer.scheduleAction(BACKOFF_TIME.toNanos(), () -> failedPeers.remove(peer));
    }
    endRequests(peer::equals);
  }

  private void endRequests(Predicate<NodeAddress> peerFilter) {
    pendingRequests.forEach((requestId, pending) -> {
      if (!peerFilter.test(pending.peer()) || pendingRequests.remove(requestId) == null) {
        return;
      }
      if (pending.isRetry()) {
        pending.content().complete(Optional.empty());
      } else {
        var _ =
            requestSlice(pending.set(), pending.request(), true)
                .thenAccept(pending.content()::complete);
      }
    });
  }
}
