package io.sluice.cluster.cache;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs actions in the order of their deadlines, but only one of each key at a time. The requests
 * for one chunk exclude each other, and would otherwise block all threads while one decodes.
 * Thread-safe.
 */
final class DeadlineExecutor {
  private record Entry(long deadlineNanos, long sequence, long key, Runnable action) {}

  private final Executor executor;

  /** The executor has one call of {@link #runNextAction} for each. */
  @GuardedBy("this")
  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::deadlineNanos).thenComparingLong(Entry::sequence));

  /** For the key of each running action, the entries that wait for its end. */
  @GuardedBy("this")
  private final Map<Long, List<Entry>> blockedEntries = new HashMap<>();

  @GuardedBy("this")
  private long entryCount;

  DeadlineExecutor(Executor executor) {
    this.executor = executor;
  }

  void execute(long deadlineNanos, long key, Runnable action) {
    synchronized (this) {
      entries.add(new Entry(deadlineNanos, ++entryCount, key, action));
    }
    executor.execute(this::runNextAction);
  }

  private void runNextAction() {
    if (!(pollUnblockedEntry() instanceof Entry entry)) {
      return;
    }
    try {
      entry.action().run();
    } finally {
      for (int count = unblockEntries(entry.key()); count > 0; count--) {
        executor.execute(this::runNextAction);
      }
    }
  }

  private synchronized @Nullable Entry pollUnblockedEntry() {
    Entry entry = entries.remove();
    List<Entry> blocked = blockedEntries.putIfAbsent(entry.key(), new ArrayList<>());
    if (blocked != null) {
      blocked.add(entry);
    }
    return blocked == null ? entry : null;
  }

  /** Queues the entries that waited for {@code key}, and returns their count. */
  private synchronized int unblockEntries(long key) {
    List<Entry> blocked = requireNonNull(blockedEntries.remove(key));
    entries.addAll(blocked);
    return blocked.size();
  }
}
