package io.sluice.runtime.memory;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The heap of this process under the serial, parallel or Z collector. */
final class JvmHeap implements Heap {
  /** The serial collector removes all garbage in every fourth full collection. */
  private static final int SERIAL_COMPACTION_PERIOD = 4;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final MemoryPoolMXBean oldSpace;
  private final MemoryPoolMXBean youngSpace;

  /** Null under ZGC, whose generations share all of the heap. */
  private final @Nullable MemoryPoolMXBean survivorSpace;

  private final int exactCollectionCount;

  private JvmHeap(
      MemoryPoolMXBean oldSpace,
      MemoryPoolMXBean youngSpace,
      @Nullable MemoryPoolMXBean survivorSpace,
      int exactCollectionCount) {
    this.oldSpace = oldSpace;
    this.youngSpace = youngSpace;
    this.survivorSpace = survivorSpace;
    this.exactCollectionCount = exactCollectionCount;
  }

  /** Returns null under another collector, or if the JVM ignores explicit collections. */
  static @Nullable JvmHeap findHeap() {
    List<String> arguments = ManagementFactory.getRuntimeMXBean().getInputArguments();
    if (arguments.contains("-XX:+DisableExplicitGC")) {
      return null;
    } else if (findSpace("Tenured Gen") instanceof MemoryPoolMXBean old
        && findSpace("Eden Space") instanceof MemoryPoolMXBean eden) {
      return new JvmHeap(old, eden, findSpace("Survivor Space"), SERIAL_COMPACTION_PERIOD);
    } else if (findSpace("PS Old Gen") instanceof MemoryPoolMXBean old
        && findSpace("PS Eden Space") instanceof MemoryPoolMXBean eden) {
      return new JvmHeap(old, eden, findSpace("PS Survivor Space"), 1);
    } else if (findSpace("ZGC Old Generation") instanceof MemoryPoolMXBean old
        && findSpace("ZGC Young Generation") instanceof MemoryPoolMXBean young) {
      return new JvmHeap(old, young, null, 1);
    }
    return null;
  }

  @Override
  public long getMaxBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public Usage measureUsage() {
    return createUsage(youngSpace.getUsage().getUsed(), getYoungRetainedBytes());
  }

  @Override
  public Usage collectGarbage(boolean isExact) {
    for (int index = 0; index < (isExact ? exactCollectionCount : 1); index++) {
      System.gc();
    }
    // What other threads have allocated since is not known to be live. Under ZGC, an explicit
    // collection first promotes all objects, so that is the whole young generation.
    long youngBytes = survivorSpace == null ? 0 : getYoungRetainedBytes();
    return createUsage(youngBytes, youngBytes);
  }

  @Override
  public long getThreadAllocatedBytes() {
    return threads.getCurrentThreadAllocatedBytes();
  }

  private Usage createUsage(long youngBytes, long youngRetainedBytes) {
    MemoryUsage old = oldSpace.getUsage();
    if (survivorSpace == null) {
      long freeBytes = getMaxBytes() - old.getUsed() - youngBytes;
      return new Usage(freeBytes, 0, 0, old.getUsed() + youngRetainedBytes, false);
    }
    long survivorBytes = survivorSpace.getUsage().getUsed();
    return new Usage(
        old.getMax() - old.getUsed(),
        youngSpace.getUsage().getMax() - youngBytes,
        survivorBytes,
        old.getUsed() + survivorBytes + youngRetainedBytes,
        youngRetainedBytes > 0);
  }

  private long getYoungRetainedBytes() {
    return youngSpace.getCollectionUsage() instanceof MemoryUsage usage ? usage.getUsed() : 0;
  }

  private static @Nullable MemoryPoolMXBean findSpace(String name) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(space -> space.getType() == MemoryType.HEAP && space.getName().equals(name))
        .findFirst()
        .orElse(null);
  }
}
