package io.sluice.cluster.cache;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.protocol.ExtractReplyMessage;
import io.sluice.cluster.protocol.ExtractRequestMessage;
import io.sluice.cluster.protocol.PeerDirectory;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.export.ExtractServer;
import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.ExtractSource;
import io.sluice.storage.segment.PeerReplies;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.segment.UnitRequest;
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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests extracts from the workers that decode them, and answers their requests. Thread-safe.
 *
 * <p>Rendezvous hashing assigns each chunk to one of the peers. When a link fails, a worker leaves
 * the peers or a timeout passes, a request goes to the next peer once, and then ends without a
 * extract. A request for a copy goes to each other owner of its unit in turn. Requests are answered
 * on executors that never wait for another worker.
 */
public final class ExtractService implements ExtractSource, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExtractService.class);

  /** Extracts precede the exchanges of long queries. */
  private static final int PRIORITY = 1;

  /** Bounds the links that extracts need. */
  private static final int MAX_DECODER_COUNT = 256;

  /** A worker that has failed to answer gets no requests for this long. */
  private static final Duration BACKOFF_TIME = Duration.ofSeconds(30);

  private record PendingRequest(
      NodeAddress peer,
      PeerRequest request,
      RequestPriority priority,
      boolean isRetry,
      ByteBuf receivedBytes,
      CompletableFuture<Optional<byte[]>> content) {}

  private final Transport transport;
  private final Timer timer;
  private final SegmentCache cache;
  private final Clock clock;
  private final DeadlineExecutor promptExecutor;
  private final DeadlineExecutor decodingExecutor;
  private final Executor backgroundExecutor;
  private final AtomicLong lastRequestId;

  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();

  /**
   * For each priority, the peers that have recently lost their link, or missed a timeout that is at
   * least as long as its own.
   */
  private final Map<RequestPriority, Set<NodeAddress>> failedPeers =
      Stream.of(RequestPriority.values())
          .collect(Collectors.toMap(priority -> priority, _ -> ConcurrentHashMap.newKeySet()));

  /**
   * Those of them that have lost their link. The others still get requests for background copies.
   */
  private final Set<NodeAddress> unreachablePeers = ConcurrentHashMap.newKeySet();

  /** When each peer has last supplied the rows of a chunk that something was waiting for. */
  private final Map<NodeAddress, Long> lastReplyNanos = new ConcurrentHashMap<>();

  private volatile PeerDirectory peers = PeerDirectory.EMPTY;

  /**
   * Creates the service, which registers its handlers and becomes the peers of {@code cache}.
   *
   * @param promptExecutor supplies copies, arriving files and what is decoded already
   * @param decodingExecutor decodes for cold queries. It should yield to the compilers and to the
   *     consumers of its extracts (journal/cold-rate.md)
   * @param backgroundExecutor answers the requests for which nothing waits
   */
  public ExtractService(
      NodeRuntime runtime,
      SegmentCache cache,
      Executor promptExecutor,
      Executor decodingExecutor,
      Executor backgroundExecutor) {
    this.backgroundExecutor = backgroundExecutor;
    this.transport = runtime.transport();
    this.timer = runtime.eventLoop();
    this.cache = cache;
    this.clock = runtime.clock();
    this.promptExecutor = new DeadlineExecutor(promptExecutor);
    this.decodingExecutor = new DeadlineExecutor(decodingExecutor);
    // A late reply to an earlier process at this address must not match a request.
    this.lastRequestId = new AtomicLong(runtime.seed());
    transport.registerHandler(ExtractRequestMessage.TYPE, this::handleRequest);
    transport.registerHandler(ExtractReplyMessage.TYPE, (_, reply) -> handleReply(reply));
    transport.addLinkListener((peer, _) -> handleLinkFailure(peer));
  }

  @Override
  public void close() {
    setPeers(PeerDirectory.EMPTY);
  }

  public PeerDirectory getPeers() {
    return peers;
  }

  void setPeers(PeerDirectory directory) {
    List<NodeAddress> current = directory.listActiveWorkers();

    peers = directory;
    lastReplyNanos.keySet().retainAll(Set.copyOf(current));
    // A worker that is still loading is not among the peers.
    int peerCount = current.size() + (current.contains(transport.getLocalAddress()) ? 0 : 1);
    cache.getLoader().setPeers(this, peerCount);
    endRequests(pending ->
        !(pending.priority().isRepeatable() ? directory.workers() : current)
            .contains(pending.peer()));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> sendRequest(
      PeerRequest request, RequestPriority priority) {
    return sendRequest(request, priority, priority.getSlack().toNanos(), null);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> sendScanRequest(
      ExtractRequest request, long slackNanos) {
    return sendRequest(request, RequestPriority.DEMAND, slackNanos, null);
  }

  /**
   * Sends {@code request} to another worker than {@code previousPeer}, which has not answered it.
   */
  private CompletableFuture<Optional<byte[]>> sendRequest(
      PeerRequest request,
      RequestPriority priority,
      long slackNanos,
      @Nullable NodeAddress previousPeer) {
    NodeAddress peer = choosePeer(request, priority, previousPeer);
    Runnable releaseAction =
        peer == null ? null : cache.getExtractServer().tryReserveRequest(request);
    if (peer == null || releaseAction == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    long requestId = lastRequestId.incrementAndGet();
    PendingRequest pending =
        new PendingRequest(
            peer,
            request,
            priority,
            previousPeer != null,
            Unpooled.buffer(0),
            new CompletableFuture<>());
    pendingRequests.put(requestId, pending);
    AtomicReference<Timer.Timeout> expiry = new AtomicReference<>();
    scheduleExpiry(requestId, pending, priority.getPeerTimeout().toNanos(), expiry);
    transport.send(
        peer, PRIORITY, new ExtractRequestMessage(requestId, priority, slackNanos, request));
    return pending
        .content()
        .whenComplete((_, _) -> {
          requireNonNull(expiry.get()).cancel();
          releaseAction.run();
        });
  }

  /**
   * A peer that keeps answering other requests is only busy. Reading its chunks here as well would
   * add to the load that delays it.
   */
  private void scheduleExpiry(
      long requestId,
      PendingRequest pending,
      long delayNanos,
      AtomicReference<Timer.Timeout> expiry) {
    RequestPriority priority = pending.priority();
    Runnable action =
        () -> {
          long remainingNanos =
              priority != RequestPriority.ARRIVAL
                      && lastReplyNanos.get(pending.peer()) instanceof Long replyNanos
                  ? replyNanos + priority.getPeerTimeout().toNanos() - clock.getNanos()
                  : 0;
          if (!pendingRequests.containsKey(requestId)) {
            return;
          } else if (priority == RequestPriority.BACKGROUND
              || isBackgroundCopy(pending.request(), priority)) {
            // The peer answers with the time that its queries leave, so silence shows no fault.
            pendingRequests.remove(requestId);
            pending.content().complete(Optional.of(PeerReplies.createBusy()));
          } else if (remainingNanos > 0 && !(pending.request() instanceof DeleteRequest)) {
            scheduleExpiry(requestId, pending, remainingNanos, expiry);
          } else {
            handleTimeout(pending.peer(), priority.getPeerTimeout());
          }
        };
    expiry.set(timer.scheduleAction(delayNanos, action));
  }

  private @Nullable NodeAddress choosePeer(
      PeerRequest request, RequestPriority priority, @Nullable NodeAddress previousPeer) {
    long readId = request.computeReadId();
    Set<NodeAddress> excludedPeers =
        isBackgroundCopy(request, priority)
            ? unreachablePeers
            : requireNonNull(failedPeers.get(priority));
    Predicate<NodeAddress> isAvailable =
        peer -> !excludedPeers.contains(peer) && !peer.equals(previousPeer);
    if (request instanceof UnitRequest) {
      return peers
          .streamOwners(readId, priority.isRepeatable())
          .filter(isAvailable)
          .filter(peer -> !peer.equals(transport.getLocalAddress()))
          .findFirst()
          .orElse(null);
    }
    return peers.listDecoders(priority.isRepeatable()).stream()
        .limit(MAX_DECODER_COUNT)
        .filter(isAvailable)
        .max(Comparator.comparingLong(peer -> VectorHasher.hashLong(readId ^ peer.hashCode())))
        .orElse(null);
  }

  private void handleRequest(NodeAddress sender, ExtractRequestMessage message) {
    boolean isBackground = message.priority() == RequestPriority.BACKGROUND;
    Consumer<ExtractReplyMessage> replySender =
        fragment ->
            transport.send(sender, isBackground ? PriorityLevels.LOWEST : PRIORITY, fragment);
    Runnable releaseAction = cache.getExtractServer().tryReserveRequest(message.request());
    if (releaseAction == null) {
      createRefusal(message, true).forEach(replySender);
      return;
    }
    chooseExecutor(message)
        .execute(() -> {
          try {
            createReply(message).forEach(replySender);
          } finally {
            releaseAction.run();
          }
        });
  }

  private Executor chooseExecutor(ExtractRequestMessage message) {
    if (message.request() instanceof DeleteRequest) {
      // Finding deleted rows mostly waits for storage, and must not delay extracts.
      return Thread::startVirtualThread;
    } else if (message.priority() == RequestPriority.BACKGROUND) {
      return backgroundExecutor;
    }
    long deadlineNanos = clock.getNanos() + message.slackNanos();
    if (!(message.request() instanceof ExtractRequest request)) {
      return action -> promptExecutor.execute(deadlineNanos, message.requestId(), action);
    }
    boolean isPrompt =
        message.priority() == RequestPriority.ARRIVAL
            || cache.getExtractServer().isDecoded(request);
    DeadlineExecutor executor = isPrompt ? promptExecutor : decodingExecutor;
    return action -> executor.execute(deadlineNanos, request.computeReadId(), action);
  }

  private List<ExtractReplyMessage> createReply(ExtractRequestMessage message) {
    try {
      ExtractServer.Extract extract = cache.getExtractServer().createExtract(message.request());
      return ExtractReplyMessage.divideExtract(
          message.requestId(), extract.content(), extract.releaseAction());
    } catch (QueryException failure) {
      LOGGER.debug("cannot supply an extract: {}", failure.getMessage());
      return createRefusal(message, failure.getSqlState() == SqlState.OUT_OF_MEMORY);
    } catch (RuntimeException | Error failure) {
      LOGGER.error("cannot supply an extract", failure);
      return createRefusal(message, false);
    }
  }

  /** The requesting worker reads the files itself, and reports their errors to its query. */
  private static List<ExtractReplyMessage> createRefusal(
      ExtractRequestMessage message, boolean isTemporary) {
    return ExtractReplyMessage.divideExtract(
        message.requestId(),
        isTemporary && message.priority().isRepeatable() ? PeerReplies.createBusy() : new byte[0],
        () -> {});
  }

  private void handleReply(ExtractReplyMessage reply) {
    PendingRequest pending = pendingRequests.get(reply.requestId());
    if (pending == null) {
      return;
    }
    if (pending.request() instanceof ExtractRequest
        && pending.priority() != RequestPriority.BACKGROUND
        // The extracts of arriving files come from other threads than those that decode for scans.
        && pending.priority() != RequestPriority.ARRIVAL) {
      lastReplyNanos.put(pending.peer(), clock.getNanos());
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
    if (pendingRequests.remove(reply.requestId()) == null) {
      return;
    }
    if (!isInSequence && pending.request() instanceof UnitRequest) {
      retryRequest(pending);
    } else {
      pending.content().complete(isInSequence ? Optional.of(received.array()) : Optional.empty());
    }
  }

  /** Waiting for such a copy costs far less than decoding the row groups of its bucket. */
  private static boolean isBackgroundCopy(PeerRequest request, RequestPriority priority) {
    return request instanceof UnitRequest && priority.isRepeatable();
  }

  /** A peer that is too slow for an arriving file may well be fast enough for other requests. */
  private void handleTimeout(NodeAddress peer, Duration timeout) {
    Predicate<RequestPriority> isAffected =
        priority -> priority.getPeerTimeout().compareTo(timeout) <= 0;
    failedPeers.forEach((priority, excludedPeers) -> {
      if (isAffected.test(priority)) {
        startBackoff(peer, excludedPeers);
      }
    });
    endRequests(pending ->
        pending.peer().equals(peer)
            && isAffected.test(pending.priority())
            && !isBackgroundCopy(pending.request(), pending.priority()));
  }

  private void handleLinkFailure(NodeAddress peer) {
    failedPeers.values().forEach(excludedPeers -> startBackoff(peer, excludedPeers));
    startBackoff(peer, unreachablePeers);
    endRequests(pending -> pending.peer().equals(peer));
  }

  private void startBackoff(NodeAddress peer, Set<NodeAddress> excludedPeers) {
    if (peers.workers().contains(peer) && excludedPeers.add(peer)) {
      timer.scheduleAction(BACKOFF_TIME.toNanos(), () -> excludedPeers.remove(peer));
    }
  }

  private void endRequests(Predicate<PendingRequest> filter) {
    pendingRequests.forEach((requestId, pending) -> {
      if (filter.test(pending) && pendingRequests.remove(requestId) != null) {
        retryRequest(pending);
      }
    });
  }

  private void retryRequest(PendingRequest pending) {
    if (pending.isRetry()) {
      pending.content().complete(Optional.empty());
    } else {
      var _ =
          sendRequest(
                  pending.request(),
                  pending.priority(),
                  pending.priority().getSlack().toNanos(),
                  pending.peer())
              .thenAccept(pending.content()::complete);
    }
  }
}
