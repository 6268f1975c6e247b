package io.sluice.runtime.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.management.ManagementFactory;

/**
 * Makes long steps wait for the collection of their own garbage. They allocate gigabytes a second,
 * and once the heap is full, a concurrent collector stalls every thread that allocates.
 * Thread-safe.
 */
final class GarbagePacer {
  /** About the most that the steps on a few values of the largest size allocate. */
  private static final long MIN_FREE_BYTES = 1L << 30;

  /** A collection is worthwhile after the heap has grown by one part in this many. */
  private static final int GROWTH_DIVISOR = 16;

  /** Any other collector would stop all threads for an explicit collection. */
  private final boolean collectsConcurrently =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .anyMatch(collector -> collector.getName().startsWith("ZGC"));

  @GuardedBy("this")
  private long liveBytes;

  /** Collects garbage, and waits for that, if the heap has little room. */
  synchronized void awaitFreeHeap() {
    long maxBytes = Runtime.getRuntime().maxMemory();
    long usedBytes = getUsedBytes();
    liveBytes = Math.min(liveBytes, usedBytes);
    if (collectsConcurrently
        && maxBytes - usedBytes < MIN_FREE_BYTES
        && usedBytes - liveBytes > maxBytes / GROWTH_DIVISOR) {
      System.gc();
      liveBytes = getUsedBytes();
    }
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
