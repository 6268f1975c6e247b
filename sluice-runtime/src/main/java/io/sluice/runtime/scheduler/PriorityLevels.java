package io.sluice.runtime.scheduler;

/** Maps a query's CPU time to its priority level. Each level spans 4 times the CPU time. */
public final class PriorityLevels {
  public static final int COUNT = 8;
  public static final int LOWEST = COUNT - 1;

  /**
   * Queries beyond this CPU time (134 ms, level 5) run on background threads. A timer tick of delay
   * adds little to them.
   */
  public static final long BACKGROUND_CPU_NANOS = 1L << 27;

  public static final int FIRST_BACKGROUND = computeLevel(BACKGROUND_CPU_NANOS);

  /** Queries beyond this CPU time (0.54 s) have passed that level. */
  public static final long HEAVY_CPU_NANOS = 4 * BACKGROUND_CPU_NANOS;

  /** A query that was predicted to be light is treated as such up to this CPU time. */
  public static final long MAX_LIGHT_CPU_NANOS = 1_000_000_000;

  /** Bit {@code i} of a level mask stands for level {@code i}. */
  static final int ALL_LEVELS_MASK = (1 << COUNT) - 1;

  /** Level 0 ends at 2^19 ns (0.5 ms); the lowest level starts at 2^31 ns (2.1 s). */
  private static final int FIRST_LEVEL_BITS = 19;

  private PriorityLevels() {}

  /** Returns the level of a query that has used {@code cpuNanos}. */
  public static int computeLevel(long cpuNanos) {
    return Math.min(LOWEST, computeUnclampedLevel(cpuNanos));
  }

  /** Like {@link #computeLevel}, but continues beyond {@link #LOWEST}. */
  public static int computeUnclampedLevel(long cpuNanos) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(cpuNanos >>> FIRST_LEVEL_BITS);
    return (bitCount + 1) / 2;
  }
}
