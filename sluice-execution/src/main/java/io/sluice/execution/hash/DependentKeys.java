package io.sluice.execution.hash;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys of several columns, on the assumption that one dictionary column determines the others, as a
 * session determines its user. Only that column is looked up, by its codes. The others are stored
 * by id and verified for every row.
 */
final class DependentKeys implements ProvisionalKeys {
  /** A smaller dictionary is rather a category than an identifier. */
  private static final int MIN_ENTRY_COUNT = 256;

  /** Up to these numbers of combinations, a {@link CodeCache} of all columns is cheaper. */
  private static final int MAX_CACHED_COMBINATION_COUNT = 1 << 15;

  private static final int MAX_CACHED_COMBINATIONS_PER_CODE = 32;

  /** A batch of such entries is decoded in one step. */
  private static final int MAX_REPEATED_ENTRY_BYTES = 256;

  private final StateArena arena;
  private final int determinantIndex;
  private final KeyTable determinants;
  private final ColumnVector[] determinantColumn = new ColumnVector[1];
  private final List<Dependent> dependents = new ArrayList<>();
  private int[] newRows = {};
  private boolean violated;

  private final class Dependent {
    final int keyIndex;
    KeyColumn column;

    /** The column that replaces one of codes once it has all keys. */
    @Nullable KeyColumn decodedColumn;

    int decodedCount;

    /** Whether codes have differed whose values may be equal. */
    boolean hasAmbiguousCodes;

    Dependent(int keyIndex, ColumnVector sample) {
      this.keyIndex = keyIndex;
      this.column = KeyColumn.createColumn(sample.getLayout(), findDictionary(sample), arena);
    }

    boolean mustDecode(ColumnVector vector) {
      return column instanceof CodeKeyColumn
          && (hasAmbiguousCodes
              || decodedCount > 0
              || !column.acceptsDictionary(findDictionary(vector)));
    }

    /** Does a bounded part of replacing the stored codes with their values. */
    void decodeKeys(Layout layout) {
      KeyColumn target =
          decodedColumn == null ? KeyColumn.createColumn(layout, null, arena) : decodedColumn;
      int count = Math.min(getKeyCount() - decodedCount, Batch.MAX_ROW_COUNT);
      newRows = arena.ensureBuffer(newRows, count);
      RowKernels.fillAscending(decodedCount, count, newRows);
      target.loadRows(column.readKeys(newRows, count), count);
      target.storeRows(VectorRows.getIdentity(), count, decodedCount);
      decodedCount += count;
      decodedColumn = target;
      column = decodedCount == getKeyCount() ? target : column;
    }
  }

  /**
   * Creates a table for which {@code keys}, the first batch, are {@linkplain #isPromising
   * promising}.
   */
  DependentKeys(Layout[] layouts, ColumnVector[] keys, StateArena arena) {
    this.arena = arena;
    this.determinantIndex = findLargestDictionary(keys, layouts.length);
    this.determinants = new KeyTable(new Layout[] {layouts[determinantIndex]}, arena);
    for (int index = 0; index < layouts.length; index++) {
      if (index != determinantIndex) {
        dependents.add(new Dependent(index, keys[index]));
      }
    }
  }

  /** Returns whether the columns have too many combinations, and one has a dictionary to try. */
  static boolean isPromising(ColumnVector[] keys, int columnCount) {
    if (columnCount < 2) {
      return false;
    }
    double combinationCount = 1;
    for (int index = 0; index < columnCount; index++) {
      combinationCount *=
          switch (keys[index]) {
            case DictionaryVector encoded -> encoded.getDictionary().getEntryCount();
            case Int64Vector longs -> (double) longs.getUpperBound() - longs.getLowerBound() + 1;
            default -> Double.POSITIVE_INFINITY;
          };
    }
    int entryCount = getEntryCount(keys[findLargestDictionary(keys, columnCount)]);
    return entryCount > MIN_ENTRY_COUNT
        && combinationCount
            > Math.max(
                MAX_CACHED_COMBINATION_COUNT,
                (double) MAX_CACHED_COMBINATIONS_PER_CODE * entryCount);
  }

  @Override
  public int getKeyCount() {
    return determinants.getKeyCount();
  }

  @Override
  public boolean isViolated() {
    return violated;
  }

  @Override
  public boolean insertKeys(ColumnVector[] keys, int rowCount, int[] ids) {
    for (Dependent dependent : dependents) {
      if (dependent.mustDecode(keys[dependent.keyIndex])) {
        dependent.decodeKeys(keys[dependent.keyIndex].getLayout());
        return false;
      }
    }
    int firstId = getKeyCount();
    determinantColumn[0] = keys[determinantIndex];
    if (!determinants.insertKeys(determinantColumn, rowCount, ids)) {
      return false;
    }
    int newCount = getKeyCount() - firstId;
    newRows = arena.ensureBuffer(newRows, rowCount + 1);
    int[] rows = newRows;
    for (int row = 0; newCount > 0 && row < rowCount; row++) {
      // Rows with earlier ids all write the spare element at newCount.
      rows[Math.min((ids[row] - firstId) & Integer.MAX_VALUE, newCount)] = row;
    }
    boolean isVerified = !violated;
    for (Dependent dependent : dependents) {
      KeyColumn column = dependent.column;
      column.loadRows(keys[dependent.keyIndex], rowCount);
      column.storeRows(rows, newCount, firstId);
      if (!violated && column.findMismatch(ids, 0, rowCount) < rowCount) {
        dependent.hasAmbiguousCodes =
            column instanceof CodeKeyColumn
                && KeyColumn.findDistinctDictionary(keys[dependent.keyIndex]) == null;
        if (dependent.hasAmbiguousCodes) {
          FastPath.AMBIGUOUS_KEY_CODES.recordUse();
        }
        violated = !dependent.hasAmbiguousCodes;
        isVerified = false;
      }
    }
    return isVerified;
  }

  @Override
  public void readKeys(int[] ids, int count, ColumnVector[] target) {
    determinants.readKeys(ids, count, determinantColumn);
    target[determinantIndex] = determinantColumn[0];
    for (Dependent dependent : dependents) {
      target[dependent.keyIndex] = dependent.column.readKeys(ids, count);
    }
  }

  @Override
  public long getMaxKeyBytes() {
    long byteCount = determinants.getMaxKeyBytes();
    for (Dependent dependent : dependents) {
      byteCount += dependent.column.getMaxKeyBytes();
    }
    return byteCount;
  }

  /**
   * A dictionary with repeated entries serves too, such as that of a join's table with an entry for
   * each row.
   */
  private static @Nullable Dictionary findDictionary(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded
            && (encoded.getDictionary().isDistinct()
                || encoded.getDictionary().getMaxStringBytes() <= MAX_REPEATED_ENTRY_BYTES)
        ? encoded.getDictionary()
        : null;
  }

  private static int findLargestDictionary(ColumnVector[] keys, int columnCount) {
    int largestIndex = 0;
    for (int index = 1; index < columnCount; index++) {
      largestIndex =
          weighDictionary(keys[index]) > weighDictionary(keys[largestIndex]) ? index : largestIndex;
    }
    return largestIndex;
  }

  /** Entries that may repeat must be hashed, and probably have fewer values. */
  private static int weighDictionary(ColumnVector column) {
    return getEntryCount(column) / (KeyColumn.findDistinctDictionary(column) == null ? 2 : 1);
  }

  private static int getEntryCount(ColumnVector column) {
    return column instanceof DictionaryVector encoded ? encoded.getDictionary().getEntryCount() : 0;
  }
}
