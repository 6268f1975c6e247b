package io.sluice.execution.sort;

import io.sluice.columnar.Value;
import io.sluice.execution.expression.CompiledExpression;
import io.sluice.execution.expression.ExpressionCompiler;
import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Compiled OFFSET and LIMIT clauses. */
final class RowLimit {
  static final long UNLIMITED = Long.MAX_VALUE;

  private final @Nullable CompiledExpression offset;
  private final @Nullable CompiledExpression limit;

  RowLimit(@Nullable Expression offset, @Nullable Expression limit) {
    this.offset = offset == null ? null : ExpressionCompiler.compile(offset);
    this.limit = limit == null ? null : ExpressionCompiler.compile(limit);
  }

  long evaluateOffset(QueryContext query) {
    return evaluateCount(
        offset, query, 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
  }

  long evaluateLimit(QueryContext query) {
    return evaluateCount(
        limit, query, UNLIMITED, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
  }

  /** Returns the number of rows up to the last one that the clauses return. */
  long evaluateEnd(QueryContext query) {
    long end = evaluateOffset(query) + evaluateLimit(query);
    return end < 0 ? UNLIMITED : end;
  }

  private static long evaluateCount(
      @Nullable CompiledExpression expression,
      QueryContext query,
      long defaultCount,
      String clause,
      SqlState negativeState) {
    if (expression == null) {
      return defaultCount;
    }
    Value count = expression.evaluateConstant(query.getParameters(), query.getTimeZone());
    if (count.isNull()) {
      return defaultCount;
    }
    if (count.toLong() < 0) {
      throw new QueryException(
          negativeState, "%s must not be negative: row_count=%d".formatted(clause, count.toLong()));
    }
    return count.toLong();
  }
}
