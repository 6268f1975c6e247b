package io.sluice.execution.function;

import io.sluice.columnar.FlatVector;

/** The loop of a {@link RowFunction}. Only copies of this class run; see {@link RowKernels}. */
final class RowLoop implements Kernel {
  private final RowFunction function;

  RowLoop(RowFunction function) {
    this.function = function;
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    Row row = call.getRow();
    FlatVector result = call.startAppendedResult();
    boolean[] nulls = call.findNullRows();
    for (int index = 0, count = call.getRowCount(); index < count; index++) {
      if (nulls != null && nulls[index]) {
        result.appendNull();
      } else {
        row.moveTo(index);
        function.computeRow(row);
      }
    }
    return result;
  }
}
