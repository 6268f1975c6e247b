package io.sluice.execution.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.operator.QueryContext;
import java.util.ArrayList;
import java.util.List;

/** Emits rows of expressions without columns. */
final class ValuesOperator implements Operator {
  private final QueryContext query;
  private final BufferReservation reservation;
  private final List<List<CompiledExpression>> rows;
  private final BatchBuilder builder;
  private int nextRow;

  ValuesOperator(
      OperatorContext context, List<DataType> types, List<List<CompiledExpression>> rows) {
    this.query = context.getQuery();
    this.reservation = new BufferReservation(context);
    this.rows = rows;
    this.builder = new BatchBuilder(types);
  }

  @Override
  public OperatorStatus advance() {
    if (nextRow == rows.size()) {
      return OperatorStatus.FINISHED;
    }
    long previousBytes = nextRow == 0 ? 0 : builder.getRetainedBytes();
    builder.clear();
    List<Value> values = new ArrayList<>();
    while (nextRow < rows.size()
        && builder.getRowCount() < Batch.MAX_ROW_COUNT
        && builder.getUsedBytes() < Batch.TARGET_BYTE_COUNT) {
      values.clear();
      for (CompiledExpression expression : rows.get(nextRow++)) {
        values.add(expression.evaluateConstant(query.getParameters(), query.getFormatSettings()));
      }
      builder.appendValues(values);
    }
    reservation.reserveBytes(builder.getRetainedBytes() - previousBytes);
    return OperatorStatus.HAS_OUTPUT;
  }

  @Override
  public Batch getOutput() {
    return builder.viewBatch();
  }

  @Override
  public void close() {
    reservation.release();
  }
}
