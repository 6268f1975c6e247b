package io.sluice.simulation;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs a seeded check for a range of seeds, on all cores. */
public final class SeedSweep {
  private SeedSweep() {}

  /**
   * Runs {@code check} for {@code sluice.seed.count} seeds from {@code sluice.seed.first}. Without
   * these system properties, it runs {@code defaultCount} seeds from 0.
   *
   * @throws AssertionError naming a seed that failed, with its failure as the cause
   */
  public static void runSeeds(int defaultCount, LongConsumer check) {
    long firstSeed = Long.getLong("sluice.seed.first", 0);
    LongStream.range(firstSeed, firstSeed + Long.getLong("sluice.seed.count", defaultCount))
        .parallel()
        .forEach(seed -> {
          try {
            check.accept(seed);
          } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                "replay with -Dsluice.seed.first=" + seed + " -Dsluice.seed.count=1", failure);
          }
        });
  }
}
