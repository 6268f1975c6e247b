package io.sluice.cluster.placement;

import io.sluice.cluster.balance.TenantTraffic;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What attempts of one statement have used on a worker, for admission: their peak memory, and the
 * CPU time of those that exceeded their prediction. Thread-safe; of two concurrent samples, one may
 * be lost. All row counts are those of one worker.
 */
public final class UsageHistory {
  private static final int SIZE_RANGE_COUNT = 16;
  private static final int MAX_OVERRUN_TENANT_COUNT = 64;
  private static final int FRACTION_BITS = 10;

  /** Attempts of at least {@code rowCount} rows take about {@code cpuNanos} or more. */
  private record Overrun(long rowCount, long cpuNanos) {}

  /**
   * The mean peak bytes for each row in fixed point, or 0 without a sample. State does not grow in
   * proportion to the rows, so each fourfold range of them has its own mean.
   */
  private final AtomicLongArray rowBytes = new AtomicLongArray(SIZE_RANGE_COUNT);

  /** By tenant, because the cause may be its parameters. */
  private final Map<String, Overrun> overruns = new ConcurrentHashMap<>(0);

  /** Returns the predicted peak memory, or 0 if no attempt of a similar size has completed. */
  public long predictMemoryBytes(long rowCount) {
    return (rowBytes.get(findSizeRange(rowCount)) * addFixedRows(rowCount)) >> FRACTION_BITS;
  }

  /** Returns the CPU time that a recent attempt of {@code tenant} proves, or 0. */
  public long getMinCpuNanos(String tenant, long rowCount) {
    return overruns.get(tenant) instanceof Overrun overrun && rowCount >= overrun.rowCount
        ? overrun.cpuNanos
        : 0;
  }

  /**
   * Records that a running attempt has exceeded its prediction. Otherwise a backlog of such
   * attempts would all start as light ones, long before the first completes.
   */
  public void recordOverrun(String tenant, long rowCount, long cpuNanos) {
    if (cpuNanos > getMinCpuNanos(tenant, rowCount)) {
      if (overruns.size() >= MAX_OVERRUN_TENANT_COUNT) {
        overruns.clear();
      }
      overruns.put(tenant, new Overrun(rowCount / 2, cpuNanos));
    }
  }

  /** Records the usage of a completed attempt. */
  public void recordCompletion(String tenant, long rowCount, long cpuNanos, long peakBytes) {
    if (2 * cpuNanos < getMinCpuNanos(tenant, rowCount)) {
      overruns.remove(tenant);
    }
    int range = findSizeRange(rowCount);
    long sample = (peakBytes << FRACTION_BITS) / addFixedRows(rowCount);
    long previous = rowBytes.get(range);
    rowBytes.setOpaque(range, previous == 0 ? sample : previous + (sample - previous) / 4);
  }

  private static int findSizeRange(long rowCount) {
    long multiple = addFixedRows(rowCount) / TenantTraffic.ATTEMPT_COST_ROWS;
    return Math.min(SIZE_RANGE_COUNT - 1, (Long.SIZE - Long.numberOfLeadingZeros(multiple)) / 2);
  }

  private static long addFixedRows(long rowCount) {
    return TenantTraffic.ATTEMPT_COST_ROWS + rowCount;
  }
}
