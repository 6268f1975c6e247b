package io.sluice.server.config;

import static io.sluice.server.config.ByteSize.MEBIBYTE;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides a node's memory cap so that resident memory stays under {@code 1.1 * cap + 200 MB}.
 *
 * <p>The heap gets the cap. Socket buffers and the collector's tables fit in the further tenth, and
 * classes, compiled code, compiler arenas and stacks in the 200 MB. The memory pool gets three
 * quarters of the heap that remains after the node's fixed structures; the rest is for client
 * sessions and garbage.
 *
 * @param heapBytes the JVM's maximum heap size
 * @param directBytes the limit on socket buffers
 * @param poolBytes the limit of the pool from which queries and caches reserve memory
 * @param sessionBytes the limit on clients' large requests and prepared statements
 */
public record MemoryLayout(long heapBytes, long directBytes, long poolBytes, long sessionBytes) {
  public static final long MINIMUM_CAP_BYTES = 64 * MEBIBYTE;
  private static final long FIXED_HEAP_BYTES = 24 * MEBIBYTE;

  public static MemoryLayout divideCap(ByteSize cap) {
    if (cap.bytes() < MINIMUM_CAP_BYTES) {
      throw new ConfigurationException(
          "--memory=%s is below the minimum of %s".formatted(cap, new ByteSize(MINIMUM_CAP_BYTES)));
    }
    return new MemoryLayout(
        cap.bytes(),
        32 * MEBIBYTE + cap.bytes() / 20,
        (cap.bytes() - FIXED_HEAP_BYTES) / 4 * 3,
        cap.bytes() / 16);
  }

  /** Returns the default cap of each of {@code nodeCount} nodes: equal parts of 60% of the RAM. */
  public static ByteSize computeDefaultCap(int nodeCount) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long capBytes = machineBytes / 5 * 3 / nodeCount / MEBIBYTE * MEBIBYTE;
    return new ByteSize(Math.max(MINIMUM_CAP_BYTES, capBytes));
  }
}
