package io.sluice.sql.optimizer;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns {@code min(CASE WHEN condition THEN column END)} and the like into {@code min(column)
 * FILTER (WHERE condition)}. The column is then not copied, and keeps its codes.
 */
final class ConditionalAggregation {
  private static final Set<String> NULL_IGNORING_FUNCTIONS =
      Set.of("count", "sum", "avg", "min", "max");

  private final ColumnAllocator allocator;
  private final Map<ColumnReference, Expression> definitions;
  private final Map<Expression, Assignment<Expression>> filters = new LinkedHashMap<>();

  private ConditionalAggregation(Aggregate aggregate, ColumnAllocator allocator) {
    this.allocator = allocator;
    this.definitions = collectInputDefinitions(aggregate);
  }

  /** Returns the columns that the projections directly below {@code aggregate} define. */
  static Map<ColumnReference, Expression> collectInputDefinitions(Aggregate aggregate) {
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    for (LogicalPlan input = aggregate.input();
        input instanceof LogicalPlan.Project project;
        input = project.input()) {
      definitions.putAll(Plans.getDefinitions(project));
    }
    return definitions;
  }

  /** Rewrites {@code plan}, which has no correlation. */
  static LogicalPlan convertToFilters(LogicalPlan plan, ColumnAllocator allocator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> convertToFilters(input, allocator));
    if (!(rewritten instanceof Aggregate aggregate)) {
      return rewritten;
    }
    ConditionalAggregation rewrite = new ConditionalAggregation(aggregate, allocator);
    List<Assignment<AggregateCall>> calls =
        aggregate.calls().stream()
            .map(call -> new Assignment<>(call.column(), rewrite.convertCall(call.value())))
            .toList();
    return new Aggregate(
        Plans.addProject(aggregate.input(), List.copyOf(rewrite.filters.values())),
        aggregate.keys(),
        calls);
  }

  private AggregateCall convertCall(AggregateCall call) {
    if (!(NULL_IGNORING_FUNCTIONS.contains(call.name())
        && call.filter() == null
        && call.orderKeys().isEmpty()
        && call.arguments().size() == 1
        && definitions.get(call.arguments().getFirst()) instanceof Call branches
        && branches.name().equals(FunctionNames.CASE)
        && branches.arguments().size() == 3
        && branches.getArgument(1) instanceof ColumnReference column
        && column.type().equals(branches.type())
        && branches.getArgument(2) instanceof Expression.Constant(Value.Null _, _)
        && !Expressions.isVolatile(branches))) {
      return call;
    }
    ColumnReference filter =
        filters
            .computeIfAbsent(
                branches.getArgument(0),
                condition ->
                    new Assignment<>(allocator.allocateColumn(DataType.BOOLEAN), condition))
            .column();
    return new AggregateCall(
        call.name(), List.of(column), call.distinct(), filter, List.of(), call.type());
  }
}
