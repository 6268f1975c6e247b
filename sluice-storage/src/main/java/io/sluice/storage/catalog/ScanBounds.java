package io.sluice.storage.catalog;

import io.sluice.columnar.FlatVector;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the constraints of a scan say about its table's tenants and times.
 *
 * @param columnIndexes the column of each constraint
 * @param tenants the tenants that the scan lists, or null if it may read any
 */
record ScanBounds(
    List<ColumnConstraint> constraints,
    int[] columnIndexes,
    Int64Range timeRange,
    @Nullable FlatVector tenants) {}
