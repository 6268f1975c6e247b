package io.sluice.storage.catalog;

import io.sluice.storage.source.TableDefects;
import org.jspecify.annotations.Nullable;

/**
 * The result of one refresh of a table.
 *
 * @param snapshot null for a directory that has never had a data file
 */
record TableState(@Nullable TableSnapshot snapshot, TableDefects defects, int skippedFileCount) {
  static final TableState EMPTY = new TableState(null, TableDefects.NONE, 0);

  TableState withSkippedFileCount(int fileCount) {
    return new TableState(snapshot, defects, fileCount);
  }
}
