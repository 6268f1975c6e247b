package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the dictionary codes of a store's string columns that are NULL in whole batches, as in a
 * union that pads each input with the columns of the other. The store would otherwise decode them.
 */
public final class NullPadding {
  private final RowStore store;
  private final StateArena arena;
  private final @Nullable NullableDictionary[] dictionaries;
  private final @Nullable DictionaryVector[] vectors;

  /** By column: whether the store has a row that is not NULL. */
  private final boolean[] hasValues;

  public NullPadding(RowStore store, int columnCount, StateArena arena) {
    this.store = store;
    this.arena = arena;
    this.dictionaries = new NullableDictionary[columnCount];
    this.vectors = new DictionaryVector[columnCount];
    this.hasValues = new boolean[columnCount];
  }

  /** Returns the rows of {@code batch} in the form to append next, valid until the next call. */
  public Batch encodeBatch(Batch batch) {
    Batch result = batch;
    for (int index = 0; index < hasValues.length; index++) {
      ColumnVector vector = batch.getColumn(index);
      if (vector.getLayout() == Layout.BYTES
          && encodeColumn(index, vector) instanceof DictionaryVector codes) {
        if (result == batch) {
          result =
              new Batch(
                  batch.getRowCount(),
                  IntStream.range(0, hasValues.length)
                      .mapToObj(batch::getColumn)
                      .toArray(ColumnVector[]::new));
        }
        result.setColumn(index, codes);
      }
    }
    return result;
  }

  /** Returns codes that replace {@code vector}, or null if it stays. */
  private @Nullable DictionaryVector encodeColumn(int index, ColumnVector vector) {
    boolean isPadding = hasOnlyNulls(vector);
    if (dictionaries[index] == null && store.getRowCount() > 0 && isPadding == hasValues[index]) {
      dictionaries[index] = isPadding ? addNullCode(index) : adoptDictionary(index, vector);
    }
    hasValues[index] |= !isPadding;
    if (!(dictionaries[index] instanceof NullableDictionary nullable
        && store.getColumn(index) instanceof CodedColumn)) {
      return null;
    }
    DictionaryVector codes = Objects.requireNonNullElseGet(vectors[index], DictionaryVector::new);
    vectors[index] = codes;
    if (isPadding) {
      FastPath.PADDED_CODES.recordUse();
      Arrays.fill(
          codes.resetRows(nullable.dictionary(), vector.getRowCount()),
          0,
          vector.getRowCount(),
          nullable.nullCode());
    } else if (vector instanceof DictionaryVector source
        && source.getDictionary() == nullable.source()) {
      codes.copyCodes(source, nullable.dictionary());
    } else {
      return null;
    }
    return codes;
  }

  /** Lets a coded column hold NULLs. */
  private @Nullable NullableDictionary addNullCode(int index) {
    if (store.getColumn(index) instanceof CodedColumn column
        && NullableDictionary.tryCreate(column.getDictionary(), store.getRowCount(), arena)
            instanceof NullableDictionary nullable) {
      column.widenDictionary(nullable.dictionary());
      return nullable;
    }
    return null;
  }

  /** Turns a column of only NULLs into codes of the dictionary of {@code vector}. */
  private @Nullable NullableDictionary adoptDictionary(int index, ColumnVector vector) {
    if (CodedColumn.hasShortDistinctValues(vector)
        && NullableDictionary.tryCreate(
                ((DictionaryVector) vector).getDictionary(), store.getRowCount(), arena)
            instanceof NullableDictionary nullable) {
      CodedColumn column = new CodedColumn(nullable.dictionary(), arena);
      column.appendCopies(nullable.nullCode(), store.getRowCount());
      store.replaceColumn(index, column);
      return nullable;
    }
    return null;
  }

  private static boolean hasOnlyNulls(ColumnVector vector) {
    for (int row = 0; row < vector.getRowCount(); row++) {
      if (!vector.isNull(row)) {
        return false;
      }
    }
    return true;
  }
}
