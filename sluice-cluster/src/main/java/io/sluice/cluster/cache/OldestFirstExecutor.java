package io.sluice.cluster.cache;

import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs actions in the order in which their originators began. A scan of many chunks then ends
 * before later scans take its share of the decoders. Thread-safe.
 */
final class OldestFirstExecutor {
  private record Entry(long startNanos, long sequence, Runnable action) {}

  private final Executor executor;
  private final AtomicLong entryCount = new AtomicLong();
  private final PriorityBlockingQueue<Entry> entries =
      new PriorityBlockingQueue<>(
          1, Comparator.comparingLong(Entry::startNanos).thenComparingLong(Entry::sequence));

  OldestFirstExecutor(Executor executor) {
    this.executor = executor;
  }

  void execute(long startNanos, Runnable action) {
    entries.add(new Entry(startNanos, entryCount.incrementAndGet(), action));
    executor.execute(() -> entries.remove().action().run());
  }
}
