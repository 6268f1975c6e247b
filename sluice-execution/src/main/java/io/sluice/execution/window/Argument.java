package io.sluice.execution.window;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.ConstantContext;
import io.sluice.plan.Expression;
import org.jspecify.annotations.Nullable;

/** An argument of a ranking or value function: a column, or a constant. */
final class Argument {
  private final int columnIndex;
  private final @Nullable FlatVector constant;

  Argument(Expression expression, WindowBuffer buffer, QueryContext query) {
    if (expression instanceof Expression.ColumnReference column) {
      columnIndex = column.index();
      constant = null;
    } else {
      columnIndex = -1;
      constant = buffer.getFunctionArena().createVector(expression.type());
      constant.appendValue(ConstantContext.evaluate(expression, query));
    }
  }

  boolean isConstant() {
    return constant != null;
  }

  /** Returns the values in {@code block}, or null for a constant. */
  @Nullable ColumnVector findColumn(WindowBlock block) {
    return constant != null ? null : block.getBatch().getColumn(columnIndex);
  }

  boolean isNull(WindowBlock block, int offset) {
    return getValues(block).isNull(getIndex(block, offset));
  }

  long getLong(WindowBlock block, int offset) {
    return ((Int64Vector) getValues(block)).getLong(getIndex(block, offset));
  }

  void appendValue(WindowBlock block, int offset, WindowResults target) {
    if (constant == null) {
      target.appendRow(block.getBatch().getColumn(columnIndex), offset);
    } else if (constant.isNull(0)) {
      target.appendNull();
    } else {
      target.appendRow(constant, 0);
    }
  }

  FlatVector getValues(WindowBlock block) {
    return constant != null
        ? constant
        : VectorRows.getValues(block.getBatch().getColumn(columnIndex));
  }

  /** Returns the index in {@link #getValues} of the row at {@code offset}. */
  int getIndex(WindowBlock block, int offset) {
    return constant != null
        ? 0
        : VectorRows.getIndex(block.getBatch().getColumn(columnIndex), offset);
  }
}
