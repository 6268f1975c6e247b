package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createNull;
import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Plans an ASOF JOIN. The rows of both inputs are sorted together, by the keys and then toward the
 * match, so that each left row's match is the last right row before it. A window carries that row's
 * columns forward. The sort partitions, spills and breaks ties as for any other window.
 */
public final class AsOfMerge {
  private static final WindowCall.Frame ROWS_SO_FAR =
      new WindowCall.Frame(
          WindowCall.FrameUnit.ROWS,
          WindowCall.Frame.DEFAULT.start(),
          WindowCall.Frame.DEFAULT.end());

  /**
   * The plan of a join.
   *
   * @param outputs the result's column for each column of the inputs
   */
  public record Result(LogicalPlan plan, Map<ColumnReference, ColumnReference> outputs) {}

  private final LogicalPlan left;
  private final LogicalPlan right;
  private final Function<Expression, ColumnReference> allocator;
  private final List<Equality> keys = new ArrayList<>();
  private final List<Inequality> bounds = new ArrayList<>();
  private final List<Expression> leftTests = new ArrayList<>();
  private final List<Expression> rightTests = new ArrayList<>();

  /** Each column of the union, and its values in left and in right rows. */
  private final List<ColumnReference> unionColumns = new ArrayList<>();

  private final List<Expression> leftRow = new ArrayList<>();
  private final List<Expression> rightRow = new ArrayList<>();

  /** {@code allocator} returns a new column with the type of an expression. */
  public AsOfMerge(
      LogicalPlan left, LogicalPlan right, Function<Expression, ColumnReference> allocator) {
    this.left = left;
    this.right = right;
    this.allocator = allocator;
  }

  /** Returns the join, or throws if {@code condition} does not define a nearest row. */
  public Result planJoin(Expression condition, boolean keepsUnmatchedRows) {
    divideCondition(condition);
    Inequality bound = bounds.getFirst();
    List<ColumnReference> partitionKeys =
        keys.stream()
            .map(key ->
                addComparedColumn(
                    Predicates.needsGuard(key.left()) ? guardByLeftTests(key.left()) : key.left(),
                    key.right()))
            .toList();
    // A left row whose bound is NULL precedes all right rows.
    SortKey order =
        new SortKey(
            addComparedColumn(guardByLeftTests(bound.bound()), bound.value()),
            !bound.isUpperBound(),
            true);
    ColumnReference isRight = addColumn(Expressions.FALSE, Expressions.TRUE);

    Map<ColumnReference, ColumnReference> outputs = new HashMap<>();
    for (ColumnReference column : left.getOutputs()) {
      int index = leftRow.indexOf(column);
      outputs.put(
          column,
          index >= 0 ? unionColumns.get(index) : addColumn(column, createNull(column.type())));
    }
    ColumnReference isMatched = allocator.apply(isRight);
    List<Assignment<WindowCall>> calls =
        new ArrayList<>(List.of(carryColumn(isRight, isRight, isMatched)));
    for (ColumnReference column : right.getOutputs()) {
      int index = rightRow.indexOf(column);
      ColumnReference source =
          index >= 0 ? unionColumns.get(index) : addColumn(createNull(column.type()), column);
      ColumnReference output = allocator.apply(column);
      outputs.put(column, output);
      calls.add(carryColumn(source, isRight, output));
    }
    Window window =
        new Window(
            uniteInputs(),
            partitionKeys,
            List.of(order, new SortKey(isRight, !bound.isStrict(), false)),
            List.of(),
            calls);
    Expression isLeft = createPredicate(FunctionNames.NOT, isRight);
    return new Result(
        new Filter(
            window,
            keepsUnmatchedRows
                ? isLeft
                : combineConjuncts(
                    List.of(isLeft, createPredicate(FunctionNames.IS_NOT_NULL, isMatched)))),
        outputs);
  }

  /** Returns whether {@code window} is that of such a join, directly above its union. */
  static boolean isMergeWindow(Window window) {
    return window.calls().getFirst().value().name().equals(WindowCall.LAST_MARKED)
        && window.input() instanceof Union;
  }

  /**
   * Moves the {@code conjuncts} on left columns into the left input, and those on keys into both.
   * No left row affects another's match, and the join's own filter drops the right rows.
   */
  static LogicalPlan pushConjuncts(Window window, Collection<Expression> conjuncts) {
    Union union = (Union) window.input();
    Set<ColumnReference> leftColumns = new HashSet<>(union.outputs());
    leftColumns.remove(window.orderKeys().getLast().column());
    Set<ColumnReference> keyColumns = PredicatePushdown.getBitwiseColumns(window.partitionKeys());
    List<Expression> keyTests = new ArrayList<>();
    List<Expression> leftConjuncts = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (!Plans.readsOnly(conjunct, leftColumns) || PartialCalls.failsOnOrdinaryValues(conjunct)) {
        kept.add(conjunct);
      } else if (Plans.readsOnly(conjunct, keyColumns) && Predicates.cannotFail(conjunct)) {
        keyTests.add(conjunct);
      } else {
        leftConjuncts.add(
            Expressions.replaceColumns(
                conjunct,
                column -> union.inputColumns().getFirst().get(union.outputs().indexOf(column))));
      }
    }
    Union filtered =
        new Union(
            List.of(
                Plans.addFilter(union.inputs().getFirst(), leftConjuncts),
                union.inputs().getLast()),
            union.inputColumns(),
            union.outputs());
    return Plans.addFilter(
        Plans.replaceInput(window, PredicatePushdown.pushConjuncts(filtered, keyTests)), kept);
  }

  private void divideCondition(Expression condition) {
    Set<ColumnReference> leftColumns = Plans.getOutputSet(left);
    Set<ColumnReference> rightColumns = Plans.getOutputSet(right);
    List<Expression> nullTests = new ArrayList<>();
    for (Expression conjunct : PredicatePushdown.simplifyConjuncts(condition)) {
      if (Equality.matchSides(conjunct, leftColumns, rightColumns) instanceof Equality key
          && ComparedValues.haveCommonType(List.of(key.left(), key.right()))) {
        keys.add(key);
        if (!key.nullsMatch()) {
          nullTests.add(createPredicate(FunctionNames.IS_NOT_NULL, key.right()));
        }
      } else if (!Expressions.isVolatile(conjunct)
          && Inequality.matchSides(conjunct, rightColumns, leftColumns)
              instanceof Inequality bound) {
        bounds.add(bound);
        nullTests.add(createPredicate(FunctionNames.IS_NOT_NULL, bound.value()));
      } else if (!Plans.readsAny(conjunct, leftColumns)) {
        rightTests.add(conjunct);
      } else if (!Plans.readsAny(conjunct, rightColumns)) {
        leftTests.add(conjunct);
      } else {
        throw QueryException.createUnsupported(
            "an ASOF JOIN condition on both inputs that is no equality or inequality between them");
      }
    }
    // As in any join, the conditions on one input guard its keys.
    rightTests.addAll(nullTests);
    if (bounds.size() != 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "ASOF JOIN needs one inequality between its inputs, but has inequality_count="
              + bounds.size());
    }
  }

  /** Returns {@code value}, or NULL for the left rows that can have no match. */
  private Expression guardByLeftTests(Expression value) {
    return leftTests.isEmpty()
        ? value
        : Expressions.createCall(
            FunctionNames.CASE,
            value.type(),
            combineConjuncts(leftTests),
            value,
            createNull(value.type()));
  }

  private ColumnReference addComparedColumn(Expression leftValue, Expression rightValue) {
    List<Expression> values = ComparedValues.convertToCommonType(List.of(leftValue, rightValue));
    return addColumn(values.getFirst(), values.getLast());
  }

  private ColumnReference addColumn(Expression leftValue, Expression rightValue) {
    leftRow.add(leftValue);
    rightRow.add(rightValue);
    unionColumns.add(allocator.apply(leftValue));
    return unionColumns.getLast();
  }

  /** Assigns to {@code output} the value that {@code source} has in the matching right row. */
  static Assignment<WindowCall> carryColumn(
      ColumnReference source, ColumnReference isRight, ColumnReference output) {
    return new Assignment<>(
        output,
        new WindowCall(
            WindowCall.LAST_MARKED, List.of(source, isRight), null, ROWS_SO_FAR, source.type()));
  }

  private Union uniteInputs() {
    List<Assignment<Expression>> leftValues = assignColumns(leftRow);
    List<Assignment<Expression>> rightValues = assignColumns(rightRow);
    return new Union(
        List.of(
            Plans.addProject(left, leftValues),
            Plans.addProject(Plans.addFilter(right, rightTests), rightValues)),
        Stream.of(leftValues, rightValues)
            .map(values -> values.stream().map(Assignment::column).toList())
            .toList(),
        unionColumns);
  }

  private List<Assignment<Expression>> assignColumns(List<Expression> values) {
    return values.stream().map(value -> new Assignment<>(allocator.apply(value), value)).toList();
  }
}
