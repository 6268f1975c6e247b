package io.sluice.execution.reuse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.ScanFilter;
import io.sluice.plan.PlanNode;
import io.sluice.storage.catalog.Split;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One attempt's access to its worker's cached join tables. A query service. Thread-safe. */
public final class JoinTableLookup {
  private static final int ESTIMATED_BYTES_PER_ROW = 16;
  private static final int BYTES_PER_VERSION = 64;
  private static final int BUILD_ROW_WEIGHT = 4;

  /** The immutable rows and indexes of a join. */
  public interface Table {
    long getRetainedBytes();

    /** Returns whether a column has the codes of a dictionary in {@code domainIds}. */
    boolean hasDictionary(LongPredicate domainIds);
  }

  /**
   * The table for one version of the scanned rows.
   *
   * @param table null if it is not worth caching
   */
  record VersionedTable(List<Split.Version> versions, @Nullable Table table, long sourceRowCount)
      implements CachedResult {
    @Override
    public long getSourceRowCount() {
      return sourceRowCount;
    }

    @Override
    public long estimateSaving() {
      return BUILD_ROW_WEIGHT * sourceRowCount;
    }

    @Override
    public boolean hasDictionary(LongPredicate domainIds) {
      return table != null && table.hasDictionary(domainIds);
    }

    @Override
    public boolean isRejected() {
      return table == null;
    }

    @Override
    public long getRetainedBytes() {
      return (long) BYTES_PER_VERSION * versions.size()
          + (table == null ? 0 : table.getRetainedBytes());
    }
  }

  private final StateCache cache;
  private final String tenant;
  private final long startErasureCount;

  @GuardedBy("this")
  private final BitSet excludedScanIds = new BitSet();

  public JoinTableLookup(StateCache cache, String tenant) {
    this.tenant = tenant;
    this.cache = cache;
    this.startErasureCount = cache.getErasureCount();
  }

  /**
   * Returns the entry for a join that reads all of its scan's splits on this worker, or null if the
   * attempt can neither use nor store its table.
   */
  public @Nullable Entry findEntry(JoinTableDefinition definition, OperatorContext context) {
    QueryContext query = context.getQuery();
    int scanId = definition.getScan().scanId();
    long rowCount = Fragment.estimateRowCount(query, definition.getScan());
    if (isExcluded(scanId)
        || cache.isMemoryShort()
        || context.getScanFilter(ScanFilter.getTopRowsId(scanId)) != null
        || !definition.readsDimension(query)
        || rowCount > cache.getMaxStateBytes() / ESTIMATED_BYTES_PER_ROW) {
      return null;
    }
    StateKey key = definition.createKey(query);
    List<Split> splits = Fragment.getSplits(query, definition.getScan());
    List<Split.Version> versions = Fragment.listVersions(query, definition.getScan());
    if (cache.findResult(key, result -> ((VersionedTable) result).versions().equals(versions))
        instanceof VersionedTable cached) {
      return cached.isRejected() ? null : new Entry(key, splits, cached);
    }
    return new Entry(key, splits, new VersionedTable(versions, null, rowCount));
  }

  /** Declares that states may replace some rows of {@code scan}, before any join reads it. */
  synchronized void excludeScan(PlanNode.Scan scan) {
    excludedScanIds.set(scan.scanId());
  }

  private synchronized boolean isExcluded(int scanId) {
    return excludedScanIds.get(scanId);
  }

  /** The cache's entry for one version of a table, which may be absent. */
  public final class Entry {
    private final StateKey key;
    private final List<Split> splits;
    private final VersionedTable found;

    private Entry(StateKey key, List<Split> splits, VersionedTable found) {
      this.splits = splits;
      this.key = key;
      this.found = found;
    }

    public @Nullable Table getTable() {
      return found.table();
    }

    /**
     * Records a request that no suitable table served, and returns the recent ones since this
     * version was last stored. Returns 0 if the cache would not admit the table.
     */
    public int countMiss() {
      cache.countRequest(key.hashCode());
      int missCount = cache.countRequest(hashVersionedKey());
      long byteCount = ESTIMATED_BYTES_PER_ROW * found.sourceRowCount();
      // The query builds the table anyway, so only the collector's work on its bytes is a cost.
      return cache.admitsResult(key, found.estimateSaving(), byteCount, byteCount) ? missCount : 0;
    }

    /** Caches {@code table} in place of any other version, if there is memory for it. */
    public void storeTable(Table table) {
      replaceTable(table.getRetainedBytes() <= cache.getMaxStateBytes() ? table : null);
    }

    /** Makes later lookups of this version find no entry. */
    public void rejectVersion() {
      replaceTable(null);
    }

    public void removeTable() {
      cache.removeResult(key);
    }

    private void replaceTable(@Nullable Table table) {
      cache.resetRequests(hashVersionedKey());
      cache.replaceResult(
          key,
          new VersionedTable(found.versions(), table, found.sourceRowCount()),
          tenant,
          Fragment.collectParts(splits.stream()),
          startErasureCount);
    }

    private int hashVersionedKey() {
      return 31 * key.hashCode() + found.versions().hashCode();
    }
  }
}
