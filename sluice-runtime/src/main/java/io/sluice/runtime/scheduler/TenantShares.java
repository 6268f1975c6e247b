package io.sluice.runtime.scheduler;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Makes weights hold across levels. Short queries overtake long ones, so a tenant could take any
 * share from one of a greater weight. Once it has taken a sustained excess, its queries run at the
 * lowest level, where the weights decide. Not thread-safe.
 */
final class TenantShares {
  private static final int PERIOD_QUANTA = 20;

  /** A burst of this many quanta for each thread keeps its priority. */
  private static final int MAX_EXCESS_QUANTA = 500;

  private final long periodNanos;
  private final long maxExcessNanos;
  private long elapsedNanos;

  TenantShares(int threadCount, long quantumNanos) {
    periodNanos = PERIOD_QUANTA * quantumNanos * threadCount;
    maxExcessNanos = MAX_EXCESS_QUANTA * quantumNanos * threadCount;
  }

  boolean exceedsShare(TenantState tenant) {
    return tenant.excessNanos > maxExcessNanos;
  }

  /** Charges a turn, and returns whether {@link #endPeriod} is due. */
  boolean recordRun(TenantState tenant, long runNanos) {
    tenant.periodNanos += runNanos;
    elapsedNanos += runNanos;
    return elapsedNanos >= periodNanos;
  }

  /**
   * Compares each tenant with all that wait and have a greater weight, taken together. A period is
   * too short for each of those to have a turn.
   */
  void endPeriod(Collection<TenantState> tenants) {
    List<TenantState> ordered = new ArrayList<>(tenants);
    ordered.sort(Comparator.comparingDouble(tenant -> -tenant.weight));
    long waitingRunNanos = 0;
    double waitingWeight = 0;
    double greaterVirtualNanos = Double.POSITIVE_INFINITY;
    double previousWeight = 0;
    for (TenantState tenant : ordered) {
      if (tenant.weight != previousWeight && waitingWeight > 0) {
        greaterVirtualNanos = waitingRunNanos / waitingWeight;
      }
      previousWeight = tenant.weight;
      long shareNanos = (long) Math.min(greaterVirtualNanos * tenant.weight, 2.0 * elapsedNanos);
      tenant.excessNanos =
          Math.clamp(tenant.excessNanos + tenant.periodNanos - shareNanos, 0, 2 * maxExcessNanos);
      if (tenant.hasQueuedGroups()) {
        waitingRunNanos += tenant.periodNanos;
        waitingWeight += tenant.weight;
      }
      tenant.periodNanos = 0;
    }
    elapsedNanos = 0;
  }
}
