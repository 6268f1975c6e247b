package io.sluice.execution.scan;

import io.sluice.columnar.Batch;
import io.sluice.expression.SlicedPredicate;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;

/** Evaluates a scan's filter expression, decoding only the columns that it references. */
final class ResidualFilter implements RowFilter {
  private final SlicedPredicate predicate;
  private final int[] positions;
  private final Batch batch;
  private final ColumnDecoder decoder;
  private boolean hasRejectedBlock;

  ResidualFilter(
      SlicedPredicate predicate, int[] positions, int columnCount, ColumnDecoder decoder) {
    this.predicate = predicate;
    this.positions = positions;
    this.batch = new Batch(columnCount);
    this.decoder = decoder;
  }

  @Override
  public void narrowSelection(RowSelection selection) {
    batch.setRowCount(selection.getRowCount());
    for (int position : positions) {
      batch.setColumn(position, decoder.readColumn(position, selection));
    }
    int[] indexes = selection.getScratch();
    int count = predicate.trySelectRows(batch, indexes);
    hasRejectedBlock = count == SlicedPredicate.TOO_MANY_ROWS;
    selection.retainIndexes(indexes, Math.max(0, count));
  }

  /** Returns the most rows that a block may have, a power of two. */
  int getRowLimit() {
    return predicate.getRowLimit();
  }

  /** Returns, once, whether a block was emptied because it must be repeated in smaller parts. */
  boolean pollRejection() {
    boolean wasRejected = hasRejectedBlock;
    hasRejectedBlock = false;
    return wasRejected;
  }
}
