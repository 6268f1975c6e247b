package io.sluice.columnar;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A reusable buffer that selects rows of one column and keeps its codes. */
public final class RowSelector {
  private final Function<Layout, FlatVector> vectorFactory;
  private @Nullable FlatVector flat;
  private @Nullable DictionaryVector encoded;
  private @Nullable PackedRows packedRows;

  public RowSelector() {
    this(Layout::createVector);
  }

  /** Creates a selector that copies flat rows into a vector from {@code vectorFactory}. */
  public RowSelector(Function<Layout, FlatVector> vectorFactory) {
    this.vectorFactory = vectorFactory;
  }

  /**
   * Returns the rows of {@code source} that {@code rows[offset, offset + count)} lists. The result
   * is valid until the next call. Every {@code source} has the same layout.
   */
  public ColumnVector selectRows(ColumnVector source, int[] rows, int offset, int count) {
    if (source instanceof DictionaryVector codes) {
      if (encoded == null) {
        encoded = new DictionaryVector();
      }
      encoded.selectRows(codes, rows, offset, count);
      return encoded;
    }
    if (flat == null) {
      flat = vectorFactory.apply(source.getLayout());
    }
    if (source instanceof Int64Vector longs
        && count >= longs.getRowCount() / Int64Vector.MIN_ROWS_PER_SINGLE_READ
        && longs.findDeferredRows() instanceof PackedRows sourceRows
        && !longs.mayHaveNulls()) {
      return selectPackedRows(longs, sourceRows, rows, offset, count, (Int64Vector) flat);
    }
    flat.clear();
    flat.appendRows(source, rows, offset, count);
    return flat;
  }

  private Int64Vector selectPackedRows(
      Int64Vector source,
      PackedRows sourceRows,
      int[] rows,
      int offset,
      int count,
      Int64Vector target) {
    if (packedRows == null) {
      packedRows = new PackedRows();
    }
    packedRows.setEncoding(
        sourceRows.getBase(), sourceRows.getStep(), sourceRows.isFloatingPoint(), false);
    RowKernels.gatherInts(sourceRows.getCodes(), rows, offset, count, packedRows.resetRows(count));
    target.deferRows(count, packedRows);
    target.setStep(source.getStep());
    if (source.hasBounds()) {
      target.setBounds(source.getLowerBound(), source.getUpperBound());
    }
    return target;
  }

  /** Creates one selector for each of {@code columnCount} columns. */
  public static RowSelector[] createSelectors(int columnCount) {
    RowSelector[] selectors = new RowSelector[columnCount];
    for (int index = 0; index < columnCount; index++) {
      selectors[index] = new RowSelector();
    }
    return selectors;
  }
}
