package io.sluice.storage.cache;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The columns of all tables that have one name and type. Their segments for one tenant share a
 * dictionary, across source sets and across tables. Thread-safe.
 *
 * <p>A column whose values are unique gains nothing from a dictionary, unless they repeat in
 * another table: then it is probably the key that the other table joins on.
 */
final class ColumnFamily {
  private static final int DICTIONARY_OVERHEAD_BYTES = 320;

  /**
   * A segment with fewer distinct values than this does not show that a column is a foreign key.
   */
  private static final int MIN_FOREIGN_KEY_COUNT = 64;

  private final DataType type;
  private final EvictionQueue queue;
  private final Map<SegmentKey, SharedDictionary> dictionaries = new ConcurrentHashMap<>();

  /** The schema of the first table in which the column was found to repeat. */
  private volatile @Nullable List<Column> referencingColumns;

  ColumnFamily(DataType type, EvictionQueue queue) {
    this.type = type;
    this.queue = queue;
  }

  /** Returns whether the column has been found to repeat in some table. Never changes back. */
  boolean isReferenced() {
    return referencingColumns != null;
  }

  /** Returns whether the column of {@code table} should have a dictionary even if it is unique. */
  boolean isReferencedKey(TableLayout table) {
    List<Column> referencing = referencingColumns;
    return referencing != null
        && table.tenantColumnIndex() >= 0
        && !referencing.equals(table.columns());
  }

  /**
   * Returns a newly built {@code column} of the pinned {@code segment} with the tenant's shared
   * dictionary, or unchanged if sharing does not pay. The result is reserved in {@code budget}.
   */
  EncodedColumn shareColumn(
      EncodedColumn column, Segment segment, TableLayout table, LoadBudget budget) {
    int valueCount = DictionaryDomain.countAdoptableValues(column);
    if (valueCount == 0 || !type.hasBitwiseEquality()) {
      return column;
    } else if (referencingColumns == null && valueCount >= MIN_FOREIGN_KEY_COUNT) {
      referencingColumns = table.columns();
    }
    SharedDictionary shared = pinDictionary(segment.getKey(), budget);
    segment.addPinnedDictionary(shared);
    if (!shared.domain.isWorthAdopting(segment.getRowCount())) {
      return column;
    }
    synchronized (shared.domain) {
      long previousBytes = shared.domain.getRetainedBytes();
      EncodedColumn adopted = shared.domain.adoptColumn(column, segment.getRowCount(), budget);
      budget.transferBytes(shared.domain.getRetainedBytes() - previousBytes, shared);
      budget.release(column.getRetainedBytes());
      return adopted;
    }
  }

  private SharedDictionary pinDictionary(SegmentKey key, LoadBudget budget) {
    budget.reserve(DICTIONARY_OVERHEAD_BYTES);
    SharedDictionary created =
        new SharedDictionary(type.getLayout(), evicted -> dictionaries.remove(key, evicted));
    SharedDictionary pinned =
        dictionaries.compute(
            key,
            (_, known) ->
                known != null && !known.domain.isFull() && known.tryPin() ? known : created);
    if (pinned == created) {
      budget.transferBytes(DICTIONARY_OVERHEAD_BYTES, created);
      queue.addItem(created);
    } else {
      budget.release(DICTIONARY_OVERHEAD_BYTES);
    }
    return pinned;
  }
}
