package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column of a {@link RowStore}. A NULL is stored as zero or as an empty string.
 * After the last append, any number of threads may read.
 */
public abstract sealed class StoredColumn permits Int64Column, Int128Column, BytesColumn {
  final PageArena arena;
  int rowCount;

  /** One bit for each row, once a row is NULL. */
  private @Nullable LongPages nullBits;

  StoredColumn(PageArena arena) {
    this.arena = arena;
  }

  public static StoredColumn createColumn(DataType type, PageArena arena) {
    return switch (type.getLayout()) {
      case INT64 -> new Int64Column(arena);
      case INT128 -> new Int128Column(arena);
      case BYTES -> new BytesColumn(arena);
    };
  }

  public final boolean hasNulls() {
    return nullBits != null;
  }

  public final boolean isNull(int row) {
    return nullBits != null && ((nullBits.getValue(row >>> 6) >>> row) & 1) != 0;
  }

  /** Appends the first {@code count} rows of {@code source}. */
  public final void appendVector(ColumnVector source, int count) {
    appendValues(source, count);
    if (nullBits != null) {
      extendNullBits(rowCount + count);
    }
    if (source.mayHaveNulls()) {
      for (int row = 0; row < count; row++) {
        if (source.isNull(row)) {
          setNull(rowCount + row, rowCount + count);
        }
      }
    }
    rowCount += count;
  }

  /** Replaces the content of {@code target} with the rows at {@code rows[0, count)}. */
  public final void gatherRows(int[] rows, int count, FlatVector target) {
    gatherValues(rows, count, target);
    if (nullBits != null) {
      boolean[] nulls = target.getWritableNulls();
      for (int index = 0; index < count; index++) {
        nulls[index] = isNull(rows[index]);
      }
    }
  }

  /** Stores the values of {@code count} rows from row {@link #rowCount} on. */
  abstract void appendValues(ColumnVector source, int count);

  abstract void clearValue(int row);

  abstract void gatherValues(int[] rows, int count, FlatVector target);

  private void setNull(int row, int endRow) {
    LongPages bits = nullBits != null ? nullBits : extendNullBits(endRow);
    bits.setValue(row >>> 6, bits.getValue(row >>> 6) | (1L << row));
    clearValue(row);
  }

  private LongPages extendNullBits(int endRow) {
    if (nullBits == null) {
      nullBits = new LongPages(arena);
    }
    int oldCapacity = nullBits.getCapacity();
    nullBits.ensureCapacity(Math.ceilDiv(endRow, Long.SIZE));
    nullBits.fillRange(oldCapacity, nullBits.getCapacity(), 0);
    return nullBits;
  }
}
