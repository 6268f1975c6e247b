package io.sluice.bench.live;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The atomic changes of each table, in order. State {@code n} of a table is the result of its first
 * {@code n} changes. One thread records, and others read only after it has ended.
 */
public final class TableHistory {
  /**
   * A change that took effect between two readings of {@link System#nanoTime}.
   *
   * @param deletionPredicate a SQL condition on the rows that existed before, or null
   */
  record Change(
      List<ArrivalFile> addedFiles,
      @Nullable String deletionPredicate,
      long startNanos,
      long endNanos) {}

  private final Map<String, List<Change>> changesByTable = new TreeMap<>();

  /** Records that {@code files}, all of one table, became visible together since a time. */
  public void recordAddition(List<ArrivalFile> files, long startNanos) {
    addChange(files.getFirst().tableName(), new Change(files, null, startNanos, System.nanoTime()));
  }

  /** Records that the rows that satisfy {@code predicate} were deleted since a time. */
  public void recordDeletion(String tableName, String predicate, long startNanos) {
    addChange(tableName, new Change(List.of(), predicate, startNanos, System.nanoTime()));
  }

  Map<String, List<Change>> getChangesByTable() {
    return changesByTable;
  }

  private void addChange(String tableName, Change change) {
    changesByTable.computeIfAbsent(tableName, _ -> new ArrayList<>()).add(change);
  }
}
