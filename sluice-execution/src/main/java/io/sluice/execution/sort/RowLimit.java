package io.sluice.execution.sort;

import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.QueryContext;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.function.RowCounts;
import io.sluice.plan.Expression;
import org.jspecify.annotations.Nullable;

/** Compiled OFFSET and LIMIT clauses. */
public final class RowLimit {
  static final long UNLIMITED = Long.MAX_VALUE;

  private final @Nullable CompiledExpression offset;
  private final @Nullable CompiledExpression limit;

  public RowLimit(@Nullable Expression offset, @Nullable Expression limit) {
    this.offset = offset == null ? null : ExpressionCompiler.compile(offset);
    this.limit = limit == null ? null : ExpressionCompiler.compile(limit);
  }

  long evaluateOffset(QueryContext query) {
    return RowCounts.checkOffset(evaluateCount(offset, query));
  }

  long evaluateLimit(QueryContext query) {
    return RowCounts.checkLimit(evaluateCount(limit, query));
  }

  /** Returns the number of rows up to the last one that the clauses return. */
  public long evaluateEnd(QueryContext query) {
    long end = evaluateOffset(query) + evaluateLimit(query);
    return end < 0 ? UNLIMITED : end;
  }

  private static Value evaluateCount(@Nullable CompiledExpression expression, QueryContext query) {
    return expression == null ? Values.NULL : expression.evaluateConstant(query);
  }
}
