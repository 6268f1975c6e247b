package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory of a worker's attempts whose consumers have stopped. They may keep it for minutes, so
 * tenants that hold much of it start nothing more in a pool that is nearly full. Thread-safe.
 */
final class IdleMemory {
  private static final int TOTAL_DIVISOR = 4;
  private static final int TENANT_DIVISOR = 32;

  /**
   * An attempt below this fraction of the pool is small. Larger ones mostly hold a join's table.
   */
  private static final int SMALL_ATTEMPT_DIVISOR = 16;

  private static final double MAX_SMALL_ATTEMPTS_SHARE = 0.6;

  private final long poolBytes;

  @GuardedBy("this")
  private final Map<String, Long> bytesByTenant = new HashMap<>();

  @GuardedBy("this")
  private long totalBytes;

  @GuardedBy("this")
  private long smallAttemptBytes;

  IdleMemory(long poolBytes) {
    this.poolBytes = poolBytes;
  }

  /** Changes an attempt's idle bytes, which are 0 while it runs. The two values must differ. */
  synchronized void changeBytes(String tenant, long previousBytes, long currentBytes) {
    long bytes = currentBytes - previousBytes;
    smallAttemptBytes += countIfSmall(currentBytes) - countIfSmall(previousBytes);
    totalBytes += bytes;
    bytesByTenant.merge(tenant, bytes, (known, added) -> known == -added ? null : known + added);
  }

  /** Returns whether small attempts, of any number of tenants, hold most of the pool. */
  synchronized boolean isFull() {
    return smallAttemptBytes >= poolBytes * MAX_SMALL_ATTEMPTS_SHARE;
  }

  /** Returns whether attempts of any size hold half of the pool. */
  synchronized boolean holdsHalfOfPool() {
    return totalBytes >= poolBytes / 2;
  }

  private long countIfSmall(long bytes) {
    return bytes < poolBytes / SMALL_ATTEMPT_DIVISOR ? bytes : 0;
  }

  synchronized boolean isAboveLimit(String tenant) {
    return totalBytes >= poolBytes / TOTAL_DIVISOR
        && bytesByTenant.getOrDefault(tenant, 0L) >= poolBytes / TENANT_DIVISOR;
  }
}
