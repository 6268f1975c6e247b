package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.api.TenantSnapshot;
import io.sluice.cluster.protocol.AttemptUsage;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One tenant's usage through this coordinator, in total and in the recent past. Thread-safe. */
final class TenantCounters {
  private static final int INTERVAL_COUNT = 6;
  private static final long INTERVAL_NANOS =
      TimeUnit.SECONDS.toNanos(TenantSnapshot.WINDOW_SECONDS) / INTERVAL_COUNT;
  private static final Counter[] COUNTERS = Counter.values();

  /** A counter and its metric. Times are counted in nanoseconds. */
  enum Counter {
    QUERIES("Queries that ended."),
    FAILED_QUERIES("Queries that failed, apart from canceled ones."),
    CPU_SECONDS("CPU time on the workers."),
    QUEUED_SECONDS("Time that queries waited for admission."),
    SCANNED_ROWS("Rows that scans visited."),
    CACHE_HITS("Scan requests that the cache served from memory."),
    CACHE_LOADS("Scan requests that waited for a load.");

    private final String metricName = "sluice_tenant_" + name().toLowerCase(Locale.ROOT) + "_total";
    private final String help;

    Counter(String help) {
      this.help = help;
    }
  }

  private final String tenant;
  private final long[] totals = new long[COUNTERS.length];

  /** A ring with the totals at the start of the latest interval and of each one before it. */
  private final long[][] startTotals = new long[INTERVAL_COUNT + 1][COUNTERS.length];

  private long latestInterval;
  private long lastUseNanos;
  private int activeQueryCount;
  private long memoryBytes;
  private int queuedQueryCount;

  /** The time up to which the totals include the waits of the queued queries. */
  private long queuedUntilNanos;

  TenantCounters(String tenant, long nowNanos) {
    this.tenant = tenant;
    this.latestInterval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    this.lastUseNanos = nowNanos;
    this.queuedUntilNanos = nowNanos;
  }

  synchronized void recordStart() {
    activeQueryCount++;
  }

  /** Adds what an attempt used on one worker between two of its reports. */
  synchronized void addUsage(AttemptUsage previous, AttemptUsage current, long nowNanos) {
    advanceIntervals(nowNanos);
    addValue(Counter.CPU_SECONDS, current.cpuNanos() - previous.cpuNanos());
    addValue(Counter.SCANNED_ROWS, current.scannedRowCount() - previous.scannedRowCount());
    addValue(Counter.CACHE_HITS, current.cacheHitCount() - previous.cacheHitCount());
    addValue(Counter.CACHE_LOADS, current.cacheLoadCount() - previous.cacheLoadCount());
    memoryBytes += current.memoryBytes() - previous.memoryBytes();
  }

  /** Counts queries that begin to wait or, with a negative {@code count}, that no longer do. */
  synchronized void addQueuedQueries(int count, long nowNanos) {
    advanceIntervals(nowNanos);
    queuedQueryCount += count;
  }

  synchronized void recordEnd(boolean hasFailed, long nowNanos) {
    advanceIntervals(nowNanos);
    addValue(Counter.QUERIES, 1);
    addValue(Counter.FAILED_QUERIES, hasFailed ? 1 : 0);
    activeQueryCount--;
    lastUseNanos = nowNanos;
  }

  /** Returns whether the tenant has had no query within the reported period. */
  synchronized boolean isIdle(long nowNanos) {
    return activeQueryCount == 0 && nowNanos - lastUseNanos > INTERVAL_COUNT * INTERVAL_NANOS;
  }

  synchronized TenantSnapshot takeSnapshot(long nowNanos) {
    advanceIntervals(nowNanos);
    double expiredShare =
        Math.max(0, nowNanos - latestInterval * INTERVAL_NANOS) / (double) INTERVAL_NANOS;
    return new TenantSnapshot(
        tenant,
        activeQueryCount,
        memoryBytes,
        sumRecent(Counter.QUERIES, expiredShare),
        sumRecent(Counter.FAILED_QUERIES, expiredShare),
        sumRecent(Counter.CPU_SECONDS, expiredShare) / 1e6,
        sumRecent(Counter.QUEUED_SECONDS, expiredShare) / 1e6,
        sumRecent(Counter.SCANNED_ROWS, expiredShare),
        sumRecent(Counter.CACHE_HITS, expiredShare),
        sumRecent(Counter.CACHE_LOADS, expiredShare));
  }

  synchronized Metric createMetric(Counter counter, long nowNanos) {
    advanceIntervals(nowNanos);
    double divisor = counter == Counter.CPU_SECONDS || counter == Counter.QUEUED_SECONDS ? 1e9 : 1;
    return new Metric(
        counter.metricName,
        counter.help,
        totals[counter.ordinal()] / divisor,
        Map.of("tenant", tenant));
  }

  private void addValue(Counter counter, long value) {
    totals[counter.ordinal()] += value;
  }

  /** The reported period starts within the oldest interval, whose usage is taken to be uniform. */
  private long sumRecent(Counter counter, double expiredShare) {
    long oldest = getStartTotals(latestInterval - INTERVAL_COUNT)[counter.ordinal()];
    long next = getStartTotals(latestInterval - INTERVAL_COUNT + 1)[counter.ordinal()];
    return totals[counter.ordinal()] - oldest - (long) ((next - oldest) * expiredShare);
  }

  private void advanceIntervals(long nowNanos) {
    long interval = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    latestInterval = Math.max(latestInterval, interval - startTotals.length);
    while (latestInterval < interval) {
      addQueuedTime(++latestInterval * INTERVAL_NANOS);
      System.arraycopy(totals, 0, getStartTotals(latestInterval), 0, totals.length);
    }
    addQueuedTime(nowNanos);
  }

  private void addQueuedTime(long untilNanos) {
    if (untilNanos > queuedUntilNanos) {
      addValue(Counter.QUEUED_SECONDS, queuedQueryCount * (untilNanos - queuedUntilNanos));
      queuedUntilNanos = untilNanos;
    }
  }

  private long[] getStartTotals(long interval) {
    return startTotals[Math.floorMod(interval, startTotals.length)];
  }
}
