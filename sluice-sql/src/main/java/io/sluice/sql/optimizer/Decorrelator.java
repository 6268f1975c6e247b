package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createBigint;
import static io.sluice.plan.Expressions.createNull;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.splitConjuncts;
import static io.sluice.sql.optimizer.OuterValues.getOuterColumns;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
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
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces every {@link DependentJoin} with ordinary joins.
 *
 * <p>Correlated filters near the top of a subquery become the join condition. Any other correlation
 * goes to {@link DomainPushdown}, which handles every plan at the cost of a second evaluation of
 * the outer input.
 */
final class Decorrelator {
  /**
   * A subquery with more subqueries of its own is decorrelated before them. Their outer inputs then
   * read no enclosing query, and can be spooled.
   */
  private static final int MAX_INNER_FIRST_SUBQUERY_COUNT = 2;

  private static final Set<String> CHEAP_FUNCTIONS =
      Set.of("+", "-", "*", "/", "%", "round", FunctionNames.CAST, FunctionNames.COALESCE);

  private final ColumnAllocator allocator;
  private final Reevaluation reevaluation;

  /** ANY results that a filter only tests for TRUE, so that NULL need not differ from FALSE. */
  private final Set<Expression> testedForTrue = new HashSet<>();

  /** ANY results that a filter only tests for FALSE, so that NULL need not differ from TRUE. */
  private final Set<Expression> testedForFalse = new HashSet<>();

  /** The filters and joins around the current node. */
  private int conditionDepth;

  Decorrelator(ColumnAllocator allocator, Reevaluation reevaluation) {
    this.reevaluation = reevaluation;
    this.allocator = allocator;
  }

  LogicalPlan decorrelatePlan(LogicalPlan plan) {
    int increment =
        plan instanceof Filter
                || plan instanceof Join
                || (plan instanceof DependentJoin join
                    && join.kind() == LogicalPlan.SubqueryKind.INNER_LATERAL)
            ? 1
            : 0;
    conditionDepth += increment;
    LogicalPlan decorrelated = decorrelateNode(plan);
    conditionDepth -= increment;
    return decorrelated;
  }

  private LogicalPlan decorrelateNode(LogicalPlan plan) {
    return switch (plan) {
      // The filter that ends a MATERIALIZED query must stay.
      case Filter filter when filter.predicate().equals(Expressions.TRUE) ->
          PlanRewriter.mapInputs(filter, this::decorrelatePlan);
      case Filter(DependentJoin join, Expression predicate) -> decorrelateFiltered(join, predicate);
      case Filter(Project project, Expression predicate) when projectsSubquery(project) ->
          decorrelateProjected(project, predicate);
      case DependentJoin join -> decorrelateJoin(join);
      default -> PlanRewriter.mapInputs(plan, this::decorrelatePlan);
    };
  }

  /**
   * Filters the outer input first, because later push-down cannot reach into its domain or spool.
   */
  private LogicalPlan decorrelateFiltered(DependentJoin join, Expression predicate) {
    List<Expression> conjuncts = PredicatePushdown.simplifyConjuncts(predicate);
    recordMarkTests(join, conjuncts);
    Set<ColumnReference> outerColumns = Plans.getOutputSet(join.left());
    Set<ColumnReference> results = Set.copyOf(join.getResults());
    // A conjunct that reads an enclosing query is cheaper above the join, unless it is a guard.
    boolean needsGuards = hasPartialOuterCall(join) && !Plans.isNondeterministic(join.left());
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    PartialCalls.divideConjuncts(
        conjuncts,
        conjunct ->
            (needsGuards
                    ? !Plans.readsAny(conjunct, results)
                    : Plans.readsOnly(conjunct, outerColumns))
                && !Expressions.isVolatile(conjunct),
        pushed,
        kept);
    return Plans.addFilter(
        decorrelateJoin(join.withInputs(Plans.addFilter(join.left(), pushed), join.right())), kept);
  }

  private static boolean projectsSubquery(Project project) {
    return project.input() instanceof DependentJoin
        || (project.input() instanceof Project lower && projectsSubquery(lower));
  }

  /** Lets a filter reach the subqueries below a projection, such as that of a later one's flag. */
  private LogicalPlan decorrelateProjected(Project project, Expression predicate) {
    Set<ColumnReference> results = Plans.getDefinitions(project).keySet();
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    PartialCalls.divideConjuncts(
        PredicatePushdown.simplifyConjuncts(predicate),
        conjunct -> !Plans.readsAny(conjunct, results) && !Expressions.isVolatile(conjunct),
        pushed,
        kept);
    return Plans.addFilter(
        Plans.replaceInput(project, decorrelatePlan(Plans.addFilter(project.input(), pushed))),
        kept);
  }

  /** Returns whether the subquery or its comparison makes a partial call on an outer value. */
  private static boolean hasPartialOuterCall(DependentJoin join) {
    Set<ColumnReference> operands = new HashSet<>();
    PartialCalls.collectOperands(join.condition(), operands);
    Plans.listExpressions(join.right())
        .forEach(each -> PartialCalls.collectOperands(each, operands));
    return !Collections.disjoint(operands, join.left().getOutputs());
  }

  private LogicalPlan decorrelateJoin(DependentJoin original) {
    DependentJoin correlated = OuterValues.correlateByBits(original, allocator);
    LogicalPlan left = decorrelatePlan(correlated.left());
    DependentJoin join =
        OuterValues.replaceFixedColumns(correlated.withInputs(left, correlated.right()));
    return Plans.countNodes(join.right(), DependentJoin.class) > MAX_INNER_FIRST_SUBQUERY_COUNT
            && !getOuterColumns(left, join.right()).isEmpty()
        ? decorrelatePlan(replaceJoin(join.withInputs(left, join.right())))
        : replaceJoin(join.withInputs(left, decorrelateRight(join)));
  }

  /** The condition of a LEFT JOIN LATERAL restricts its right input, but never its left one. */
  private LogicalPlan decorrelateRight(DependentJoin join) {
    int increment = join.kind() == LogicalPlan.SubqueryKind.LEFT_LATERAL ? 1 : 0;
    conditionDepth += increment;
    LogicalPlan right = decorrelatePlan(join.right());
    conditionDepth -= increment;
    return right;
  }

  /** Returns whether {@code plan} only computes the values of exactly one row. */
  private static boolean isComputedRow(LogicalPlan plan) {
    return plan instanceof Project project
        ? isComputedRow(project.input())
        : plan instanceof ValuesList values && values.rows().size() == 1;
  }

  private LogicalPlan replaceJoin(DependentJoin join) {
    LogicalPlan left = join.left();
    LogicalPlan right = join.right();
    return switch (join.kind()) {
      case SCALAR ->
          Plans.hasExactlyOneRow(right) && findGuard(join).equals(Expressions.TRUE)
              ? joinSingleRow(left, right)
              : joinGuarded(JoinType.SINGLE, join, right);
      case EXISTS -> joinGuarded(JoinType.MARK, join, removeUnobservable(right));
      case ANY -> joinAny(left, right, join.condition(), Objects.requireNonNull(join.mark()));
      case INNER_LATERAL ->
          Plans.addFilter(joinLateral(left, right), splitConjuncts(join.condition()));
      case LEFT_LATERAL ->
          join.condition().equals(Expressions.TRUE) && isComputedRow(right)
              ? joinLateral(left, right)
              : joinSubquery(JoinType.LEFT, left, right, join.condition(), null);
    };
  }

  /**
   * Records the marks at the top of {@code plan} that are among the {@code conjuncts} of its
   * filter. A row that passes the filter has the mark's exact value, so other uses of the mark are
   * unaffected.
   */
  private void recordMarkTests(LogicalPlan plan, List<Expression> conjuncts) {
    for (LogicalPlan input = plan; input instanceof DependentJoin join; input = join.left()) {
      ColumnReference mark = join.mark();
      if (mark != null && conjuncts.contains(mark)) {
        testedForTrue.add(mark);
      } else if (mark != null && conjuncts.contains(createPredicate(FunctionNames.NOT, mark))) {
        testedForFalse.add(mark);
      }
    }
  }

  /** Removes the nodes at the top of an EXISTS subquery that cannot change whether it has a row. */
  private static LogicalPlan removeUnobservable(LogicalPlan subquery) {
    return switch (subquery) {
      case Project project -> removeUnobservable(project.input());
      case Sort sort -> removeUnobservable(sort.input());
      case Limit(LogicalPlan input, var offset, Constant(Value.Int64(long count), _))
          when offset == null && count > 0 ->
          removeUnobservable(input);
      default -> subquery;
    };
  }

  /** Returns the condition of a SCALAR or EXISTS join, or TRUE if no outer row can make it fail. */
  private static Expression findGuard(DependentJoin join) {
    boolean mayReturnExcessRows =
        join.kind() == LogicalPlan.SubqueryKind.SCALAR && !Plans.hasExactlyOneRow(join.right());
    return mayReturnExcessRows || needsGuardedDomain(join) ? join.condition() : Expressions.TRUE;
  }

  /**
   * Returns whether the outer rows that skip the subquery could make it fail, or compare all pairs.
   */
  private static boolean needsGuardedDomain(DependentJoin join) {
    if (join.condition().equals(Expressions.TRUE) || Plans.isNondeterministic(join.left())) {
      return false;
    }
    if (Plans.hasExactlyOneRow(join.right())
        && Plans.countNodes(join.right(), Aggregate.class) > 0
        && OuterValues.isCorrelatedWithoutKey(join)) {
      return true;
    }
    Set<ColumnReference> outerColumns = Plans.getOutputSet(join.left());
    return Plans.listExpressions(join.right()).stream()
        .flatMap(expression -> splitConjuncts(expression).stream())
        .anyMatch(
            conjunct -> Plans.readsAny(conjunct, outerColumns) && !Predicates.cannotFail(conjunct));
  }

  /** Joins {@code right} with only those outer rows that reach its branch of CASE. */
  private LogicalPlan joinGuarded(JoinType type, DependentJoin join, LogicalPlan right) {
    LogicalPlan left = join.left();
    if (!needsGuardedDomain(join)) {
      return joinSubquery(type, left, right, findGuard(join), join.mark());
    }
    DomainPushdown pushdown = createPushdown(left, join.right(), join.condition());
    DomainPushdown.Result result = pushdown.pushDomain(right);
    List<Expression> conjuncts = result.matchOuterColumns();
    conjuncts.add(join.condition());
    return new Join(
        type, pushdown.getOuterInput(), result.plan(), combineConjuncts(conjuncts), join.mark());
  }

  /**
   * Computes a ratio of aggregates above the join, so that it cannot fail if {@code left} has no
   * rows. Below a condition other than HAVING it stays in {@code right}, where it may become a key
   * or a bound for a table.
   */
  private LogicalPlan joinSingleRow(LogicalPlan left, LogicalPlan right) {
    boolean hasGroups = returnsGroups(left);
    return (conditionDepth == 0 || hasGroups) && endsWithPartialArithmetic(right, hasGroups)
        ? Plans.replaceInput((Project) right, joinSingleRow(left, right.getInputs().getFirst()))
        : joinLateral(left, right);
  }

  /** Returns whether {@code plan} only filters groups, or adds columns to them. */
  private static boolean returnsGroups(LogicalPlan plan) {
    return switch (plan) {
      case Aggregate _ -> true;
      case Project _, Filter _ -> returnsGroups(plan.getInputs().getFirst());
      case Join join -> Plans.hasExactlyOneRow(join.right()) && returnsGroups(join.left());
      default -> false;
    };
  }

  /** Returns whether the top projections of {@code plan} are cheap arithmetic, and can fail. */
  private static boolean endsWithPartialArithmetic(LogicalPlan plan, boolean allowsNumeric) {
    return plan instanceof Project project
        && project.assignments().stream()
            .allMatch(assignment -> isCheapArithmetic(assignment.value(), allowsNumeric))
        && (PartialCalls.hasPartialCall(project)
            || endsWithPartialArithmetic(project.input(), allowsNumeric));
  }

  /** A value of plain {@code numeric} is cheap enough for each group, but not for each row. */
  private static boolean isCheapArithmetic(Expression value, boolean allowsNumeric) {
    return value.type().isNumeric()
        && (allowsNumeric || value.type().kind() != TypeKind.NUMERIC)
        && (!(value instanceof Expression.Call call)
            || (CHEAP_FUNCTIONS.contains(call.name())
                && call.arguments().stream()
                    .allMatch(argument -> isCheapArithmetic(argument, allowsNumeric))));
  }

  /** Joins each row of {@code left} with the rows of {@code right}, lifting operators above. */
  private LogicalPlan joinLateral(LogicalPlan left, LogicalPlan right) {
    List<ColumnReference> outerColumns = getOuterColumns(left, right);
    return switch (right) {
      case ValuesList values when values.rows().size() == 1 && values.outputs().isEmpty() -> left;
      case LogicalPlan _ when outerColumns.isEmpty() ->
          new Join(JoinType.INNER, left, right, Expressions.TRUE);
      case ValuesList values -> new Expand(left, values.rows(), values.outputs());
      case Project _, Filter _, TableFunction _, Expand _ -> {
        LogicalPlan.Unary unary = (LogicalPlan.Unary) right;
        yield Plans.replaceInput(unary, joinLateral(left, unary.input()));
      }
      case Sort sort -> joinLateral(left, sort.input());
      case Aggregate aggregate when aggregate.keys().isEmpty() ->
          createPushdown(left, right, Expressions.TRUE).joinGlobalAggregate(aggregate);
      default -> joinSubquery(JoinType.INNER, left, right, Expressions.TRUE, null);
    };
  }

  private LogicalPlan joinSubquery(
      JoinType type,
      LogicalPlan left,
      LogicalPlan right,
      Expression condition,
      @Nullable ColumnReference mark) {
    // PostgreSQL also computes such a key for all rows. A domain would build all pairs before it.
    boolean hasKeyInSelectList =
        !condition.equals(Expressions.TRUE)
            && (type == JoinType.LEFT
                ? hasJoinKey(left, right, condition) || !hasSmallDomainJoin(left, right)
                : mark != null && testedForTrue.contains(mark));
    return joinInputs(type, separateInputs(left, right, hasKeyInSelectList), condition, mark);
  }

  private static boolean hasJoinKey(LogicalPlan left, LogicalPlan right, Expression condition) {
    return !Equality.listEqualities(new Join(JoinType.INNER, left, right, condition)).isEmpty();
  }

  /**
   * Returns whether the outer values come from one table, and each row of {@code right} belongs to
   * at most one of them.
   */
  private static boolean hasSmallDomainJoin(LogicalPlan left, LogicalPlan right) {
    List<ColumnReference> readColumns = getOuterColumns(left, right);
    if (!Plans.isFilteredScan(
        Plans.findSource(
            left, readColumns, node -> node instanceof Filter || node instanceof Limit))) {
      return false;
    }
    Set<ColumnReference> outerColumns = Plans.getOutputSet(left);
    Set<ColumnReference> innerColumns = Plans.collectDefinedColumns(right);
    List<Expression> conjuncts = new ArrayList<>();
    liftCorrelatedFilters(right, outerColumns, true, conjuncts);
    Set<Expression> keys = new HashSet<>();
    for (Expression conjunct : conjuncts) {
      if (Equality.matchSides(conjunct, outerColumns, innerColumns) instanceof Equality equality) {
        keys.add(equality.left());
      }
    }
    return keys.containsAll(readColumns);
  }

  /** The inputs of a join without correlation, and the conjuncts that replace it. */
  private record JoinInputs(LogicalPlan left, LogicalPlan right, List<Expression> conjuncts) {}

  private JoinInputs separateInputs(
      LogicalPlan left, LogicalPlan right, boolean passesPartialCalls) {
    List<Expression> conjuncts = new ArrayList<>();
    LogicalPlan independent =
        liftCorrelatedFilters(right, Plans.getOutputSet(left), passesPartialCalls, conjuncts);
    if (getOuterColumns(left, independent).isEmpty()) {
      return new JoinInputs(left, independent, conjuncts);
    }
    DomainPushdown pushdown = createPushdown(left, right, Expressions.TRUE);
    DomainPushdown.Result result = pushdown.pushDomain(right);
    return new JoinInputs(pushdown.getOuterInput(), result.plan(), result.matchOuterColumns());
  }

  private DomainPushdown createPushdown(LogicalPlan left, LogicalPlan right, Expression guard) {
    return new DomainPushdown(
        left, getOuterColumns(left, right), guard, conditionDepth > 0, allocator, reevaluation);
  }

  private static LogicalPlan joinInputs(
      JoinType type, JoinInputs inputs, Expression condition, @Nullable ColumnReference mark) {
    Join join =
        new Join(
            type,
            inputs.left(),
            inputs.right(),
            combineConjuncts(Plans.concatenateLists(inputs.conjuncts(), splitConjuncts(condition))),
            mark);
    return type == JoinType.SINGLE && hasAtMostOneMatch(join)
        ? new Join(JoinType.LEFT, join.left(), join.right(), join.condition())
        : join;
  }

  private static boolean hasAtMostOneMatch(Join join) {
    List<ColumnReference> keys = new ArrayList<>();
    for (Equality equality : Equality.listEqualities(join)) {
      if (equality.right() instanceof ColumnReference key) {
        keys.add(key);
      }
    }
    return Plans.isUniqueOn(join.right(), keys);
  }

  /** Removes from {@code plan} the correlated conjuncts that can move to its top. */
  private static LogicalPlan liftCorrelatedFilters(
      LogicalPlan plan,
      Set<ColumnReference> outerColumns,
      boolean passesPartialCalls,
      List<Expression> lifted) {
    UnaryOperator<LogicalPlan> lifter =
        input -> liftCorrelatedFilters(input, outerColumns, passesPartialCalls, lifted);
    return switch (plan) {
      case Filter(LogicalPlan input, Expression predicate) ->
          Plans.addFilter(lifter.apply(input), liftConjuncts(predicate, outerColumns, lifted));
      case Project project when !passesPartialCalls && PartialCalls.hasPartialCall(project) ->
          project;
      case Project _, Sort _ -> PlanRewriter.mapInputs(plan, lifter);
      case Join join when join.type() == JoinType.INNER ->
          new Join(
              JoinType.INNER,
              lifter.apply(join.left()),
              lifter.apply(join.right()),
              combineConjuncts(liftConjuncts(join.condition(), outerColumns, lifted)));
      default -> plan;
    };
  }

  private static List<Expression> liftConjuncts(
      Expression predicate, Set<ColumnReference> outerColumns, List<Expression> lifted) {
    List<Expression> local = new ArrayList<>();
    PartialCalls.divideConjuncts(
        PredicatePushdown.simplifyConjuncts(predicate),
        conjunct -> !Plans.readsAny(conjunct, outerColumns),
        local,
        lifted);
    return local;
  }

  /** ANY is TRUE if the condition is TRUE for some row, else NULL if it is NULL for some row. */
  private LogicalPlan joinAny(
      LogicalPlan left, LogicalPlan right, Expression condition, ColumnReference mark) {
    if (testedForTrue.contains(mark)) {
      return joinTwoValued(left, right, condition, mark);
    }
    if (!Reevaluation.needsSpool(right)) {
      return joinThreeValued(left, right, condition, mark);
    }
    JoinInputs inputs = separateInputs(left, right, false);
    LogicalPlan spooled = reevaluation.trySpool(decorrelatePlan(inputs.right()));
    return joinThreeValued(
        inputs.left(), Plans.addFilter(spooled, inputs.conjuncts()), condition, mark);
  }

  /**
   * Moves a partial select list into a comparison that is no join key. There it follows the
   * subquery's correlated conjuncts, which may guard it.
   */
  private LogicalPlan joinTwoValued(
      LogicalPlan left, LogicalPlan right, Expression condition, ColumnReference mark) {
    if (right instanceof Project project
        && PartialCalls.hasPartialCall(project)
        && !Plans.isVolatile(project)
        && !getOuterColumns(left, project.input()).isEmpty()
        && !hasJoinKey(left, right, condition)) {
      Expression comparison = Plans.substituteColumns(condition, Plans.getDefinitions(project));
      return joinSubquery(JoinType.MARK, left, project.input(), comparison, mark);
    }
    return joinSubquery(JoinType.MARK, left, right, condition, mark);
  }

  /** Reads {@code right} twice: for matches, and for rows on which {@code condition} is NULL. */
  private LogicalPlan joinThreeValued(
      LogicalPlan left, LogicalPlan right, Expression condition, ColumnReference mark) {
    ColumnReference hasMatch = allocator.allocateColumn(DataType.BOOLEAN);
    ColumnReference hasUnknown = allocator.allocateColumn(DataType.BOOLEAN);
    LogicalPlan matched = joinSubquery(JoinType.MARK, left, right, condition, hasMatch);
    PlanCopy copy = PlanCopy.createCopy(right, allocator);
    LogicalPlan joined =
        addUnknownTest(matched, copy.plan(), copy.translateExpression(condition), hasUnknown);
    Expression value =
        testedForFalse.contains(mark)
            ? createPredicate(FunctionNames.OR, hasMatch, hasUnknown)
            : createPredicate(
                FunctionNames.CASE,
                hasMatch,
                Expressions.TRUE,
                hasUnknown,
                createNull(DataType.BOOLEAN),
                Expressions.FALSE);
    return Plans.addColumn(joined, mark, value);
  }

  /** Adds {@code result}: whether {@code condition} is NULL for some row of {@code right}. */
  private LogicalPlan addUnknownTest(
      LogicalPlan left, LogicalPlan right, Expression condition, ColumnReference result) {
    Equality equality =
        Equality.matchSides(
            replaceComparison(condition), Plans.getOutputSet(left), Plans.getOutputSet(right));
    if (equality == null || equality.nullsMatch()) {
      Expression isUnknown = createPredicate(FunctionNames.IS_NULL, condition);
      return joinSubquery(JoinType.MARK, left, right, isUnknown, result);
    }
    // An equality is NULL only if an operand is, which two counts decide without a nested loop.
    ColumnReference value = allocator.allocateColumn(equality.right().type());
    ColumnReference rowCount = allocator.allocateColumn(DataType.BIGINT);
    ColumnReference valueCount = allocator.allocateColumn(DataType.BIGINT);
    Aggregate counts =
        new Aggregate(
            Plans.addColumn(right, value, equality.right()),
            List.of(),
            List.of(
                new Assignment<>(rowCount, AggregateCall.createPlain("count", DataType.BIGINT)),
                new Assignment<>(
                    valueCount, AggregateCall.createPlain("count", DataType.BIGINT, value))));
    Expression hasUnknown =
        createPredicate(
            FunctionNames.OR,
            createPredicate(FunctionNames.LESS, valueCount, rowCount),
            createPredicate(
                FunctionNames.AND,
                createPredicate(FunctionNames.IS_NULL, equality.left()),
                createPredicate(FunctionNames.GREATER, rowCount, createBigint(0))));
    return Plans.addColumn(joinLateral(left, counts), result, hasUnknown);
  }

  /** Turns a comparison or its negation into the equality that is NULL for the same operands. */
  private static Expression replaceComparison(Expression condition) {
    if (!(condition instanceof Expression.Call call)) {
      return condition;
    }
    return switch (call.name()) {
      case FunctionNames.NOT -> replaceComparison(call.getArgument(0));
      case FunctionNames.NOT_EQUAL,
          FunctionNames.LESS,
          FunctionNames.LESS_OR_EQUAL,
          FunctionNames.GREATER,
          FunctionNames.GREATER_OR_EQUAL ->
          createPredicate(FunctionNames.EQUAL, call.getArgument(0), call.getArgument(1));
      default -> condition;
    };
  }
}
