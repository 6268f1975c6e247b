package io.sluice.storage.catalog;

import io.sluice.storage.source.TableDefects;
import org.jspecify.annotations.Nullable;

/**
 * The result of one refresh of a table.
 *
 * @param snapshot null for a directory that has never had a data file
 * @param isPartial whether some defects may be temporary: recent read errors, or files whose
 *     removal the listing could not order
 */
record TableState(
    @Nullable TableSnapshot snapshot,
    TableDefects defects,
    int skippedFileCount,
    @Nullable SkipWarning warning,
    boolean isPartial) {
  static final TableState EMPTY = new TableState(null, TableDefects.NONE, 0);

  TableState(@Nullable TableSnapshot snapshot, TableDefects defects, int skippedFileCount) {
    this(snapshot, defects, skippedFileCount, null, false);
  }

  TableState withSkippedFiles(int fileCount, @Nullable SkipWarning newWarning) {
    return new TableState(snapshot, defects, fileCount, newWarning, isPartial);
  }

  TableState markPartial() {
    return new TableState(snapshot, defects, skippedFileCount, warning, true);
  }
}
