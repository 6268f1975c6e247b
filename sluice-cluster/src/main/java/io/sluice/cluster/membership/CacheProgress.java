package io.sluice.cluster.membership;

import io.sluice.cluster.protocol.StatusMessage;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of one worker's loads. Only the membership's event loop changes it. */
public final class CacheProgress {
  /** Columns become hot one after another, so a shorter pause does not end the first loads. */
  private static final long FILL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private volatile PreloadState currentState = PreloadState.MEMORY_LOADED;
  private volatile boolean hasFilledCache;
  private OwnedRows.Units heldUnits = OwnedRows.Units.createEmpty();
  private volatile Set<Long> heldKeys = Set.of();
  private volatile Set<Long> everHeldKeys = Set.of();

  /** The last time at which the worker was loading its own rows; null before it began. */
  private @Nullable Long loadingNanos;

  CacheProgress() {}

  /** Returns whether the worker is loading its own rows for the first time. */
  public boolean isFillingCache() {
    return !hasFilledCache && currentState == PreloadState.LOADING_FIRST;
  }

  /** Returns whether the worker's disk tier has the rows of which it is the second owner. */
  public boolean hasStoredStandbyRows() {
    return currentState == PreloadState.STORED;
  }

  /** Returns the placement keys of the units that the worker has caught up on. Immutable. */
  Set<Long> getHeldKeys() {
    return heldKeys;
  }

  /** Also returns the keys that it has given up, whose rows usually stay on its disk. Immutable. */
  Set<Long> getEverHeldKeys() {
    return everHeldKeys;
  }

  public boolean holdsUnit(long placementKey) {
    return heldKeys.contains(placementKey);
  }

  OwnedRows.Units getHeldUnits() {
    return heldUnits;
  }

  void recordStatus(StatusMessage status, long nanos) {
    if (!status.heldUnits().equals(heldUnits)) {
      heldUnits = status.heldUnits();
      heldKeys = heldUnits.listPlacementKeys();
      everHeldKeys =
          Stream.concat(everHeldKeys.stream(), heldKeys.stream())
              .collect(Collectors.toUnmodifiableSet());
    }
    currentState = status.preloadState();
    if (currentState == PreloadState.LOADING_FIRST) {
      // Until its first load, a worker reports the units of each map without having their rows.
      everHeldKeys = loadingNanos == null ? heldKeys : everHeldKeys;
      loadingNanos = nanos;
    } else if (loadingNanos != null && nanos - loadingNanos > FILL_TIMEOUT_NANOS) {
      hasFilledCache = true;
    }
  }
}
