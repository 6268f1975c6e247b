package io.sluice.execution.operator;

import io.sluice.columnar.Batch;
import io.sluice.columnar.RowSelector;

/** A reusable batch for some of the rows of other batches. */
public final class BatchSelection {
  private final RowSelector[] selectors;
  private final Batch selection;
  private long retainedBytes;

  public BatchSelection(int columnCount) {
    this.selectors = RowSelector.createSelectors(columnCount);
    this.selection = new Batch(columnCount);
  }

  /** Returns the ascending rows {@code rows[0, count)}; {@code batch} itself if that is all. */
  public Batch selectRows(Batch batch, int[] rows, int count) {
    if (count == batch.getRowCount()) {
      return batch;
    }
    for (int index = 0; index < selectors.length; index++) {
      selection.setColumn(
          index, selectors[index].selectRows(batch.getColumn(index), rows, 0, count));
    }
    selection.setRowCount(count);
    retainedBytes = Math.max(retainedBytes, selection.getRetainedBytes());
    return selection;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }
}
