package io.sluice.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.cache.StreamQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which streams of one scan have buffers. Thread-safe.
 *
 * <p>Streams start at once until the scan has lost or been refused buffers. From then on, one
 * stream waits in the worker's {@link StreamQueue} and reserves what it last needed, and further
 * ones start only while memory is plentiful. A waiting stream has no buffers.
 */
final class StreamGate implements StreamQueue.Member {
  /** The memory of a query or pool that allows one stream whose needs are not known. */
  static final long BYTES_PER_STREAM = 96 << 20;

  private static final long TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The only stream may be refused this often at its turn, while the spills that it causes run. */
  private static final int MAX_REFUSAL_COUNT = 20;

  /** The same for a scan that gave its buffers away, or whose own query has yet to spill. */
  private static final int MAX_RESUMED_REFUSAL_COUNT = 200;

  /** A stream that needs this share of the most that its query may have fails without a wait. */
  private static final double MAX_STREAM_SHARE = 0.9;

  private final String tenant;
  private final QueryMemory memory;
  private final StreamQueue queue;
  private final Clock clock;
  private final Runnable releaseAction;

  @GuardedBy("this")
  private final Set<StreamBudget> openStreams = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Deque<Waiter> waiters = new ArrayDeque<>(0);

  /** What the stream that last read a chunk needed, or 0. */
  @GuardedBy("this")
  private long streamBytes;

  @GuardedBy("this")
  private boolean isLimited;

  @GuardedBy("this")
  private boolean hasYielded;

  @GuardedBy("this")
  private boolean isYielding;

  @GuardedBy("this")
  private boolean hasChunkInSlice;

  @GuardedBy("this")
  private long sliceStartNanos;

  @GuardedBy("this")
  private int refusalCount;

  @GuardedBy("this")
  private long refusalNanos;

  @GuardedBy("this")
  private boolean isRetryScheduled;

  @GuardedBy("this")
  private @Nullable QueryException failure;

  @GuardedBy("this")
  private boolean isClosed;

  private record Waiter(
      StreamBudget stream, BooleanSupplier isFinished, CompletableFuture<Void> admission) {}

  /** Creates a gate whose {@code releaseAction} makes the queued streams free their buffers. */
  StreamGate(
      String tenant, QueryMemory memory, StreamQueue queue, Clock clock, Runnable releaseAction) {
    this.tenant = tenant;
    this.memory = memory;
    this.queue = queue;
    this.clock = clock;
    this.releaseAction = releaseAction;
  }

  /**
   * Returns a future that completes when {@code stream} is open or {@code isFinished}, or the scan
   * has failed or ended.
   */
  CompletableFuture<Void> requestBuffers(StreamBudget stream, BooleanSupplier isFinished) {
    CompletableFuture<Void> admission = new CompletableFuture<>();
    synchronized (this) {
      if (failure != null) {
        throw failure;
      }
      waiters.add(new Waiter(stream, isFinished, admission));
    }
    admitStreams();
    return admission;
  }

  synchronized boolean isOpen(StreamBudget stream) {
    return openStreams.contains(stream);
  }

  /** Records that {@code stream} has read a chunk, and returns whether it must free its buffers. */
  boolean recordChunk(StreamBudget stream) {
    boolean mustYield;
    synchronized (this) {
      streamBytes = stream.getPeakBytes();
      refusalCount = 0;
      sliceStartNanos = hasChunkInSlice ? sliceStartNanos : clock.getNanos();
      hasChunkInSlice = true;
      mustYield = isYielding;
    }
    admitStreams();
    return mustYield;
  }

  /** Records that {@code stream} lacks memory, and throws {@code refusal} if no wait can help. */
  synchronized void recordRefusal(StreamBudget stream, QueryException refusal) {
    if (stream.getPeakBytes() > MAX_STREAM_SHARE * memory.getMaxBytes()) {
      throw refusal;
    }
    streamBytes = Math.max(streamBytes, stream.getPeakBytes());
    isLimited = true;
  }

  /** Records that the scan frees buffers for other queries. */
  synchronized void recordYield() {
    isLimited = true;
    hasYielded = true;
  }

  /** Records that {@code stream} has no buffers. Idempotent. */
  void closeStream(StreamBudget stream) {
    synchronized (this) {
      if (openStreams.remove(stream) && openStreams.isEmpty()) {
        isYielding = false;
        queue.removeMember(this);
      }
    }
    admitStreams();
  }

  /** Ends all waits. Does not block. */
  synchronized void close() {
    isClosed = true;
    if (!waiters.isEmpty()) {
      queue.scheduleAction(0, this::admitStreams);
    }
  }

  @Override
  public String getTenant() {
    return tenant;
  }

  @Override
  public void admitStreams() {
    List<Waiter> admitted = new ArrayList<>(0);
    synchronized (this) {
      while (!waiters.isEmpty() && tryEndWait(waiters.getFirst())) {
        admitted.add(waiters.remove());
      }
      if (openStreams.isEmpty() && waiters.isEmpty()) {
        queue.removeMember(this);
      } else if (openStreams.isEmpty() && !isRetryScheduled) {
        isRetryScheduled = true;
        queue.scheduleAction(RETRY_INTERVAL_NANOS, this::retryAdmission);
      }
    }
    admitted.forEach(waiter -> waiter.admission().complete(null));
  }

  @Override
  public void yieldBuffers() {
    synchronized (this) {
      if (openStreams.isEmpty() || clock.getNanos() - sliceStartNanos < TIME_SLICE_NANOS) {
        return;
      }
      isYielding = true;
      recordYield();
    }
    releaseAction.run();
  }

  private void retryAdmission() {
    synchronized (this) {
      isRetryScheduled = false;
    }
    admitStreams();
  }

  @GuardedBy("this")
  private boolean tryEndWait(Waiter waiter) {
    return isClosed
        || failure != null
        || waiter.isFinished().getAsBoolean()
        || tryOpenStream(waiter.stream())
        || failure != null;
  }

  @GuardedBy("this")
  private boolean tryOpenStream(StreamBudget stream) {
    boolean isFirst = openStreams.isEmpty();
    boolean isUnchecked =
        !isLimited && (isFirst || openStreams.size() < memory.getMaxBytes() / BYTES_PER_STREAM);
    long bytes = isUnchecked ? 0 : estimateMissingBytes(stream);
    if (!isUnchecked
        && !(isFirst ? tryReserveFirst(stream, bytes) : tryReserveFurther(stream, bytes))) {
      return false;
    }
    if (isFirst) {
      queue.addHolder(this, bytes);
      sliceStartNanos = clock.getNanos();
      hasChunkInSlice = false;
    }
    openStreams.add(stream);
    return true;
  }

  @GuardedBy("this")
  private long estimateMissingBytes(StreamBudget stream) {
    return stream.hasStarted() ? stream.computeMissingBytes() : streamBytes;
  }

  /** A refusal gives up the turn, because its cause may be the limit of the query or its tenant. */
  @GuardedBy("this")
  private boolean tryReserveFirst(StreamBudget stream, long bytes) {
    if ((refusalCount > 0 && clock.getNanos() - refusalNanos < RETRY_INTERVAL_NANOS)
        || !queue.tryTakeTurn(this, bytes)) {
      return false;
    }
    try {
      stream.reserveSpareBytes(bytes);
      return true;
    } catch (QueryException refusal) {
      queue.removeMember(this);
      refusalNanos = clock.getNanos();
      boolean waitsLonger = hasYielded || memory.hasSpillableState();
      if (++refusalCount > (waitsLonger ? MAX_RESUMED_REFUSAL_COUNT : MAX_REFUSAL_COUNT)) {
        failure = refusal;
      }
      return false;
    }
  }

  /** The streams take at most a quarter of the query's limit, the part that its state leaves. */
  @GuardedBy("this")
  private boolean tryReserveFurther(StreamBudget stream, long bytes) {
    MemoryPool pool = memory.getPool();
    if (isYielding
        || !hasChunkInSlice
        || (openStreams.size() + 1) * Math.max(bytes, streamBytes) > memory.getMaxBytes() / 4
        || memory.getReservedBytes() + bytes > memory.getMaxBytes() / 4 * 3
        || pool.getQueryBytes() + bytes > pool.getCapacityBytes() / 2
        || queue.hasWaiters()) {
      return false;
    }
    try {
      stream.reserveSpareBytes(bytes);
      return true;
    } catch (QueryException _) {
      // The open streams read this one's row groups, or it opens after them.
      return false;
    }
  }
}
