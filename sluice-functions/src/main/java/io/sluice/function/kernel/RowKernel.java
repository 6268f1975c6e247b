package io.sluice.function.kernel;

import io.sluice.columnar.FlatVector;

/** Applies a {@link RowFunction} to each row that is not NULL by strictness. */
public final class RowKernel implements Kernel {
  private final RowFunction function;

  public RowKernel(RowFunction function) {
    this.function = function;
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    return applyFunction(call, function);
  }

  public static FlatVector applyFunction(Invocation call, RowFunction function) {
    call.chargeScalarReads();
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
