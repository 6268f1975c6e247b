package io.sluice.cluster.protocol;

/** A range of CPU time, summed over the workers of an attempt. It sets the priority for memory. */
public enum CostClass {
  /** Below 0.54 s. */
  SHORT(1L << 29),
  /** Below 2.1 s. */
  MEDIUM(1L << 31),
  /** Below 34 s. */
  LONG(1L << 35),
  UNBOUNDED(Long.MAX_VALUE);

  private static final CostClass[] VALUES = values();

  private final long limitCpuNanos;

  CostClass(long limitCpuNanos) {
    this.limitCpuNanos = limitCpuNanos;
  }

  /** Returns this class, or the class of {@code cpuNanos} if that is costlier. */
  public CostClass raiseToCover(long cpuNanos) {
    CostClass costClass = this;
    while (cpuNanos > costClass.limitCpuNanos) {
      costClass = VALUES[costClass.ordinal() + 1];
    }
    return costClass;
  }
}
