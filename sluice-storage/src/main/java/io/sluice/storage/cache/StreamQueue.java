package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Orders a worker's scans that wait for the buffers of a Parquet stream. While the first one does
 * not fit, the scans that hold buffers are asked to yield them, so no wait depends on a client or
 * on another node. Thread-safe. Members are called through the timer, without locks.
 */
public final class StreamQueue {
  /**
   * Waiting scans fill the pool up to this share, which leaves room for operators and admission.
   */
  private static final double MAX_POOL_SHARE = 0.75;

  /** Together they may have this share however full the pool is, and one of them any amount. */
  private static final double GUARANTEED_SHARE = 0.1;

  private final MemoryPool pool;
  private final Timer timer;

  @GuardedBy("this")
  private final SequencedSet<Member> waiters = new LinkedHashSet<>();

  /** The scans that have buffers, with the bytes that each has waited for. */
  @GuardedBy("this")
  private final Map<Member, Long> holders = new LinkedHashMap<>();

  @GuardedBy("this")
  private long grantedBytes;

  /** The streams of one scan. Both methods may block. */
  public interface Member {
    /** Repeats {@link #tryTakeTurn}, which may now succeed. */
    void admitStreams();

    /** Frees the buffers, if the scan has had them for a time slice. */
    void yieldBuffers();
  }

  StreamQueue(MemoryPool pool, Timer blockingTimer) {
    this.pool = pool;
    this.timer = blockingTimer;
  }

  /**
   * Queues {@code member} unless it is queued, and returns whether it may reserve {@code bytes}. In
   * that case it must call {@link #addHolder} or {@link #removeMember}.
   */
  public boolean tryTakeTurn(Member member, long bytes) {
    long capacityBytes = pool.getCapacityBytes();
    boolean hasRoom = pool.getQueryBytes() + bytes <= MAX_POOL_SHARE * capacityBytes;
    synchronized (this) {
      waiters.add(member);
      if (!waiters.getFirst().equals(member)) {
        return false;
      }
      if (!hasRoom && !holders.isEmpty()) {
        List<Member> members = List.copyOf(holders.keySet());
        timer.scheduleAction(0, () -> members.forEach(Member::yieldBuffers));
      }
      return hasRoom
          || grantedBytes == 0
          || grantedBytes + bytes <= GUARANTEED_SHARE * capacityBytes;
    }
  }

  /**
   * Records that {@code member}, which had no buffers, has some and has waited for {@code bytes}.
   */
  public synchronized void addHolder(Member member, long bytes) {
    holders.put(member, bytes);
    grantedBytes += bytes;
    if (waiters.remove(member)) {
      wakeFirstWaiter();
    }
  }

  /** Records that {@code member} neither has buffers nor waits. Idempotent. */
  public synchronized void removeMember(Member member) {
    Long bytes = holders.remove(member);
    grantedBytes -= bytes == null ? 0 : bytes;
    if (waiters.remove(member) || bytes != null) {
      wakeFirstWaiter();
    }
  }

  public synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Runs {@code action}, which may block, after {@code delayNanos}. */
  public void scheduleAction(long delayNanos, Runnable action) {
    timer.scheduleAction(delayNanos, action);
  }

  @GuardedBy("this")
  private void wakeFirstWaiter() {
    if (!waiters.isEmpty()) {
      Member first = waiters.getFirst();
      timer.scheduleAction(0, first::admitStreams);
    }
  }
}
