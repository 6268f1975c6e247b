package io.sluice.server.node;

import static io.sluice.server.node.HeapFile.HUGE_PAGE_BYTES;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.sluice.runtime.scheduler.KernelScheduling;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import javax.management.NotificationEmitter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps ZGC's allocations on pages that the kernel has already provided. Thread-safe.
 *
 * <p>The first touch of memory takes up to 4 s for each gigabyte in a virtual machine, and ZGC
 * would spread its garbage over the whole heap (journal/garbage-collector.md). So its soft limit
 * covers only what the live data requires, or what is backed by pages if that is more. Threads of
 * the lowest priority back further pages with spare CPU time, ahead of the demand.
 */
public final class HeapSizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapSizer.class);
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("sluice-pretouch-", 0).daemon().factory();

  /** Holds the garbage of about one second. */
  private static final long MIN_FREE_BYTES_PER_THREAD = 256 << 20;

  /** The soft limit leaves at least this multiple of the live data free. */
  private static final double MIN_FREE_FACTOR = 0.1;

  /** The heap is backed up to this multiple of the most data that has been live. */
  private static final int BACKED_FACTOR = 6;

  /** A node that has served only a few queries stays below this, and backs nothing in advance. */
  private static final long BASE_BYTES = 512 << 20;

  /** Pages are backed for this time after each collection, so an idle node uses no CPU. */
  private static final long ACTIVE_NANOS = 5_000_000_000L;

  private final HeapFile file;
  private final long minFreeBytes;
  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  @GuardedBy("this")
  private long peakLiveBytes;

  @GuardedBy("this")
  private long lastCollectionNanos;

  /** The prefix of the file that is backed, or that a thread is backing. ZGC uses it first. */
  @GuardedBy("this")
  private long backedBytes;

  private HeapSizer(HeapFile file, int computeThreadCount) {
    this.file = file;
    this.minFreeBytes = MIN_FREE_BYTES_PER_THREAD * computeThreadCount;
  }

  /** Sizes the heap for the rest of the process's life, if ZGC manages it on Linux. */
  public static void startSizing(int computeThreadCount) {
    HeapFile.findDescriptorPath()
        .ifPresent(path -> THREADS.newThread(() -> startThreads(path, computeThreadCount)).start());
  }

  private static void startThreads(Path descriptorPath, int computeThreadCount) {
    try {
      var sizer = new HeapSizer(new HeapFile(descriptorPath), computeThreadCount);
      sizer.recordCollection();
      for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
        if (collector.getName().endsWith("Cycles")) {
          ((NotificationEmitter) collector)
              .addNotificationListener((_, _) -> sizer.recordCollection(), null, null);
        }
      }
      for (int index = 0; index < Math.ceilDiv(computeThreadCount, 4); index++) {
        THREADS.newThread(sizer::allocatePages).start();
      }
    } catch (IOException exception) {
      LOGGER.atWarn().setCause(exception).log("cannot map the heap");
    }
  }

  private synchronized void recordCollection() {
    Runtime runtime = Runtime.getRuntime();
    peakLiveBytes = Math.max(peakLiveBytes, runtime.totalMemory() - runtime.freeMemory());
    lastCollectionNanos = System.nanoTime();
    updateSoftLimit();
    notifyAll();
  }

  @GuardedBy("this")
  private void updateSoftLimit() {
    long limitBytes = Math.min(Math.max(computeRequiredBytes(), backedBytes), file.getSizeBytes());
    jvm.setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
  }

  @GuardedBy("this")
  private long computeRequiredBytes() {
    return (long) (peakLiveBytes * (1 + MIN_FREE_FACTOR)) + minFreeBytes;
  }

  /** Returns the size up to which the heap is backed in advance. */
  @GuardedBy("this")
  private long computeTargetBytes() {
    return Runtime.getRuntime().totalMemory() < BASE_BYTES
        ? 0
        : Math.max(computeRequiredBytes(), BACKED_FACTOR * (peakLiveBytes - BASE_BYTES));
  }

  private void allocatePages() {
    KernelScheduling.requestLowestPriority();
    try {
      for (long offset = awaitNextPage(); offset < file.getSizeBytes(); offset = awaitNextPage()) {
        file.allocateHugePage(offset);
      }
    } catch (IOException | InterruptedException exception) {
      LOGGER.atWarn().setCause(exception).log("cannot pre-touch the heap");
    }
  }

  /** Claims the next huge page once the live data justifies it, and returns its offset. */
  private synchronized long awaitNextPage() throws InterruptedException {
    while (backedBytes >= computeTargetBytes()
        || System.nanoTime() - lastCollectionNanos > ACTIVE_NANOS) {
      wait();
    }
    updateSoftLimit();
    backedBytes += HUGE_PAGE_BYTES;
    return backedBytes - HUGE_PAGE_BYTES;
  }
}
