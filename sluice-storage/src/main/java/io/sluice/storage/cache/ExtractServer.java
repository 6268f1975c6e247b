package io.sluice.storage.cache;

import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.PeerRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for extracts, decoding each column of a chunk once, and those for deleted rows.
 * It never waits for another worker or for a load, so workers that request from each other cannot
 * deadlock. Thread-safe.
 */
public final class ExtractServer {
  /** Decoding for one request may take at most one part in this many of the pool. */
  private static final int CAPACITY_DIVISOR = 4;

  /** The requests that a worker has sent or has yet to answer take at most this share. */
  private static final int REQUESTS_DIVISOR = 8;

  /** A receiver decodes a request before it can reserve it. */
  private static final int REQUEST_DIVISOR = 64;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

  private final CacheResources resources;
  private final EvictionQueue queue;
  private final Map<Long, CachedChunk> chunks = new ConcurrentHashMap<>();
  private final AtomicLong requestBytes = new AtomicLong();

  /** An encoded extract, whose memory stays reserved until {@code releaseAction} runs. */
  public record Extract(byte[] content, Runnable releaseAction) {}

  ExtractServer(CacheResources resources) {
    this.resources = resources;
    this.queue = resources.queue();
  }

  /** Returns the requested extract, or fails if it does not fit or cannot be read. Blocks. */
  public Extract createExtract(PeerRequest request) {
    CachedChunk chunk = pinChunk(request.computeReadId());
    try (LoadBudget budget = new LoadBudget(queue, true, CAPACITY_DIVISOR)) {
      byte[] content =
          switch (request) {
            case ExtractRequest extract ->
                chunk.encodeExtract(extract, resources.footers(), budget);
            case DeleteRequest deletes -> chunk.encodeDeletes(deletes, resources.footers(), budget);
          };
      budget.reserve(content.length);
      budget.detachBytes(content.length);
      return new Extract(content, () -> queue.release(content.length));
    } finally {
      chunk.lastUseNanos = resources.clock().getNanos();
      chunk.releasePin();
    }
  }

  /**
   * Reserves a copy of {@code request}, and returns the action that releases it. Returns null if it
   * does not fit: the worker that needs the reply must then read the files itself.
   */
  public @Nullable Runnable tryReserveRequest(PeerRequest request) {
    long bytes = request.estimateRetainedBytes();
    if (requestBytes.addAndGet(bytes) > queue.getCapacityBytes() / REQUESTS_DIVISOR
        || bytes > queue.getCapacityBytes() / REQUEST_DIVISOR
        || !queue.tryReserve(bytes, true)) {
      requestBytes.addAndGet(-bytes);
      return null;
    }
    return () -> {
      queue.release(bytes);
      requestBytes.addAndGet(-bytes);
    };
  }

  private CachedChunk pinChunk(long chunkId) {
    CachedChunk created = new CachedChunk(evicted -> chunks.remove(chunkId, evicted));
    CachedChunk pinned =
        chunks.compute(chunkId, (_, known) -> known != null && known.tryPin() ? known : created);
    if (pinned == created) {
      queue.addItem(created);
      scheduleExpiry(chunkId, created.lastUseNanos);
    }
    return pinned;
  }

  private void scheduleExpiry(long chunkId, long lastUseNanos) {
    resources
        .timer()
        .scheduleAction(
            IDLE_TIMEOUT.toNanos(),
            () -> {
              CachedChunk chunk = chunks.get(chunkId);
              if (chunk != null
                  && (chunk.lastUseNanos != lastUseNanos || !queue.evictItem(chunk))) {
                scheduleExpiry(chunkId, chunk.lastUseNanos);
              }
            });
  }
}
