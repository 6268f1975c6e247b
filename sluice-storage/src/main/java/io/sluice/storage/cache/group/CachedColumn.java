package io.sluice.storage.cache.group;

import io.sluice.columnar.Column;
import io.sluice.columnar.Layout;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column that a table's segments can hold, and what the worker has learned of it. Thread-safe.
 */
public final class CachedColumn {
  private static final int DEFAULT_STRING_BYTES = 16;

  private final TableDefinition table;
  private final TableLayout layout;
  private final int index;
  private final long id;
  private final DictionarySet dictionarySet;

  /** Null while undecided. A decision never changes, so a race only repeats it. */
  private @Nullable Boolean isReferencedKey;

  private volatile long bytesPerRow;

  private final ColumnUsage usage = new ColumnUsage();

  CachedColumn(TableDefinition table, int index, DictionarySet dictionarySet) {
    this.table = table;
    this.layout = table.getLayout();
    this.index = index;
    this.dictionarySet = dictionarySet;
    this.id =
        VectorHasher.hashWords(
            dictionarySet.getId(), table.computeColumnId(layout.getColumn(index)));
    this.bytesPerRow =
        dictionarySet.getType().getLayout() == Layout.INT64 ? Integer.BYTES : DEFAULT_STRING_BYTES;
  }

  /** Returns the positions of {@code columns} in their table. */
  public static int[] listIndexes(List<CachedColumn> columns) {
    return columns.stream().mapToInt(CachedColumn::getIndex).toArray();
  }

  /** Estimates the encoded size of one row of {@code columns}; at least 1. */
  public static long estimateRowBytes(List<CachedColumn> columns) {
    return 1 + columns.stream().mapToLong(CachedColumn::getBytesPerRow).sum();
  }

  public boolean isTimeColumn() {
    return index == layout.timeColumnIndex();
  }

  /** Returns the position in the table's layout, and in each segment. */
  public int getIndex() {
    return index;
  }

  /** Returns what identifies the column within its table, in every process and every schema. */
  long getId() {
    return id;
  }

  public Column getColumn() {
    return layout.getColumn(index);
  }

  public DictionarySet getDictionarySet() {
    return dictionarySet;
  }

  public boolean isDerived() {
    return index >= layout.columns().size();
  }

  public boolean isTenantColumn() {
    return index == layout.tenantColumnIndex();
  }

  /**
   * Returns the factor by which the value of {@code byteCount} bytes of the column differs from
   * their segment's frequency.
   */
  public double estimateWeight(long byteCount) {
    return usage.estimateWeight(byteCount);
  }

  ColumnUsage getUsage() {
    return usage;
  }

  public long getBytesPerRow() {
    return bytesPerRow;
  }

  void measureBytesPerRow(RowGroupIndex files) {
    bytesPerRow = files.estimateRowBytes(new int[] {index}) - 1;
  }

  /** Returns whether the column has been found to repeat in another table. */
  public boolean isReferencedKey() {
    Boolean isKey = isReferencedKey;
    if (isKey == null && dictionarySet.isReferenced()) {
      isKey = dictionarySet.isReferencedKey(table);
      isReferencedKey = isKey;
    }
    return isKey != null && isKey;
  }
}
