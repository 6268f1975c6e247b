package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups facts that a join condition cannot tell apart, if it compares several of their columns
 * with periods, as in "the tickets that were open on each day". The periods' bounds cut the axis of
 * each comparison into <i>cells</i>. Facts with the same cells and NULLs match the same periods.
 *
 * @param comparisons by each fact column of the condition, its only comparison
 */
record IntervalCells(Map<ColumnReference, Inequality> comparisons) {
  /** With more axes, few facts would share all their cells. */
  private static final int COLUMN_COUNT = 2;

  /**
   * Returns null if {@code condition} uses a fact column other than in one comparison and in tests
   * for NULL.
   */
  static @Nullable IntervalCells matchCondition(
      Expression condition, Set<ColumnReference> factColumns, Set<ColumnReference> periodColumns) {
    IntervalCells cells = new IntervalCells(new LinkedHashMap<>());
    return cells.tryAddComparisons(condition, factColumns, periodColumns)
            && cells.comparisons.size() == COLUMN_COUNT
            && Expressions.collectColumns(condition).stream()
                .filter(factColumns::contains)
                .allMatch(cells.comparisons::containsKey)
        ? cells
        : null;
  }

  /**
   * Joins {@code facts} with their cells, and adds the columns that identify those to {@code keys}.
   */
  LogicalPlan addCells(
      LogicalPlan facts,
      LogicalPlan periods,
      List<ColumnReference> keys,
      ColumnAllocator allocator) {
    LogicalPlan plan = facts;
    for (Map.Entry<ColumnReference, Inequality> entry : comparisons.entrySet()) {
      Inequality comparison = entry.getValue();
      ColumnReference value = allocator.allocateColumn(comparison.value().type());
      keys.add(allocator.allocateColumn(DataType.BIGINT));
      plan =
          joinCells(
              Plans.addColumn(plan, value, Predicates.suppressErrors(comparison.value())),
              periods,
              comparison.withOperands(value, comparison.bound()),
              keys.getLast(),
              allocator);
      for (ColumnReference tested :
          comparison.value() instanceof ColumnReference
              ? List.of(value)
              : List.of(value, entry.getKey())) {
        keys.add(allocator.allocateColumn(DataType.BOOLEAN));
        plan =
            Plans.addColumn(plan, keys.getLast(), createPredicate(FunctionNames.IS_NULL, tested));
      }
    }
    return plan;
  }

  /** Values before the first bound get no cell. */
  private static LogicalPlan joinCells(
      LogicalPlan facts,
      LogicalPlan periods,
      Inequality comparison,
      ColumnReference cellNumber,
      ColumnAllocator allocator) {
    PlanCopy copy = PlanCopy.createCopy(periods, allocator);
    ColumnReference start = allocator.allocateColumn(comparison.bound().type());
    ColumnReference end = allocator.allocateColumn(start.type());
    LogicalPlan bounds =
        new LogicalPlan.Filter(
            Plans.addColumn(
                copy.plan(),
                start,
                Predicates.suppressErrors(copy.translateExpression(comparison.bound()))),
            createPredicate(FunctionNames.IS_NOT_NULL, start));
    LogicalPlan cells =
        new LogicalPlan.Window(
            new LogicalPlan.Aggregate(bounds, List.of(start), List.of()),
            List.of(),
            List.of(SortKey.createAscending(start)),
            List.of(),
            List.of(
                PeriodCells.assignCall(cellNumber, "row_number"),
                PeriodCells.assignCall(end, "lead", start)));
    boolean includesStart = comparison.isUpperBound() == comparison.isStrict();
    return new LogicalPlan.Join(
        JoinType.LEFT,
        facts,
        cells,
        createPredicate(
            FunctionNames.AND,
            new Inequality(comparison.value(), start, false, !includesStart).createTest(),
            createPredicate(
                FunctionNames.OR,
                new Inequality(comparison.value(), end, true, includesStart).createTest(),
                createPredicate(FunctionNames.IS_NULL, end))));
  }

  private boolean tryAddComparisons(
      Expression expression, Set<ColumnReference> factColumns, Set<ColumnReference> periodColumns) {
    if (!Plans.readsAny(expression, factColumns)) {
      return true;
    }
    if (!(expression instanceof Expression.Call call)) {
      return false;
    }
    return switch (call.name()) {
      case FunctionNames.AND, FunctionNames.OR ->
          call.arguments().stream()
              .allMatch(operand -> tryAddComparisons(operand, factColumns, periodColumns));
      case FunctionNames.IS_NULL, FunctionNames.IS_NOT_NULL ->
          call.getArgument(0) instanceof ColumnReference;
      default ->
          !PartialCalls.failsOnOrdinaryValues(call)
              && Inequality.matchSides(call, factColumns, periodColumns)
                  instanceof Inequality comparison
              && tryAddComparison(comparison);
    };
  }

  private boolean tryAddComparison(Inequality comparison) {
    List<ColumnReference> columns = List.copyOf(Expressions.collectColumns(comparison.value()));
    return columns.size() == 1
        && Stream.of(comparison.value().type(), columns.getFirst().type())
            .allMatch(type -> type.isInteger() || type.isDateOrTimestamp())
        && comparisons.putIfAbsent(columns.getFirst(), comparison) == null;
  }
}
