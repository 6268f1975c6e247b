package io.sluice.storage.cache.fill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;

/** How far the passes over one manifest have loaded a worker's units. Thread-safe. */
final class FillProgress {
  /** For the units of which the worker is first owner, and then for the others. */
  @GuardedBy("this")
  private final double[] loadedShares = new double[2];

  /** Returns a number from 0 to 1, in which both kinds of units have the same weight. */
  synchronized double getLoadedShare() {
    return (loadedShares[0] + loadedShares[1]) / 2;
  }

  synchronized void clear() {
    Arrays.fill(loadedShares, 0);
  }

  synchronized void setMissingBytes(boolean isStandby, long missingBytes, long totalBytes) {
    loadedShares[isStandby ? 1 : 0] =
        Math.max(0, 1 - (double) missingBytes / Math.max(1, totalBytes));
  }
}
