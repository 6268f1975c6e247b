package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createNull;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.columnar.DataType;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds a key to a join with an inequality if only each row's nearest match is used, as in "the
 * latest reading before each event". Otherwise the join compares all pairs of rows with equal keys.
 *
 * <p>The rows of both inputs are sorted together, and a running maximum or minimum gives each
 * <i>outer</i> row the nearest value of the <i>inner</i> input. The join then requires that value.
 * Its condition and its consumer stay, so they treat ties, NULLs and the opposite bound as before.
 */
final class AsOfJoin {
  /** Sorting a row costs about as much as comparing and discarding this many pairs. */
  private static final double PAIRS_PER_SORTED_ROW = 8;

  /** An outer table with a smaller share of the inner table's rows may be a dimension. */
  private static final double MIN_OUTER_TABLE_SHARE = 0.25;

  private final Join join;
  private final boolean isOuterLeft;
  private final LogicalPlan outer;
  private final LogicalPlan inner;
  private final ColumnAllocator allocator;

  /** The equalities of the join, with the inner operand on the left. */
  private final List<Equality> keys = new ArrayList<>();

  private final List<Expression> keyConjuncts = new ArrayList<>();

  /** Of the rows that agree on {@code groupKeys}, only those with the extreme value are used. */
  private record Selection(List<ColumnReference> groupKeys, Expression value, boolean isMaximum) {}

  private AsOfJoin(Join join, boolean isOuterLeft, ColumnAllocator allocator) {
    this.join = join;
    this.isOuterLeft = isOuterLeft;
    this.outer = isOuterLeft ? join.left() : join.right();
    this.inner = isOuterLeft ? join.right() : join.left();
    this.allocator = allocator;
  }

  static LogicalPlan addNearestKeys(
      LogicalPlan plan, ColumnAllocator allocator, CardinalityEstimator estimator) {
    LogicalPlan node =
        PlanRewriter.mapInputs(plan, input -> addNearestKeys(input, allocator, estimator));
    Selection selection = matchSelection(node);
    if (selection == null) {
      return node;
    }
    LogicalPlan consumer = node instanceof Filter filter ? filter.input() : node;
    Map<ColumnReference, Expression> definitions = new HashMap<>();
    if (!(Plans.collectDefinitions(consumer.getInputs().getFirst(), definitions)
            instanceof Join join)
        || Plans.isNondeterministic(node)
        || Plans.dependsOnIteration(node)) {
      return node;
    }
    Expression value = Plans.substituteColumns(selection.value(), definitions);
    AsOfJoin rewrite =
        new AsOfJoin(join, Plans.readsAny(value, join.right().getOutputs()), allocator);
    Set<ColumnReference> outerColumns = Plans.getOutputSet(rewrite.outer);
    return selection.groupKeys().stream()
                .allMatch(
                    key -> Plans.readsOnly(Plans.substituteColumns(key, definitions), outerColumns))
            && rewrite.matchCondition(value, selection.isMaximum()) instanceof Inequality bound
            && rewrite.isWorthSorting(estimator)
        ? PlanRewriter.replaceNode(node, join, rewrite.addNearestKey(bound))
        : node;
  }

  private static @Nullable Selection matchSelection(LogicalPlan node) {
    if (node instanceof Filter(Window window, Expression predicate)
        && window.calls().size() == 1
        && !window.orderKeys().isEmpty()
        && RankPinning.keepsOnlyFirstRow(predicate, window.calls().getFirst())) {
      SortKey order = window.orderKeys().getFirst();
      return new Selection(window.partitionKeys(), order.column(), order.descending());
    }
    if (node instanceof Aggregate aggregate && aggregate.calls().size() == 1) {
      AggregateCall call = aggregate.calls().getFirst().value();
      if (call.filter() == null && (call.name().equals("min") || call.name().equals("max"))) {
        return new Selection(
            aggregate.keys(), call.arguments().getFirst(), call.name().equals("max"));
      }
    }
    return null;
  }

  /**
   * Collects the keys, and returns the bound that the extreme {@code value} approaches. Returns
   * null unless there is exactly one, and all other conjuncts are keys or opposite bounds.
   */
  private @Nullable Inequality matchCondition(Expression value, boolean isMaximum) {
    Set<ColumnReference> innerColumns = Plans.getOutputSet(inner);
    Set<ColumnReference> outerColumns = Plans.getOutputSet(outer);
    List<Inequality> bounds = new ArrayList<>();
    for (Expression conjunct : splitConjuncts(join.condition())) {
      if (Equality.matchSides(conjunct, innerColumns, outerColumns) instanceof Equality key
          && ComparedValues.haveCommonType(List.of(key.left(), key.right()))) {
        keys.add(key);
        keyConjuncts.add(conjunct);
      } else if (Inequality.matchSides(conjunct, innerColumns, outerColumns)
              instanceof Inequality bound
          && hasOrderOf(bound.value(), value)) {
        bounds.add(bound);
      } else {
        return null;
      }
    }
    bounds.removeIf(bound -> bound.isUpperBound() != isMaximum);
    DataType type = value.type();
    if (bounds.size() != 1
        || !(type.isNumeric() || type.isDateOrTimestamp() || type.equals(DataType.TEXT))
        || PartialCalls.failsOnOrdinaryValues(join.condition())
        || !Predicates.cannotFail(value)) {
      return null;
    }
    // A bound that can fail is computed only for the outer rows that have a key match.
    return join.type() == JoinType.INNER
            || (join.type() == (isOuterLeft ? JoinType.LEFT : JoinType.RIGHT)
                && Predicates.cannotFail(bounds.getFirst().bound()))
        ? bounds.getFirst()
        : null;
  }

  private static boolean hasOrderOf(Expression operand, Expression value) {
    return operand.equals(value)
        || (operand instanceof Call cast
            && Predicates.isDecimalWidening(cast)
            && cast.getArgument(0).equals(value));
  }

  /**
   * Footers give only upper bounds of distinct counts, and know no skew, so the estimate of pairs
   * may be far too low. Keys are therefore also assumed to repeat in any outer table that is no
   * dimension.
   */
  private boolean isWorthSorting(CardinalityEstimator estimator) {
    List<ColumnReference> outerKeys =
        outer.getOutputs().stream()
            .filter(column -> keys.stream().anyMatch(key -> key.right().equals(column)))
            .toList();
    if (Reevaluation.needsSpool(inner) || Plans.isUniqueOn(outer, outerKeys)) {
      return false;
    }
    double outerRowCount = estimator.estimateRowCount(outer);
    return outerRowCount >= PAIRS_PER_SORTED_ROW
        && (estimator.estimateRowCount(
                    new Join(JoinType.INNER, outer, inner, combineConjuncts(keyConjuncts)))
                >= PAIRS_PER_SORTED_ROW * (outerRowCount + estimator.estimateRowCount(inner))
            || estimator.estimateBaseRowCount(outer)
                >= MIN_OUTER_TABLE_SHARE * estimator.estimateBaseRowCount(inner)
            || hasForeignKeys(outerKeys, estimator));
  }

  /**
   * Returns whether one of {@code outerKeys} is a column of a table, and none has the conventional
   * position of a primary key: the first one, apart from the tenant column.
   */
  private boolean hasForeignKeys(List<ColumnReference> outerKeys, CardinalityEstimator estimator) {
    Map<ColumnReference, ScanColumn> sources = ScanColumn.collectColumns(outer);
    boolean hasTableKey = false;
    for (ColumnReference key : outerKeys) {
      if (sources.get(key) instanceof ScanColumn(LogicalPlan.Scan scan, _)
          && !estimator.isTenantColumn(scan, key)) {
        if (scan.outputs().stream()
            .takeWhile(column -> !column.equals(key))
            .allMatch(column -> estimator.isTenantColumn(scan, column))) {
          return false;
        }
        hasTableKey = true;
      }
    }
    return hasTableKey;
  }

  private LogicalPlan addNearestKey(Inequality bound) {
    List<Expression> innerSortValues = new ArrayList<>();
    List<Expression> outerSortValues = new ArrayList<>();
    for (Equality pair :
        Plans.concatenateLists(keys, List.of(new Equality(bound.value(), bound.bound(), false)))) {
      List<Expression> operands =
          ComparedValues.convertToCommonType(List.of(pair.left(), pair.right()));
      innerSortValues.add(operands.getFirst());
      outerSortValues.add(operands.getLast());
    }
    List<ColumnReference> sortColumns = allocateColumns(innerSortValues);
    Expression value = innerSortValues.getLast();
    ColumnReference innerValue = allocator.allocateColumn(value.type());
    List<ColumnReference> carried = Plans.concatenateLists(List.of(innerValue), outer.getOutputs());
    List<Expression> innerRow = Plans.concatenateLists(innerSortValues, List.of(value));
    outer.getOutputs().forEach(column -> innerRow.add(createNull(column.type())));
    List<Expression> outerRow =
        Plans.concatenateLists(outerSortValues, List.of(createNull(value.type())));
    outerRow.addAll(outer.getOutputs());
    LogicalPlan candidates =
        PredicatePushdown.pushAgain(
            inner, List.of(createPredicate(FunctionNames.IS_NOT_NULL, bound.value())));
    boolean reducesInner = !keys.isEmpty() && !Reevaluation.needsSpool(outer);
    LogicalPlan rows =
        uniteCopies(
            List.of(
                reducesInner ? selectKeyMatches(candidates, outer) : candidates,
                Predicates.cannotFail(bound.bound()) ? outer : selectKeyMatches(outer, inner)),
            List.of(innerRow, outerRow),
            Plans.concatenateLists(sortColumns, carried));

    List<SortKey> order = new ArrayList<>();
    order.add(new SortKey(sortColumns.getLast(), !bound.isUpperBound(), false));
    if (bound.isStrict()) {
      // The frame includes peers, so an outer row must precede the inner rows that equal its bound.
      order.add(new SortKey(innerValue, false, true));
    }
    ColumnReference nearest = allocator.allocateColumn(value.type());
    WindowCall extremum =
        new WindowCall(
            bound.isUpperBound() ? "max" : "min",
            List.of(innerValue),
            null,
            WindowCall.Frame.DEFAULT,
            value.type());
    LogicalPlan extended =
        new Filter(
            new Window(
                rows,
                sortColumns.subList(0, keys.size()),
                order,
                List.of(),
                List.of(new Assignment<>(nearest, extremum))),
            createPredicate(FunctionNames.IS_NULL, innerValue));
    return new Join(
        join.type(),
        isOuterLeft ? extended : inner,
        isOuterLeft ? inner : extended,
        combineConjuncts(
            List.of(createPredicate(FunctionNames.EQUAL, value, nearest), join.condition())));
  }

  private LogicalPlan selectKeyMatches(LogicalPlan input, LogicalPlan other) {
    return new Join(JoinType.SEMI, input, other, combineConjuncts(keyConjuncts));
  }

  /** Returns the union of a copy of each input, which computes its entry of {@code rows}. */
  private LogicalPlan uniteCopies(
      List<LogicalPlan> inputs, List<List<Expression>> rows, List<ColumnReference> outputs) {
    List<LogicalPlan> copies = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      PlanCopy copy = PlanCopy.createCopy(inputs.get(index), allocator);
      List<Assignment<Expression>> assignments =
          rows.get(index).stream()
              .map(value ->
                  new Assignment<>(
                      allocator.allocateColumn(value.type()), copy.translateExpression(value)))
              .toList();
      copies.add(Plans.addProject(copy.plan(), assignments));
      inputColumns.add(assignments.stream().map(Assignment::column).toList());
    }
    return new LogicalPlan.Union(copies, inputColumns, outputs);
  }

  private List<ColumnReference> allocateColumns(List<Expression> values) {
    return values.stream().map(value -> allocator.allocateColumn(value.type())).toList();
  }
}
