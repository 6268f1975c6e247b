package io.sluice.sql.logical;

import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The binder's result.
 *
 * @param outputs the result columns, among those of {@code root}; a column may repeat
 * @param outputNames the name of each result column
 * @param allocator the allocator of the plan's columns, with which the optimizer continues
 * @param constantReader evaluates an expression of literals and pins them, or else returns null
 */
public record BoundQuery(
    LogicalPlan root,
    List<ColumnReference> outputs,
    List<String> outputNames,
    ColumnAllocator allocator,
    Function<Expression, @Nullable Value> constantReader) {
  public BoundQuery withRoot(LogicalPlan newRoot) {
    return new BoundQuery(newRoot, outputs, outputNames, allocator, constantReader);
  }
}
