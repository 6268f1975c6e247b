package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createBigint;
import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import io.sluice.sql.logical.LogicalPlan.VirtualScan;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes the correlation of a subquery by evaluating it for all outer values at once, after
 * Neumann and Kemper's "Unnesting Arbitrary Queries".
 *
 * <p>The domain is the set of distinct values of the outer columns, or any superset. Each rewritten
 * operator carries a copy of those columns and treats them as an additional key. Where equalities
 * tie every outer column to the subquery's own values, those stand in for the domain, and the outer
 * input is not evaluated again.
 */
final class DomainPushdown {

  private final List<ColumnReference> outerColumns;
  private final ColumnAllocator allocator;
  private final Reevaluation reevaluation;
  private final Expression guard;

  /** Whether a filter or a join above the subquery may later restrict the outer input. */
  private final boolean isBelowCondition;

  private LogicalPlan outer;

  /** Whether the nodes above the current one could fail for values that no outer row has. */
  private boolean needsExactDomain;

  /** A subquery without correlation, and its column for each outer column. */
  record Result(LogicalPlan plan, Map<ColumnReference, ColumnReference> domain, boolean hasNulls) {
    /** Returns the conjuncts that select the rows for the current outer row. */
    List<Expression> matchOuterColumns() {
      String name = hasNulls ? FunctionNames.IS_NOT_DISTINCT_FROM : FunctionNames.EQUAL;
      List<Expression> conjuncts = new ArrayList<>();
      domain.forEach((column, copy) -> conjuncts.add(createPredicate(name, column, copy)));
      return conjuncts;
    }

    private List<ColumnReference> getDomainColumns() {
      return List.copyOf(domain.values());
    }

    private Expression translateExpression(Expression expression) {
      return Plans.substituteColumns(expression, domain);
    }

    private Result withPlan(LogicalPlan plan) {
      return new Result(plan, domain, hasNulls);
    }
  }

  /**
   * Unless {@code guard} is TRUE, the subquery is evaluated only for the outer rows that satisfy
   * it.
   */
  DomainPushdown(
      LogicalPlan outer,
      List<ColumnReference> outerColumns,
      Expression guard,
      boolean isBelowCondition,
      ColumnAllocator allocator,
      Reevaluation reevaluation) {
    this.outer = outer;
    this.outerColumns = outerColumns;
    this.guard = guard;
    this.isBelowCondition = isBelowCondition;
    this.needsExactDomain = !guard.equals(Expressions.TRUE);
    this.allocator = allocator;
    this.reevaluation = reevaluation;
  }

  /** Returns the outer input, which {@link #pushDomain} may have replaced with a spool. */
  LogicalPlan getOuterInput() {
    return outer;
  }

  /**
   * Adds the results of the correlated {@code aggregate}, which has no keys, to the outer input.
   */
  LogicalPlan joinGlobalAggregate(Aggregate aggregate) {
    needsExactDomain |= PartialCalls.hasPartialCall(aggregate);
    Result input = pushDomain(aggregate.input());
    return joinGlobalAggregate(outer, UnaryOperator.identity(), aggregate, input);
  }

  Result pushDomain(LogicalPlan plan) {
    if (!isCorrelated(plan)) {
      Result domain = createDomain();
      return domain.withPlan(new Join(JoinType.INNER, plan, domain.plan(), Expressions.TRUE));
    }
    needsExactDomain |= !(plan instanceof Filter) && PartialCalls.hasPartialCall(plan);
    return switch (plan) {
      case ValuesList values -> {
        Result domain = createDomain();
        Expand expand = new Expand(domain.plan(), values.rows(), values.outputs());
        yield domain.withPlan(PlanRewriter.mapExpressions(expand, domain::translateExpression));
      }
      case Filter filter -> pushThroughFilter(filter);
      case Aggregate aggregate -> pushThroughAggregate(aggregate);
      case Window window -> {
        Result input = pushDomain(window.input());
        List<ColumnReference> keys =
            Plans.concatenateLists(input.getDomainColumns(), window.partitionKeys());
        yield input.withPlan(
            new Window(
                input.plan(), keys, window.orderKeys(), window.tieBreakers(), window.calls()));
      }
      case Sort sort -> pushDomain(sort.input());
      case Limit limit -> pushThroughLimit(limit);
      case LogicalPlan.Unary unary -> rebuildOver(unary, pushDomain(unary.input()));
      case Union union -> pushThroughUnion(union);
      case Join join -> pushThroughJoin(join);
      case DependentJoin join -> {
        Result left = pushDomain(join.left());
        yield left.withPlan(
            new DependentJoin(
                join.kind(),
                left.plan(),
                PlanRewriter.mapAllExpressions(join.right(), left::translateExpression),
                left.translateExpression(join.condition()),
                join.mark()));
      }
      case LogicalPlan.Recursion recursion
          when CorrelatedRecursion.startsFromCatalog(recursion)
              && !isCorrelated(recursion.step()) ->
          CorrelatedRecursion.pushDomain(recursion, pushDomain(recursion.anchor()), allocator);
      case LogicalPlan.Recursion _ -> throw CorrelatedRecursion.createUnsupportedError();
      case Scan _, VirtualScan _, LogicalPlan.SpoolScan _, LogicalPlan.RecursionScan _ ->
          throw new IllegalStateException("unexpected correlated " + plan.getClass().getName());
    };
  }

  private static Result rebuildOver(LogicalPlan.Unary plan, Result input) {
    return input.withPlan(
        PlanRewriter.mapExpressions(
            Plans.replaceInput(plan, input.plan()), input::translateExpression));
  }

  private Result createDomain() {
    Predicate<LogicalPlan> isStableFilter =
        node -> node instanceof Filter && !Plans.isNondeterministic(node);
    // A condition further up reaches neither a copy nor a spool, whose joins could then be huge.
    // No condition passes a limit in any case.
    boolean awaitsCondition = isBelowCondition || hasCrossProduct(outer);
    Predicate<LogicalPlan> isFinal =
        awaitsCondition ? isStableFilter.or(Limit.class::isInstance) : this::removesRows;
    LogicalPlan source = findDomainSource(isFinal);
    if (Reevaluation.needsSpool(source)) {
      LogicalPlan spooled = awaitsCondition && source instanceof Limit ? source : outer;
      outer = PlanRewriter.replaceNode(outer, spooled, reevaluation.trySpool(spooled));
      source = findDomainSource(isFinal);
    }
    if (Reevaluation.needsSpool(source)) {
      // The outer input has no spool, so a superset is the only alternative to a large copy.
      source = findDomainSource(isStableFilter);
    }
    if (Plans.isNondeterministic(source)) {
      throw QueryException.createUnsupported(
          "a subquery of this form that is correlated with a volatile function or an unordered LIMIT");
    }
    PlanCopy copy = PlanCopy.createCopy(source, allocator);
    Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>();
    outerColumns.forEach(column -> domain.put(column, copy.getColumn(column)));
    return new Result(
        new Aggregate(copy.plan(), List.copyOf(domain.values()), List.of()), domain, true);
  }

  private LogicalPlan findDomainSource(Predicate<LogicalPlan> isFinal) {
    return Plans.findSource(
        Plans.addFilter(outer, Expressions.splitConjuncts(guard)), outerColumns, isFinal);
  }

  private static boolean hasCrossProduct(LogicalPlan plan) {
    return (plan instanceof Join join
            && join.type() == JoinType.INNER
            && join.condition().equals(Expressions.TRUE)
            && join.getInputs().stream().noneMatch(Plans::hasExactlyOneRow))
        || (!(plan instanceof Limit)
            && plan.getInputs().stream().anyMatch(DomainPushdown::hasCrossProduct));
  }

  /** Returns whether an input of {@code node} can have outer values that its result lacks. */
  private boolean removesRows(LogicalPlan node) {
    return switch (node) {
      case Filter _, Limit _ -> true;
      case LogicalPlan.TableFunction _ -> needsExactDomain;
      case Join join ->
          join.type() == JoinType.INNER
              && !(join.condition().equals(Expressions.TRUE)
                  && Plans.hasExactlyOneRow(join.right()));
      default -> false;
    };
  }

  private Result pushThroughFilter(Filter filter) {
    needsExactDomain |=
        Expressions.splitConjuncts(filter.predicate()).stream()
            .dropWhile(conjunct -> !Plans.readsAny(conjunct, outerColumns))
            .anyMatch(PartialCalls::failsOnOrdinaryValues);
    Result bound =
        needsExactDomain || isCorrelated(filter.input()) ? null : bindByEqualities(filter);
    return bound != null ? bound : rebuildOver(filter, pushDomain(filter.input()));
  }

  /** Takes the domain from the filter's input, if its equalities determine every outer column. */
  private @Nullable Result bindByEqualities(Filter filter) {
    Set<ColumnReference> outerSet = Set.copyOf(outerColumns);
    Set<ColumnReference> innerSet = Plans.getOutputSet(filter.input());
    Map<ColumnReference, Expression> bindings = new HashMap<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : PredicatePushdown.simplifyConjuncts(filter.predicate())) {
      if (Equality.matchSides(conjunct, outerSet, innerSet)
              instanceof Equality(ColumnReference column, Expression inner, boolean nullsMatch)
          && !nullsMatch
          && column.type().equals(inner.type())
          && Predicates.cannotFail(inner)
          && !bindings.containsKey(column)) {
        bindings.put(column, inner);
      } else {
        conjuncts.add(conjunct);
      }
    }
    if (bindings.size() < outerColumns.size()) {
      return null;
    }
    Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>();
    List<Assignment<Expression>> assignments = new ArrayList<>();
    for (ColumnReference column : outerColumns) {
      ColumnReference copy = allocator.allocateColumn(column.type());
      domain.put(column, copy);
      assignments.add(new Assignment<>(copy, Objects.requireNonNull(bindings.get(column))));
      conjuncts.addFirst(createPredicate(FunctionNames.IS_NOT_NULL, copy));
    }
    conjuncts.replaceAll(conjunct -> Plans.substituteColumns(conjunct, domain));
    return new Result(
        Plans.addFilter(new Project(filter.input(), assignments), conjuncts), domain, false);
  }

  private Result pushThroughAggregate(Aggregate aggregate) {
    if (aggregate.keys().isEmpty()) {
      Result domain = createDomain();
      return domain.withPlan(
          joinGlobalAggregate(
              domain.plan(),
              domain::translateExpression,
              aggregate,
              pushDomain(aggregate.input())));
    }
    Result input = pushDomain(aggregate.input());
    List<ColumnReference> keys = Plans.concatenateLists(input.getDomainColumns(), aggregate.keys());
    return input.withPlan(new Aggregate(input.plan(), keys, aggregate.calls()));
  }

  /** An outer value without rows has no group, so an outer join restores its empty aggregates. */
  private LogicalPlan joinGlobalAggregate(
      LogicalPlan left, UnaryOperator<Expression> translator, Aggregate aggregate, Result input) {
    List<Assignment<AggregateCall>> calls = new ArrayList<>();
    List<Assignment<Expression>> counts = new ArrayList<>();
    for (Assignment<AggregateCall> call : aggregate.calls()) {
      if (isCount(call.value())) {
        ColumnReference count = allocator.allocateColumn(DataType.BIGINT);
        calls.add(new Assignment<>(count, call.value()));
        counts.add(
            new Assignment<>(
                call.column(),
                createCall(FunctionNames.COALESCE, DataType.BIGINT, count, createBigint(0))));
      } else {
        calls.add(call);
      }
    }
    Aggregate grouped = new Aggregate(input.plan(), input.getDomainColumns(), calls);
    Expression condition = translator.apply(combineConjuncts(input.matchOuterColumns()));
    return Plans.addProject(new Join(JoinType.LEFT, left, grouped, condition), counts);
  }

  private static boolean isCount(AggregateCall call) {
    return Set.of("count", "approx_count_distinct", "regr_count").contains(call.name());
  }

  private Result pushThroughLimit(Limit limit) {
    Result input = pushDomain(limit.input());
    List<SortKey> order =
        limit.input() instanceof Sort sort
            ? Plans.appendAscending(sort.keys(), sort.tieBreakers())
            : List.of();
    ColumnReference rowNumber = allocator.allocateColumn(DataType.BIGINT);
    Window window =
        Window.createRanking(
            input.plan(), input.getDomainColumns(), order, "row_number", rowNumber);
    if (limit.offset() == null
        && limit.limit() instanceof Expression.Constant(Value.Int64(long rowCount), _)
        && rowCount >= 0) {
      // Later rewrites recognize these forms, and avoid sorting all rows.
      String comparison = rowCount == 1 ? FunctionNames.EQUAL : FunctionNames.LESS_OR_EQUAL;
      return input.withPlan(
          new Filter(window, createPredicate(comparison, rowNumber, createBigint(rowCount))));
    }
    Expression offset = checkRowCount("offset", limit.offset());
    Expression position = createCall("-", DataType.BIGINT, rowNumber, offset);
    return input.withPlan(
        Plans.addFilter(
            window,
            List.of(
                createPredicate(FunctionNames.GREATER, position, createBigint(0)),
                createPredicate(
                    FunctionNames.LESS_OR_EQUAL,
                    position,
                    checkRowCount("limit", limit.limit())))));
  }

  static Expression checkRowCount(String clause, @Nullable Expression count) {
    return createCall(
        "check." + clause,
        DataType.BIGINT,
        Objects.requireNonNullElse(count, Expressions.createNull(DataType.BIGINT)));
  }

  private Result pushThroughUnion(Union union) {
    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (int index = 0; index < union.inputs().size(); index++) {
      Result input = pushDomain(union.inputs().get(index));
      inputs.add(input.plan());
      inputColumns.add(
          Plans.concatenateLists(union.inputColumns().get(index), input.getDomainColumns()));
    }
    Map<ColumnReference, ColumnReference> domain = allocateDomainColumns();
    List<ColumnReference> outputs = Plans.concatenateLists(union.outputs(), domain.values());
    return new Result(new Union(inputs, inputColumns, outputs), domain, true);
  }

  private Result pushThroughJoin(Join join) {
    boolean swapsInputs =
        join.type() == JoinType.RIGHT
            || (join.type() == JoinType.INNER
                && !isCorrelated(join.left())
                && isCorrelated(join.right()));
    JoinType type = join.type() == JoinType.RIGHT ? JoinType.LEFT : join.type();
    LogicalPlan second = swapsInputs ? join.left() : join.right();
    Result left = pushDomain(swapsInputs ? join.right() : join.left());
    Expression condition = left.translateExpression(join.condition());
    if (type != JoinType.FULL && !isCorrelated(second)) {
      return left.withPlan(new Join(type, left.plan(), second, condition, join.mark()));
    }
    Result right = pushDomain(second);
    List<Expression> conjuncts = right.matchOuterColumns();
    conjuncts.replaceAll(left::translateExpression);
    conjuncts.add(condition);
    Join joined =
        new Join(type, left.plan(), right.plan(), combineConjuncts(conjuncts), join.mark());
    return type == JoinType.FULL ? mergeDomains(joined, left, right) : left.withPlan(joined);
  }

  /** Takes the domain of a full join from whichever input has the row. */
  private Result mergeDomains(Join join, Result left, Result right) {
    Map<ColumnReference, ColumnReference> domain = allocateDomainColumns();
    List<Assignment<Expression>> assignments = new ArrayList<>();
    domain.forEach((column, copy) ->
        assignments.add(
            new Assignment<>(
                copy,
                createCall(
                    FunctionNames.COALESCE,
                    column.type(),
                    left.translateExpression(column),
                    right.translateExpression(column)))));
    return new Result(new Project(join, assignments), domain, true);
  }

  private Map<ColumnReference, ColumnReference> allocateDomainColumns() {
    Map<ColumnReference, ColumnReference> domain = new LinkedHashMap<>();
    outerColumns.forEach(column -> domain.put(column, allocator.allocateColumn(column.type())));
    return domain;
  }

  private boolean isCorrelated(LogicalPlan plan) {
    return !Collections.disjoint(Plans.collectReadColumns(plan), outerColumns);
  }
}
