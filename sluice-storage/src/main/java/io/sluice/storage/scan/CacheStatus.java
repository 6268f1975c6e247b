package io.sluice.storage.scan;

import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;

/**
 * How far a worker has loaded the rows that it owns.
 *
 * @param isLoading whether it should get no queries yet
 * @param heldUnits those whose queries it can serve from its memory or disk
 * @param hasWarmedUp whether a rolling restart may stop the next worker
 */
public record CacheStatus(
    boolean isLoading,
    boolean isCompiling,
    PreloadState preloadState,
    OwnedRows.Units heldUnits,
    boolean hasWarmedUp,
    double fillShare) {}
