package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.operator.BatchSelection;
import io.sluice.expression.Evaluator;
import io.sluice.runtime.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** Removes the results of groups without rows, which a table has if it uses codes as group ids. */
final class EmptyGroupFilter {
  private final int countIndex;
  private final MemoryAccount memory;
  private final BatchSelection selection;
  private int[] rows = {};

  /** Creates a filter of results that have {@code count(*)} in column {@code countIndex}. */
  EmptyGroupFilter(int countIndex, int columnCount, MemoryAccount memory) {
    this.countIndex = countIndex;
    this.memory = memory;
    this.selection = new BatchSelection(columnCount);
  }

  /** Returns the other groups, which are valid until the next call, or null if there are none. */
  @Nullable Batch filterResults(Batch results) {
    int rowCount = results.getRowCount();
    long[] counts = ((Int64Vector) results.getColumn(countIndex)).getValues();
    rows = Evaluator.ensureLength(rows, rowCount);
    int count = RowKernels.listPositiveRows(counts, rowCount, rows);
    Batch selected = count == 0 ? null : selection.selectRows(results, rows, count);
    memory.resizeReservation(selection.getRetainedBytes());
    return selected;
  }

  void releaseMemory() {
    memory.releaseAll();
  }
}
