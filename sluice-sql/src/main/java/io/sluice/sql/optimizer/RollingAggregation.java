package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createBigint;
import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.splitConjuncts;
import static io.sluice.sql.optimizer.Predicates.suppressErrors;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextParser;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates a range join of facts with overlapping periods, as in "visitors of the preceding 30
 * days, for each day", without a row for each pair. Facts are joined with {@link PeriodCells}
 * instead.
 *
 * <p>Calls that can be split are computed for each cell, and then for each period. A distinct count
 * unites the masks of each value, counts the values of each mask, and sums the counts for each bit.
 * It reads its own copy of the facts.
 *
 * <p>Bounds and keys are computed for all periods. A period in which one overflows gets NULL for
 * it, and a separate join raises that error if a fact reaches it.
 */
final class RollingAggregation {
  private static final int MAX_DISTINCT_CALL_COUNT = 4;

  /** The pairs with fewer periods cost less than the added operators. */
  private static final double MIN_PERIOD_COUNT = 4;

  private static final double MIN_FACTS_PER_PERIOD = 32;

  private final Aggregate aggregate;
  private final ColumnAllocator allocator;

  /** The columns that projections above the join define, in terms of its outputs. */
  private final Map<ColumnReference, Expression> definitions;

  private final LogicalPlan facts;
  private final LogicalPlan periods;
  private final Set<ColumnReference> factColumns;
  private final boolean keepsUnmatchedPeriods;
  private final List<Expression> joinConjuncts;
  private final List<ColumnReference> periodKeys = new ArrayList<>();
  private final List<ColumnReference> factKeys = new ArrayList<>();

  private RollingAggregation(
      Aggregate aggregate,
      Join join,
      boolean factsAreLeft,
      Map<ColumnReference, Expression> definitions,
      ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.allocator = allocator;
    this.definitions = definitions;
    this.facts = factsAreLeft ? join.left() : join.right();
    this.periods = factsAreLeft ? join.right() : join.left();
    this.factColumns = Plans.getOutputSet(facts);
    this.keepsUnmatchedPeriods = join.type() == (factsAreLeft ? JoinType.RIGHT : JoinType.LEFT);
    Set<ColumnReference> periodColumns = Plans.getOutputSet(periods);
    this.joinConjuncts = splitConjuncts(join.condition());
    for (ColumnReference key : new LinkedHashSet<>(aggregate.keys())) {
      (Plans.readsOnly(resolveColumns(key), periodColumns) ? periodKeys : factKeys).add(key);
    }
  }

  static LogicalPlan aggregateByCells(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan node =
        PlanRewriter.mapInputs(plan, input -> aggregateByCells(input, allocator, estimator));
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    if (!(node instanceof Aggregate aggregate
            && Plans.collectDefinitions(aggregate.input(), definitions) instanceof Join join)
        || !Equality.listEqualities(join).isEmpty()) {
      return node;
    }
    // The plan also serves longer time ranges than the sampled one.
    boolean factsAreLeft =
        estimator.estimateBaseRowCount(join.left()) > estimator.estimateBaseRowCount(join.right());
    RollingAggregation rewrite =
        new RollingAggregation(aggregate, join, factsAreLeft, definitions, allocator);
    double periodCount = estimator.estimateRowCount(rewrite.periods);
    if (periodCount < MIN_PERIOD_COUNT
        || estimator.estimateBaseRowCount(rewrite.facts) < MIN_FACTS_PER_PERIOD * periodCount
        || !(join.type() == JoinType.INNER || rewrite.keepsUnmatchedPeriods)
        || !rewrite.acceptsAggregate()) {
      return node;
    }
    if (rewrite.hasOverlappingPeriods()) {
      return rewrite.rewriteAggregate();
    }
    return IntervalCells.matchCondition(
                join.condition(), rewrite.factColumns, Plans.getOutputSet(rewrite.periods))
            instanceof IntervalCells cells
        ? rewrite.splitByIntervals(cells)
        : node;
  }

  /**
   * Returns the aggregate over groups of facts, each of which one value of each column represents.
   */
  private LogicalPlan splitByIntervals(IntervalCells cells) {
    Set<ColumnReference> operands =
        new LinkedHashSet<>(
            Plans.concatenateLists(factKeys, AggregateSplit.listOperands(aggregate)));
    // The operands are computed for the facts without a match too.
    if (!selectCalls(true).isEmpty()
        || operands.stream().map(this::resolveColumns).anyMatch(Predicates::needsGuard)) {
      return aggregate;
    }
    List<ColumnReference> keys = new ArrayList<>(factKeys);
    LogicalPlan input =
        cells.addCells(Plans.defineColumns(facts, operands, definitions), periods, keys, allocator);
    AggregateSplit split = new AggregateSplit(aggregate, allocator);
    List<Assignment<AggregateCall>> calls =
        new ArrayList<>(split.addLowerAggregate(input, keys).calls());
    Map<ColumnReference, Expression> representatives = new HashMap<>();
    for (ColumnReference column : cells.comparisons().keySet()) {
      calls.add(assignCall("min", column, null));
      representatives.put(column, calls.getLast().column());
    }
    LogicalPlan pairs =
        joinPeriods(
            new Aggregate(input, keys, calls),
            periods,
            joinConjuncts.stream()
                .map(conjunct -> Plans.substituteColumns(conjunct, representatives))
                .toList());
    return split.addUpperAggregate(
        Plans.defineColumns(pairs, new LinkedHashSet<>(periodKeys), definitions));
  }

  /**
   * Returns {@code conjuncts} as bounds of one value of the facts, or else none. A partial call
   * would be evaluated for every pair by {@link #addErrorCheck}.
   */
  private List<Inequality> matchBounds(List<Expression> conjuncts) {
    Set<ColumnReference> periodColumns = Plans.getOutputSet(periods);
    List<Inequality> bounds = new ArrayList<>();
    for (Expression conjunct :
        conjuncts.stream().flatMap(RollingAggregation::splitEquality).toList()) {
      Inequality bound = Inequality.matchSides(conjunct, factColumns, periodColumns);
      if (bound == null
          || PartialCalls.failsOnOrdinaryValues(conjunct)
          || !(bound.value().type().isInteger() || bound.value().type().isDateOrTimestamp())) {
        return List.of();
      }
      bounds.add(bound);
    }
    // In "day BETWEEN d - interval '29 days' AND d", only the first comparison is one of
    // timestamps.
    List<Expression> values = bounds.stream().map(Inequality::value).toList();
    bounds.replaceAll(bound -> {
      Expression timestamp = Expressions.convertType(bound.value(), DataType.TIMESTAMP);
      return bound.value().type().equals(DataType.DATE) && values.contains(timestamp)
          ? bound.withOperands(
              timestamp, Expressions.convertType(bound.bound(), DataType.TIMESTAMP))
          : bound;
    });
    return bounds.stream().map(Inequality::value).distinct().count() == 1 ? bounds : List.of();
  }

  private static Stream<Expression> splitEquality(Expression conjunct) {
    return conjunct instanceof Call call && call.name().equals(FunctionNames.EQUAL)
        ? Stream.of(FunctionNames.GREATER_OR_EQUAL, FunctionNames.LESS_OR_EQUAL)
            .map(name -> new Call(name, call.arguments(), DataType.BOOLEAN))
        : Stream.of(conjunct);
  }

  /**
   * Returns the conjuncts of a filter that shortens the periods, as that of weekly beside monthly
   * visitors does.
   */
  private List<Expression> listPeriodConjuncts(AggregateCall call) {
    ColumnReference filter = call.filter();
    return filter == null || readsOnlyFacts(filter)
        ? List.of()
        : PredicatePushdown.simplifyConjuncts(resolveColumns(filter));
  }

  private List<Inequality> matchCallBounds(AggregateCall call) {
    return matchBounds(listCallConjuncts(call));
  }

  private List<Expression> listCallConjuncts(AggregateCall call) {
    return Plans.concatenateLists(joinConjuncts, listPeriodConjuncts(call));
  }

  private boolean hasOverlappingPeriods() {
    List<Inequality> bounds = matchBounds(joinConjuncts);
    // Periods that a table stores with both bounds, such as tariffs, seldom overlap.
    boolean hasStoredBounds =
        bounds.stream()
                .map(Inequality::bound)
                .filter(
                    Set.<Expression>copyOf(ScanColumn.collectColumns(periods).keySet())::contains)
                .count()
            == 2;
    return !bounds.isEmpty() && !hasStoredBounds;
  }

  private boolean acceptsAggregate() {
    List<Assignment<AggregateCall>> distinctCalls = selectCalls(true);
    return !Plans.isNondeterministic(aggregate)
        && !Plans.dependsOnIteration(aggregate)
        && !Reevaluation.needsSpool(periods)
        && !Reevaluation.needsSpool(facts)
        && aggregate.keys().stream().allMatch(key -> key.type().hasBitwiseEquality())
        && periodKeys.stream()
            .map(this::resolveColumns)
            .noneMatch(PartialCalls::failsOnOrdinaryValues)
        && factKeys.stream().allMatch(key -> readsOnlyFacts(key) && isNullWithoutFact(key))
        && AggregateSplit.listOperands(createAggregate(selectCalls(false))).stream()
            .allMatch(this::readsOnlyFacts)
        && aggregate.calls().stream()
            .allMatch(call ->
                isNullWithoutFact(
                    call.value().arguments().stream().findFirst().orElse(Expressions.TRUE)))
        && AggregateSplit.canSplit(createAggregate(selectCalls(false)))
        && distinctCalls.size() <= MAX_DISTINCT_CALL_COUNT
        && distinctCalls.stream().map(Assignment::value).allMatch(this::canCountByMasks);
  }

  /** The argument becomes a grouping key, which is computed even if the query ignores the count. */
  private boolean canCountByMasks(AggregateCall call) {
    return call.name().equals("count")
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof ColumnReference argument
        && readsOnlyFacts(argument)
        && !matchCallBounds(call).isEmpty()
        && !PartialCalls.failsOnOrdinaryValues(resolveColumns(argument));
  }

  private boolean readsOnlyFacts(Expression expression) {
    return Plans.readsOnly(resolveColumns(expression), factColumns);
  }

  /**
   * Returns whether {@code expression} is NULL in all rows that the join adds for unmatched
   * periods.
   */
  private boolean isNullWithoutFact(Expression expression) {
    return !keepsUnmatchedPeriods
        || Predicates.rejectsNulls(
            createPredicate(FunctionNames.IS_NOT_NULL, resolveColumns(expression)), factColumns);
  }

  private LogicalPlan rewriteAggregate() {
    List<Assignment<AggregateCall>> remaining = new ArrayList<>(selectCalls(true));
    List<Assignment<Expression>> counts = new ArrayList<>();
    boolean firstCountHasAllGroups =
        selectCalls(false).isEmpty()
            && !remaining.isEmpty()
            && remaining.getFirst().value().filter() == null
            && (factKeys.isEmpty() || !keepsUnmatchedPeriods);
    LogicalPlan result =
        firstCountHasAllGroups ? countByMasks(remaining.getFirst()) : splitByCells();
    if (firstCountHasAllGroups) {
      counts.add(assignCount(remaining.removeFirst(), result));
    }
    for (Assignment<AggregateCall> call : remaining) {
      PlanCopy copy = PlanCopy.createCopy(countByMasks(call), allocator);
      List<Expression> equalities =
          aggregate.keys().stream()
              .<Expression>map(key ->
                  createPredicate(FunctionNames.IS_NOT_DISTINCT_FROM, key, copy.getColumn(key)))
              .toList();
      result = new Join(JoinType.LEFT, result, copy.plan(), combineConjuncts(equalities));
      counts.add(assignCount(call, copy.plan()));
    }
    Set<List<Expression>> conditions = new LinkedHashSet<>(List.of(joinConjuncts));
    selectCalls(true).forEach(call -> conditions.add(listCallConjuncts(call.value())));
    for (List<Expression> conjuncts : conditions) {
      result = addErrorCheck(result, conjuncts);
    }
    return Plans.addProject(result, counts);
  }

  /**
   * Returns the rows of {@code result}, unless a fact reaches a bound or key that fails. The pairs
   * of the failing periods are tested as the statement says. Usually there are none, and no fact is
   * read.
   */
  private LogicalPlan addErrorCheck(LogicalPlan result, List<Expression> conjuncts) {
    Optional<Expression> operandTest =
        Stream.concat(
                matchBounds(conjuncts).stream().map(Inequality::bound),
                periodKeys.stream().map(this::resolveColumns))
            .filter(Predicates::needsGuard)
            .<Expression>map(operand -> createPredicate(FunctionNames.IS_NULL, operand))
            .reduce((first, second) -> createPredicate(FunctionNames.EQUAL, first, second));
    if (operandTest.isEmpty()) {
      return result;
    }
    LogicalPlan failingPeriods =
        new LogicalPlan.Filter(
            periods, createPredicate(FunctionNames.IS_NULL, suppressErrors(operandTest.get())));
    Expression condition =
        createCall(
            FunctionNames.CASE,
            DataType.BOOLEAN,
            combineConjuncts(conjuncts),
            operandTest.get(),
            Expressions.createNull(DataType.BOOLEAN));
    PlanCopy pairs =
        PlanCopy.createCopy(new Join(JoinType.INNER, facts, failingPeriods, condition), allocator);
    return new Join(JoinType.ANTI, result, pairs.plan(), Expressions.TRUE);
  }

  private static Assignment<Expression> assignCount(
      Assignment<AggregateCall> call, LogicalPlan sums) {
    Expression count = Expressions.convertType(sums.getOutputs().getLast(), DataType.BIGINT);
    return new Assignment<>(
        call.column(), createCall(FunctionNames.COALESCE, DataType.BIGINT, count, createBigint(0)));
  }

  /** Returns all groups, with the results of the calls without DISTINCT. */
  private LogicalPlan splitByCells() {
    List<Inequality> bounds = matchBounds(joinConjuncts);
    Aggregate splittable = createAggregate(selectCalls(false));
    AggregateSplit split = new AggregateSplit(splittable, allocator);
    CellJoin joined = joinCells(List.of(), bounds, AggregateSplit.listOperands(splittable));
    Aggregate lower =
        split.addLowerAggregate(
            joined.plan(), Plans.concatenateLists(List.of(joined.cells().cellNumber()), factKeys));
    // Any value of a cell matches the same periods as all others.
    Assignment<AggregateCall> representative = assignCall("min", joined.value(), null);
    LogicalPlan cellResults =
        new Aggregate(
            lower.input(),
            lower.keys(),
            Plans.concatenateLists(lower.calls(), List.of(representative)));
    List<Expression> conjuncts =
        bounds.stream()
            .map(each ->
                each.withOperands(representative.column(), suppressErrors(each.bound()))
                    .createTest())
            .toList();
    return split.addUpperAggregate(joinPeriods(cellResults, definePeriodKeys(), conjuncts));
  }

  /**
   * Returns keys, and in the last column the result of the distinct count {@code call}, or NULL for
   * 0.
   */
  private LogicalPlan countByMasks(Assignment<AggregateCall> call) {
    ColumnReference argument = (ColumnReference) call.value().arguments().getFirst();
    ColumnReference filter =
        listPeriodConjuncts(call.value()).isEmpty() ? call.value().filter() : null;
    CellJoin joined =
        joinCells(
            periodKeys,
            matchCallBounds(call.value()),
            filter == null ? List.of(argument) : List.of(argument, filter));
    ColumnReference wordIndex = joined.cells().wordIndex();
    List<ColumnReference> keys = Plans.concatenateLists(List.of(wordIndex), factKeys);
    Assignment<AggregateCall> mask = assignCall("bit_or", joined.cells().mask(), filter);
    LogicalPlan values =
        new Aggregate(
            joined.plan(),
            Stream.concat(keys.stream(), Stream.of(argument)).distinct().toList(),
            List.of(mask));
    Assignment<AggregateCall> valueCount = assignCall("count", argument, null);
    LogicalPlan masks =
        new Aggregate(
            values, Plans.concatenateLists(keys, List.of(mask.column())), List.of(valueCount));
    PeriodCells.GroupBits bits =
        PeriodCells.GroupBits.assignBits(definePeriodKeys(), periodKeys, allocator);
    LogicalPlan groups =
        new Aggregate(
            bits.plan(),
            Plans.concatenateLists(periodKeys, List.of(bits.wordIndex(), bits.bit())),
            List.of());
    List<Expression> conjuncts =
        List.of(
            createPredicate(FunctionNames.EQUAL, wordIndex, bits.wordIndex()),
            createPredicate(
                FunctionNames.NOT_EQUAL,
                createCall("&", DataType.BIGINT, mask.column(), bits.bit()),
                createBigint(0)));
    return new Aggregate(
        joinPeriods(masks, groups, conjuncts),
        aggregate.keys(),
        List.of(assignCall("sum", valueCount.column(), null)));
  }

  /** The facts with their cells, in which {@code value} lies. */
  private record CellJoin(LogicalPlan plan, PeriodCells cells, ColumnReference value) {}

  /**
   * Also computes the facts' keys and {@code operands}, only for the facts that lie in a period.
   */
  private CellJoin joinCells(
      List<ColumnReference> groupKeys,
      List<Inequality> bounds,
      Collection<ColumnReference> operands) {
    Expression source = bounds.getFirst().value();
    ColumnReference value =
        allocator.allocateColumn(source.type().isInteger() ? DataType.BIGINT : source.type());
    PeriodCells cells =
        PeriodCells.createCells(
            definePeriodKeys(), groupKeys, closeBounds(bounds, value), allocator);
    Join joined =
        new Join(
            JoinType.INNER,
            Plans.addColumn(facts, value, Expressions.convertType(source, value.type())),
            cells.plan(),
            cells.condition());
    Set<ColumnReference> columns = new LinkedHashSet<>(Plans.concatenateLists(factKeys, operands));
    return new CellJoin(Plans.defineColumns(joined, columns, definitions), cells, value);
  }

  /** Returns {@code bounds} as those of {@code value}, with one for each side. */
  private static List<Inequality> closeBounds(List<Inequality> bounds, ColumnReference value) {
    List<Inequality> closed = new ArrayList<>();
    bounds.forEach(bound ->
        closed.add(
            bound.withOperands(
                value, suppressErrors(Expressions.convertType(bound.bound(), value.type())))));
    if (bounds.stream().map(Inequality::isUpperBound).distinct().count() == 1) {
      closed.add(createExtremeBound(value, !bounds.getFirst().isUpperBound()));
    }
    return closed;
  }

  private static Inequality createExtremeBound(ColumnReference value, boolean isUpperBound) {
    DataType type = value.type();
    Value extreme =
        type.isInteger()
            ? Value.fromLong(isUpperBound ? Long.MAX_VALUE : Long.MIN_VALUE)
            : TextParser.parseValue(type, isUpperBound ? "infinity" : "-infinity", ZoneOffset.UTC);
    return new Inequality(value, new Expression.Constant(extreme, type), isUpperBound, false);
  }

  private LogicalPlan definePeriodKeys() {
    List<Assignment<Expression>> keys = new ArrayList<>();
    for (ColumnReference key : periodKeys) {
      if (definitions.get(key) instanceof Expression value) {
        keys.add(new Assignment<>(key, keepsUnmatchedPeriods ? value : suppressErrors(value)));
      }
    }
    return Plans.addProject(periods, keys);
  }

  private LogicalPlan joinPeriods(
      LogicalPlan results, LogicalPlan periodRows, List<Expression> conjuncts) {
    return new Join(
        keepsUnmatchedPeriods ? JoinType.LEFT : JoinType.INNER,
        periodRows,
        results,
        combineConjuncts(conjuncts));
  }

  private Assignment<AggregateCall> assignCall(
      String name, Expression argument, @Nullable ColumnReference filter) {
    return AggregateSplit.assignCall(name, List.of(argument), filter, allocator);
  }

  private List<Assignment<AggregateCall>> selectCalls(boolean isDistinct) {
    return aggregate.calls().stream()
        .filter(call -> call.value().distinct() == isDistinct)
        .toList();
  }

  private Aggregate createAggregate(List<Assignment<AggregateCall>> calls) {
    return new Aggregate(aggregate.input(), aggregate.keys(), calls);
  }

  private Expression resolveColumns(Expression expression) {
    return Plans.substituteColumns(expression, definitions);
  }
}
