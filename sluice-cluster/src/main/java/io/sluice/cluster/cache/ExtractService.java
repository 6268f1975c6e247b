package io.sluice.cluster.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.ExtractReplyMessage;
import io.sluice.cluster.protocol.ExtractRequestMessage;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.ExtractServer;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.PeerRequest;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests extracts from the workers that decode them, and answers their requests. Thread-safe.
 *
 * <p>Rendezvous hashing assigns each chunk to one of the peers. When a link fails, a worker leaves
 * the peers or a timeout passes, a request goes to the next peer once, and then ends without a
 * extract. Requests are answered on an executor that never waits for an extract.
 */
public final class ExtractService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExtractService.class);

  /** Extracts precede the exchanges of long queries. */
  private static final int PRIORITY = 1;

  /** A worker that has failed to answer gets no requests for this long. */
  private static final Duration BACKOFF_TIME = Duration.ofSeconds(30);

  /**
   * Failures tend to recur, so for this long after one, workers prefer to read local files
   * directly.
   */
  private static final Duration UNRELIABLE_TIME = Duration.ofMinutes(1);

  private record PendingRequest(
      NodeAddress peer,
      PeerRequest request,
      Duration timeout,
      boolean isRetry,
      ByteBuf receivedBytes,
      CompletableFuture<Optional<byte[]>> content) {}

  private final Transport transport;
  private final Timer timer;
  private final SegmentCache cache;
  private final Executor serverExecutor;
  private final AtomicLong lastRequestId;
  private volatile boolean hasSentRequest;

  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private final Set<NodeAddress> failedPeers = ConcurrentHashMap.newKeySet();
  private volatile List<NodeAddress> peers = List.of();

  @GuardedBy("this")
  private int recentFailureCount;

  /** Creates the service, which registers its handlers and becomes the peers of {@code cache}. */
  public ExtractService(NodeRuntime runtime, SegmentCache cache, Executor serverExecutor) {
    this.transport = runtime.transport();
    this.timer = runtime.eventLoop();
    this.cache = cache;
    this.serverExecutor = serverExecutor;
    // A late reply to an earlier process at this address must not match a request.
    this.lastRequestId = new AtomicLong(runtime.seed());
    transport.registerHandler(ExtractRequestMessage.TYPE, this::handleRequest);
    transport.registerHandler(ExtractReplyMessage.TYPE, (_, reply) -> handleReply(reply));
    transport.addLinkListener((peer, _) -> abandonPeer(peer));
  }

  @Override
  public void close() {
    setPeers(List.of());
  }

  void setPeers(List<NodeAddress> current) {
    if (!current.isEmpty() && !current.containsAll(peers)) {
      recordFailure();
    }
    peers = current;
    cache
        .getLoader()
        .setPeers((request, timeout) -> sendRequest(request, timeout, false), current.size());
    endRequests(peer -> !current.contains(peer));
  }

  private CompletableFuture<Optional<byte[]>> sendRequest(
      PeerRequest request, Duration timeout, boolean isRetry) {
    NodeAddress peer = chooseDecoder(request.computeReadId());
    Runnable releaseAction =
        peer == null ? null : cache.getExtractServer().tryReserveRequest(request);
    if (peer == null || releaseAction == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    hasSentRequest = true;
    long requestId = lastRequestId.incrementAndGet();
    PendingRequest pending =
        new PendingRequest(
            peer, request, timeout, isRetry, Unpooled.buffer(0), new CompletableFuture<>());
    pendingRequests.put(requestId, pending);
    Timer.Timeout expiry =
        timer.scheduleAction(
            timeout.toNanos(),
            () -> {
              if (pendingRequests.containsKey(requestId)) {
                abandonPeer(peer);
              }
            });
    transport.send(peer, PRIORITY, new ExtractRequestMessage(requestId, request));
    return pending
        .content()
        .whenComplete((_, _) -> {
          expiry.cancel();
          releaseAction.run();
        });
  }

  private @Nullable NodeAddress chooseDecoder(long chunkId) {
    return peers.stream()
        .filter(peer -> !failedPeers.contains(peer))
        .max(Comparator.comparingLong(peer -> VectorHasher.hashLong(chunkId ^ peer.hashCode())))
        .orElse(null);
  }

  private void handleRequest(NodeAddress sender, ExtractRequestMessage message) {
    Consumer<ExtractReplyMessage> replySender =
        fragment -> transport.send(sender, PRIORITY, fragment);
    Runnable releaseAction = cache.getExtractServer().tryReserveRequest(message.request());
    if (releaseAction == null) {
      createRefusal(message).forEach(replySender);
      return;
    }
    // Finding deleted rows mostly waits for storage, and must not delay extracts.
    Executor executor =
        message.request() instanceof DeleteRequest ? Thread::startVirtualThread : serverExecutor;
    executor.execute(() -> {
      try {
        createReply(message).forEach(replySender);
      } finally {
        releaseAction.run();
      }
    });
  }

  private List<ExtractReplyMessage> createReply(ExtractRequestMessage message) {
    try {
      ExtractServer.Extract extract = cache.getExtractServer().createExtract(message.request());
      return ExtractReplyMessage.divideExtract(
          message.requestId(), extract.content(), extract.releaseAction());
    } catch (QueryException failure) {
      LOGGER.debug("cannot supply an extract: {}", failure.getMessage());
      return createRefusal(message);
    }
  }

  /** The requesting worker reads the files itself, and reports their errors to its query. */
  private static List<ExtractReplyMessage> createRefusal(ExtractRequestMessage message) {
    return ExtractReplyMessage.divideExtract(message.requestId(), new byte[0], () -> {});
  }

  private void handleReply(ExtractReplyMessage reply) {
    PendingRequest pending = pendingRequests.get(reply.requestId());
    if (pending == null) {
      return;
    }
    ByteBuf received = pending.receivedBytes();
    boolean isInSequence;
    synchronized (received) {
      // A link that was replaced may have lost a fragment.
      isInSequence = received.writerIndex() == reply.offset() && reply.extractBytes() > 0;
      if (isInSequence
          && received
              .capacity(reply.extractBytes())
              .writeBytes(reply.content().duplicate())
              .isWritable()) {
        return;
      }
    }
    if (pendingRequests.remove(reply.requestId()) != null) {
      pending.content().complete(isInSequence ? Optional.of(received.array()) : Optional.empty());
    }
  }

  private void abandonPeer(NodeAddress peer) {
    if (peers.contains(peer) && failedPeers.add(peer)) {
      recordFailure();
      timer.scheduleAction(BACKOFF_TIME.toNanos(), () -> failedPeers.remove(peer));
    }
    endRequests(peer::equals);
  }

  /** Ignores failures before the first request, since starting workers are often suspected. */
  private void recordFailure() {
    if (!hasSentRequest) {
      return;
    }

    addRecentFailures(1);
    timer.scheduleAction(UNRELIABLE_TIME.toNanos(), () -> addRecentFailures(-1));
  }

  private synchronized void addRecentFailures(int count) {
    recentFailureCount += count;
    cache.getLoader().setPeersReliable(recentFailureCount == 0);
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
            sendRequest(pending.request(), pending.timeout(), true)
                .thenAccept(pending.content()::complete);
      }
    });
  }
}
