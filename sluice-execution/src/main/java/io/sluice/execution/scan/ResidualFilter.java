package io.sluice.execution.scan;

import io.sluice.columnar.Batch;
import io.sluice.execution.expression.Evaluator;
import io.sluice.storage.segment.RowFilter;
import io.sluice.storage.segment.RowSelection;

/** Evaluates a scan's filter expression, decoding only the columns that it references. */
final class ResidualFilter implements RowFilter {
  private final Evaluator evaluator;
  private final int[] positions;
  private final Batch batch;
  private final ColumnDecoder decoder;

  ResidualFilter(Evaluator evaluator, int[] positions, int columnCount, ColumnDecoder decoder) {
    this.evaluator = evaluator;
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
    selection.retainIndexes(indexes, evaluator.selectRows(batch, indexes));
  }
}
