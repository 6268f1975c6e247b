package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.execution.state.ArrayCopier;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** A column that stores each row's value. A NULL is stored as zero or as an empty string. */
public abstract sealed class PlainColumn implements StoredColumn
    permits Int64Column, Int128Column, BytesColumn {
  private final StateArena arena;
  int rowCount;

  /** One bit for each row, once a row is NULL. */
  private @Nullable PagedLongs nullBits;

  PlainColumn(StateArena arena) {
    this.arena = arena;
  }

  static PlainColumn createColumn(Layout layout, StateArena arena) {
    return switch (layout) {
      case INT64 -> new Int64Column(arena);
      case INT128 -> new Int128Column(arena);
      case BYTES -> new BytesColumn(arena, false);
    };
  }

  @Override
  public final boolean mayHaveNulls() {
    return nullBits != null;
  }

  public final boolean isNull(int row) {
    return nullBits != null && ((nullBits.getLong(row >>> 6) >>> row) & 1) != 0;
  }

  @Override
  public final void appendVector(ColumnVector source, int count, ArrayCopier copier) {
    appendValues(source, count, source.mayHaveNulls() ? ArrayCopier.IMMEDIATE : copier);
    int wordCount = Math.ceilDiv(rowCount + count, Long.SIZE);
    if (source.mayHaveNulls()) {
      appendNullBits(source, count, wordCount);
    }
    if (nullBits != null) {
      nullBits.ensureLength(wordCount);
    }
    rowCount += count;
  }

  @Override
  public final void gatherRows(int[] rows, int count, ColumnVector target) {
    gatherValues(rows, count, target);
    if (nullBits != null) {
      boolean[] nulls = ((FlatVector) target).getWritableNulls();
      long[][] pages = nullBits.getPages();
      for (int index = 0; index < count; index++) {
        int word = rows[index] >>> 6;
        long bits = pages[word >>> PagedLongs.PAGE_SHIFT][word & PagedLongs.PAGE_MASK];
        nulls[index] = ((bits >>> rows[index]) & 1) != 0;
      }
    }
  }

  /** Stores the values of {@code count} rows from row {@link #rowCount} on. */
  abstract void appendValues(ColumnVector source, int count, ArrayCopier copier);

  abstract void clearValue(int row);

  abstract void gatherValues(int[] rows, int count, ColumnVector target);

  private void appendNullBits(ColumnVector source, int count, int wordCount) {
    for (int row = 0; row < count; ) {
      int wordIndex = (rowCount + row) >>> 6;
      int endRow = Math.min(count, row + Long.SIZE - ((rowCount + row) & (Long.SIZE - 1)));
      long bits = 0;
      for (; row < endRow; row++) {
        if (source.isNull(row)) {
          bits |= 1L << (rowCount + row);
          clearValue(rowCount + row);
        }
      }
      if (bits != 0) {
        if (nullBits == null) {
          nullBits = new PagedLongs(arena, 0);
        }
        nullBits.ensureLength(wordCount);
        nullBits.addLong(wordIndex, bits);
      }
    }
  }
}
