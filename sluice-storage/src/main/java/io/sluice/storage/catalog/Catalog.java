package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.StatisticsContradiction;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a data location. The default methods suit tables that never change. Thread-safe.
 */
@FunctionalInterface
public interface Catalog {
  /** Returns the latest snapshot without blocking. A statement may use it if {@link #isFresh}. */
  CatalogSnapshot getSnapshot();

  /** Returns false from a pause of the process until the tables have been refreshed. */
  default boolean isFresh() {
    return true;
  }

  /**
   * Returns the snapshot after a refresh of {@code tableNames} that starts after this call.
   * Concurrent calls share a refresh. The future completes within a few seconds and never fails: a
   * table whose refresh fails or takes longer keeps its previous state.
   *
   * @param tableNames empty to wait only until {@link #isFresh}
   */
  default CompletableFuture<CatalogSnapshot> refreshTables(Collection<String> tableNames) {
    return CompletableFuture.completedFuture(getSnapshot());
  }

  /** Returns the splits of a scan of {@code snapshot}; see {@link CatalogSnapshot#selectSplits}. */
  default List<Split> selectSplits(
      CatalogSnapshot snapshot,
      String tableName,
      List<Column> columns,
      List<ColumnConstraint> constraints) {
    return snapshot.selectSplits(tableName, columns, constraints);
  }

  /**
   * Returns the key ranges of each tenant that a segment store has divided, or null without a
   * store.
   */
  default @Nullable Map<Value, Integer> findRangeCounts() {
    return null;
  }

  /**
   * Refreshes a table that is known to have changed, or to be new. The future completes like that
   * of {@link #refreshTables}, but the result may be published later.
   */
  default CompletableFuture<?> refreshChangedTable(String tableName) {
    return refreshTables(List.of(tableName));
  }

  /**
   * Notes that a scan of {@code snapshot} has failed with an {@code error} of the segment store.
   */
  default void reportStoreError(IndexedSnapshot snapshot, QueryException error) {}

  /** Makes later refreshes give files versions that a worker with this data origin can verify. */
  default void addReaderOrigin(String origin) {}

  /** Makes later refreshes of a table ignore the statistics of a writer. */
  default void distrustWriter(StatisticsContradiction contradiction) {}

  /** Notes that workers may have cached {@code splits} after their files had left the catalog. */
  default void reportLateRead(List<Split> splits) {}

  /** Forgets the values of {@code partIds}, which have left their tables. */
  default void removeParts(LongPredicate partIds) {}

  /**
   * Makes later snapshots treat {@code pins} as declared, for the tables that have no declaration.
   */
  default void pinDesign(PhysicalDesign pins) {}

  /**
   * Spares the verification of the parts that the thread-safe {@code partIds} accepts, because
   * their tenant and time columns have been decoded whole. A part's id covers which statistics that
   * has checked.
   */
  default void trustDecodedParts(LongPredicate partIds) {}

  /** Returns the lag of each table by name, or nothing without a segment store. */
  default Map<String, IndexLag> measureIndexLags() {
    return Map.of();
  }

  /** Returns the status of each table that is refreshed, by name. */
  default Map<String, TableStatus> getTableStatuses() {
    return Map.of();
  }
}
