package io.sluice.storage.cache;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SourceRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The cached rows of one segment key. Columns are added as scans need them. Thread-safe. */
public final class Segment extends CacheItem {
  private final CachedSet set;
  private final SegmentKey key;
  private final SourceRows sourceRows;

  /** By table column. The array is replaced, by the one load that has claimed the key. */
  private volatile @Nullable EncodedColumn[] columns;

  /**
   * The columns that were left without a dictionary before their family was known to be referenced.
   * If another table refers to it, they count as missing, so that the next scan rebuilds them.
   * Replaced like columns.
   */
  private volatile BitSet provisionalColumns = new BitSet(0);

  /** Written by loads, which hold a pin, and read after eviction. */
  private final List<SharedDictionary> pinnedDictionaries = new ArrayList<>(0);

  /** Creates a pinned segment, which takes over one pin of {@code set}. */
  Segment(CachedSet set, SegmentKey key, SourceRows sourceRows) {
    this.set = set;
    this.key = key;
    this.sourceRows = sourceRows;
    this.columns = new EncodedColumn[set.getIndex().getLayout().columns().size()];
  }

  public int getRowCount() {
    return sourceRows.getRowCount();
  }

  /** Returns the given columns of this non-empty segment, all of which have been loaded. */
  public EncodedColumn[] getColumns(int[] columnIndexes) {
    @Nullable EncodedColumn[] loaded = columns;
    EncodedColumn[] selected = new EncodedColumn[columnIndexes.length];
    for (int position = 0; position < selected.length; position++) {
      selected[position] = requireNonNull(loaded[columnIndexes[position]]);
    }
    return selected;
  }

  boolean hasColumns(int[] columnIndexes) {
    for (int columnIndex : columnIndexes) {
      if (!hasColumn(columnIndex)) {
        return false;
      }
    }
    return true;
  }

  boolean hasColumn(int columnIndex) {
    return columns[columnIndex] == null
        ? getRowCount() == 0
        : !provisionalColumns.get(columnIndex) || !set.isReferencedKey(columnIndex);
  }

  SegmentKey getKey() {
    return key;
  }

  SourceRows getSourceRows() {
    return sourceRows;
  }

  void addColumn(int columnIndex, EncodedColumn column, boolean isProvisional) {
    @Nullable EncodedColumn[] extended = columns.clone();
    extended[columnIndex] = column;
    columns = extended;
    if (isProvisional != provisionalColumns.get(columnIndex)) {
      BitSet changed = (BitSet) provisionalColumns.clone();
      changed.flip(columnIndex);
      provisionalColumns = changed;
    }
  }

  /** Takes over one pin of {@code dictionary} until the segment is evicted. */
  void addPinnedDictionary(SharedDictionary dictionary) {
    pinnedDictionaries.add(dictionary);
  }

  @Override
  void removeFromOwner() {
    set.segments.remove(key, this);
    set.releasePin();
    pinnedDictionaries.forEach(SharedDictionary::releasePin);
  }

  @Override
  boolean isObsolete(LongPredicate setIds) {
    return set.isObsolete(setIds);
  }
}
