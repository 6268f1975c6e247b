package io.sluice.cluster.coordinator;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.IndexLag;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.SplitSelector;
import io.sluice.storage.catalog.TableStatus;
import io.sluice.storage.source.StatisticsContradiction;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The only access of statements to the catalog. It has no method that returns a snapshot from
 * before a pause of the process. Thread-safe.
 */
final class FreshCatalog {
  private final Catalog source;

  FreshCatalog(Catalog source) {
    this.source = source;
  }

  /** Returns a future that is complete already, unless a pause has made a refresh necessary. */
  CompletableFuture<CatalogSnapshot> acquireSnapshot() {
    return source.isFresh()
        ? CompletableFuture.completedFuture(source.getSnapshot())
        : source.refreshTables(List.of());
  }

  /** Returns the latest snapshot, which no statement may read: it may be from before a pause. */
  CatalogSnapshot peekSnapshot() {
    return source.getSnapshot();
  }

  /**
   * Returns what selects the splits of a snapshot: without the segment store, if {@code
   * readsOnlyFiles}.
   */
  SplitSelector getSplitSelector(boolean readsOnlyFiles) {
    return readsOnlyFiles ? SplitSelector.FILES : source::selectSplits;
  }

  /** See {@link Catalog#reportStoreError}. */
  void reportStoreError(IndexedSnapshot snapshot, QueryException error) {
    source.reportStoreError(snapshot, error);
  }

  /** See {@link Catalog#refreshTables}. */
  CompletableFuture<CatalogSnapshot> refreshTables(Collection<String> tableNames) {
    return source.refreshTables(tableNames);
  }

  /** See {@link Catalog#measureIndexLags}. */
  Map<String, IndexLag> measureIndexLags() {
    return source.measureIndexLags();
  }

  /** See {@link Catalog#addReaderOrigin}. */
  void addReaderOrigin(String origin) {
    source.addReaderOrigin(origin);
  }

  /** See {@link Catalog#distrustWriter}. */
  void distrustWriter(StatisticsContradiction contradiction) {
    source.distrustWriter(contradiction);
  }

  /** See {@link Catalog#reportLateRead}. */
  void reportLateRead(List<Split> splits) {
    source.reportLateRead(splits);
  }

  Map<String, TableStatus> getTableStatuses() {
    return source.getTableStatuses();
  }
}
