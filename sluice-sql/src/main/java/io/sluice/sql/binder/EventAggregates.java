package io.sluice.sql.binder;

import io.sluice.function.aggregate.PercentileSketch;
import io.sluice.plan.Expression;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.CallModifiers;
import io.sluice.sql.ast.ExpressionNode.Case;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.WhenClause;
import io.sluice.sql.ast.SortItem;
import java.util.List;

/** Expresses {@code approx_percentile} and {@code window_funnel} by the aggregates that run. */
final class EventAggregates {
  static final String APPROX_PERCENTILE = "approx_percentile";

  private static final int MAX_STEP_COUNT = 32;

  private EventAggregates() {}

  /** Reads the fractions from a sketch, which all percentiles of one expression share. */
  static Expression bindPercentile(ExpressionBinder binder, FunctionCall call) {
    if (call.arguments().size() != 2 || call.modifiers().withinGroup()) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "approx_percentile takes a number, and a fraction or an array of fractions");
    }
    try {
      Expression sketch =
          binder.bindExpression(
              new FunctionCall(
                  PercentileSketch.AGGREGATE_NAME,
                  call.arguments().subList(0, 1),
                  call.modifiers(),
                  call.position()));
      return binder
          .getContext()
          .getTypes()
          .resolveCall(
              PercentileSketch.READER_NAME,
              sketch,
              binder.bindExpression(call.arguments().getLast()));
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.UNDEFINED_FUNCTION) {
        throw e;
      }
      throw new QueryException(e.getSqlState(), "in approx_percentile: " + e.getMessage(), e);
    }
  }

  /**
   * Returns {@code window_funnel(window) WITHIN GROUP (ORDER BY time, steps)}, where {@code steps}
   * has a bit for each true condition, and is NULL if there is none.
   */
  static FunctionCall lowerFunnel(FunctionCall call) {
    List<ExpressionNode> arguments = call.arguments();
    CallModifiers modifiers = call.modifiers();
    if (arguments.size() < 3 || arguments.size() > 2 + MAX_STEP_COUNT) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "window_funnel takes a window, a time and 1 to %d conditions".formatted(MAX_STEP_COUNT));
    }
    if (modifiers.distinct() || !modifiers.orderBy().isEmpty() || modifiers.window() != null) {
      throw QueryException.createUnsupported("window_funnel with DISTINCT, ORDER BY or OVER");
    }
    int position = call.position();
    ExpressionNode zero = createNumber(0, position);
    ExpressionNode steps = zero;
    for (int step = 0; step < arguments.size() - 2; step++) {
      ExpressionNode bit =
          new Case(
              null,
              List.of(new WhenClause(arguments.get(2 + step), createNumber(1L << step, position))),
              zero,
              position);
      steps = step == 0 ? bit : new OperatorCall("+", List.of(steps, bit), position);
    }
    List<SortItem> order =
        List.of(
            new SortItem(arguments.get(1), false, false),
            new SortItem(new FunctionCall("nullif", List.of(steps, zero), position), false, false));
    return new FunctionCall(
        call.name(),
        arguments.subList(0, 1),
        new CallModifiers(false, order, true, modifiers.filter(), false, null),
        position);
  }

  private static Literal createNumber(long value, int position) {
    return new Literal(Long.toString(value), true, Literal.SYNTHETIC, position);
  }
}
