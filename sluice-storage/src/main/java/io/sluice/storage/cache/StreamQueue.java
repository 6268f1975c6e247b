package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders a worker's scans that wait for the buffers of a Parquet stream. While the first one does
 * not fit, the scans that hold buffers are asked to yield them, so no wait depends on a client or
 * on another node. The tenant with the fewest holders is first. Thread-safe. Members are called
 * through the timer, without locks.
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

  /** The waiting scans of each tenant, with the tenants in the order of their turns. */
  @GuardedBy("this")
  private final SequencedMap<String, SequencedSet<Member>> waiters = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Map<String, Integer> holderCounts = new HashMap<>();

  /** The scans that have buffers, with the bytes that each has waited for. */
  @GuardedBy("this")
  private final Map<Member, Long> holders = new LinkedHashMap<>();

  @GuardedBy("this")
  private long grantedBytes;

  /** The streams of one scan. Its actions may block. */
  public interface Member {
    String getTenant();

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
      waiters.computeIfAbsent(member.getTenant(), _ -> new LinkedHashSet<>()).add(member);
      if (!member.equals(findFirstWaiter())) {
        return false;
      }
      if (!hasRoom && !holders.isEmpty()) {
        List<Member> members = listYieldingHolders(member.getTenant());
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
    holderCounts.merge(member.getTenant(), 1, Integer::sum);
    if (removeWaiter(member)) {
      wakeFirstWaiter();
    }
  }

  /** Records that {@code member} neither has buffers nor waits. Idempotent. */
  public synchronized void removeMember(Member member) {
    Long bytes = holders.remove(member);
    if (bytes != null) {
      grantedBytes -= bytes;
      holderCounts.computeIfPresent(
          member.getTenant(), (_, count) -> count == 1 ? null : count - 1);
    }
    if (removeWaiter(member) || bytes != null) {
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

  /** Returns whether {@code member} was waiting. Its tenant's next scan then has the last turn. */
  @GuardedBy("this")
  private boolean removeWaiter(Member member) {
    SequencedSet<Member> members = waiters.get(member.getTenant());
    if (members == null || !members.remove(member)) {
      return false;
    }
    waiters.remove(member.getTenant());
    if (!members.isEmpty()) {
      waiters.put(member.getTenant(), members);
    }
    return true;
  }

  @GuardedBy("this")
  private @Nullable Member findFirstWaiter() {
    Member first = null;
    for (SequencedSet<Member> members : waiters.values()) {
      Member member = members.getFirst();
      if (first == null || countHolders(member.getTenant()) < countHolders(first.getTenant())) {
        first = member;
      }
    }
    return first;
  }

  /** A scan yields to its own tenant, and to one with fewer holders. */
  @GuardedBy("this")
  private List<Member> listYieldingHolders(String tenant) {
    List<Member> members = new ArrayList<>();
    for (Member holder : holders.keySet()) {
      if (holder.getTenant().equals(tenant)
          || countHolders(holder.getTenant()) > countHolders(tenant)) {
        members.add(holder);
      }
    }
    return members;
  }

  @GuardedBy("this")
  private int countHolders(String tenant) {
    return holderCounts.getOrDefault(tenant, 0);
  }

  @GuardedBy("this")
  private void wakeFirstWaiter() {
    Member first = findFirstWaiter();
    if (first != null) {
      timer.scheduleAction(0, first::admitStreams);
    }
  }
}
