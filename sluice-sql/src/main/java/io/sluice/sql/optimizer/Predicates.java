package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.combineDisjuncts;
import static io.sluice.plan.Expressions.isCall;
import static io.sluice.plan.Expressions.isRowIndependent;
import static io.sluice.plan.Expressions.splitConjuncts;
import static io.sluice.plan.Expressions.splitDisjuncts;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What can be concluded from a predicate without evaluating it. */
public final class Predicates {
  /** Besides comparisons, the calls that are NULL when any argument is. */
  private static final Set<String> STRICT_FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "%",
          FunctionNames.CAST,
          FunctionNames.NOT,
          FunctionNames.LIKE,
          "date_trunc",
          "date_bin",
          "timezone",
          "floor",
          "lower",
          "upper");

  /** Besides comparisons, the calls that never raise an error that depends on the row. */
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          FunctionNames.AND,
          FunctionNames.OR,
          FunctionNames.NOT,
          FunctionNames.IN,
          FunctionNames.IS_NULL,
          FunctionNames.IS_NOT_NULL,
          FunctionNames.IS_NOT_DISTINCT_FROM,
          FunctionNames.COALESCE,
          FunctionNames.CASE);

  /** Bounds the copies of one IN list along a chain of joins. */
  private static final int MAX_COPIED_OPERAND_COUNT = 30_000;

  private Predicates() {}

  /** Returns true only if {@code predicate} is not TRUE when all of {@code columns} are NULL. */
  public static boolean rejectsNulls(Expression predicate, Set<ColumnReference> columns) {
    if (predicate instanceof Call(String name, List<Expression> arguments, _)) {
      if (name.equals(FunctionNames.AND)) {
        return arguments.stream().anyMatch(operand -> rejectsNulls(operand, columns));
      }
      if (name.equals(FunctionNames.OR)) {
        return arguments.stream().allMatch(operand -> rejectsNulls(operand, columns));
      }
      if (name.equals(FunctionNames.IS_NOT_NULL)) {
        return propagatesNulls(arguments.getFirst(), columns);
      }
    }
    return propagatesNulls(predicate, columns);
  }

  /** Applies {@link #removeUnreachedConjuncts(List)} to each filter and join of {@code plan}. */
  static LogicalPlan removeUnreachedConjuncts(LogicalPlan plan) {
    LogicalPlan node = PlanRewriter.mapInputs(plan, Predicates::removeUnreachedConjuncts);
    return node instanceof Filter || node instanceof Join
        ? PlanRewriter.mapExpressions(node, Predicates::removeUnreachedConjuncts)
        : node;
  }

  private static Expression removeUnreachedConjuncts(Expression predicate) {
    List<Expression> conjuncts = splitConjuncts(predicate);
    List<Expression> kept = removeUnreachedConjuncts(conjuncts);
    return kept.equals(conjuncts) ? predicate : combineConjuncts(kept);
  }

  /**
   * Removes the conjuncts of a filter that can fail if another is a constant that is not TRUE, as
   * PostgreSQL does. The others stay, because they restrict scans. Otherwise the conjuncts that are
   * the same for all rows move to the front.
   */
  static List<Expression> removeUnreachedConjuncts(List<Expression> conjuncts) {
    if (conjuncts.stream()
        .noneMatch(conjunct ->
            conjunct.equals(Expressions.FALSE) || propagatesNulls(conjunct, Set.of()))) {
      return conjuncts.stream()
          .sorted(
              Comparator.comparing(
                  conjunct -> !isRowIndependent(conjunct) || Expressions.isVolatile(conjunct)))
          .toList();
    }
    List<Expression> kept = new ArrayList<>(conjuncts);
    if (kept.removeIf(conjunct -> !cannotFail(conjunct))) {
      kept.addFirst(Expressions.FALSE);
    }
    return kept;
  }

  /** Returns whether evaluating {@code expression} where no row needs it can raise an error. */
  public static boolean needsGuard(Expression expression) {
    return isRowIndependent(expression) ? expression instanceof Call : !cannotFail(expression);
  }

  /** Returns {@code expression} with NULL instead of the error of any row. */
  static Expression suppressErrors(Expression expression) {
    return needsGuard(expression)
        ? Expressions.createCall(FunctionNames.TRY, expression.type(), expression)
        : expression;
  }

  /** Returns true only if no row makes {@code expression} raise an error. */
  static boolean cannotFail(Expression expression) {
    if (!(expression instanceof Call call)
        || call.name().equals(FunctionNames.PREFILTER)
        || call.name().equals(FunctionNames.TRY)
        || isRowIndependent(call)) {
      return true;
    }
    boolean total =
        TOTAL_FUNCTIONS.contains(call.name())
            || ExpressionSimplifier.isComparison(call.name())
            || isDecimalWidening(call);
    return total && call.arguments().stream().allMatch(Predicates::cannotFail);
  }

  /**
   * Returns a predicate over {@code columns} alone that the disjunction {@code predicate} implies,
   * or TRUE. From {@code (a = 1 AND x = 2) OR (a = 3 AND x = 4)} follows {@code a = 1 OR a = 3}.
   */
  static Expression projectDisjunction(Expression predicate, Set<ColumnReference> columns) {
    if (!isCall(predicate, FunctionNames.OR)) {
      return Expressions.TRUE;
    }
    Set<Expression> projections = new LinkedHashSet<>();
    for (Expression disjunct : splitDisjuncts(predicate)) {
      List<Expression> conjuncts = splitConjuncts(disjunct);
      conjuncts.removeIf(conjunct -> !Plans.readsOnly(conjunct, columns) || !cannotFail(conjunct));
      if (conjuncts.isEmpty()) {
        return Expressions.TRUE;
      }
      projections.add(combineConjuncts(conjuncts));
    }
    return combineDisjuncts(projections);
  }

  /** Returns the {@link ColumnTest} conjuncts that hold for every row of {@code plan}. */
  static Set<Expression> collectKnownTests(LogicalPlan plan) {
    Set<Expression> tests = new LinkedHashSet<>();
    collectKnownTests(
        plan, MAX_COPIED_OPERAND_COUNT / (1 + Plans.countNodes(plan, Join.class)), tests);
    return tests;
  }

  private static void collectKnownTests(
      LogicalPlan plan, int maxOperandCount, Set<Expression> tests) {
    List<LogicalPlan> sources =
        switch (plan) {
          case LogicalPlan.Unary unary -> List.of(unary.input());
          case Join join -> Plans.getSidesWithoutNullExtension(join);
          default -> List.of();
        };
    if (plan instanceof LogicalPlan.Aggregate aggregate && aggregate.keys().isEmpty()) {
      // Its row exists even if a test of an enclosing query's column rejects all input rows.
      return;
    }
    sources.forEach(source -> collectKnownTests(source, maxOperandCount, tests));
    if (plan instanceof Filter filter) {
      splitConjuncts(filter.predicate()).stream()
          .filter(conjunct ->
              !(conjunct instanceof Call call) || call.arguments().size() <= maxOperandCount)
          .filter(conjunct -> ColumnTest.matchConjunct(conjunct) != null)
          .forEach(tests::add);
    }
  }

  private static boolean propagatesNulls(Expression expression, Set<ColumnReference> columns) {
    if (!(expression instanceof Call(String name, List<Expression> arguments, _))) {
      return expression instanceof Expression.Constant constant
          ? constant.value().isNull()
          : expression instanceof ColumnReference column && columns.contains(column);
    }
    if (name.equals(FunctionNames.IN)) {
      return propagatesNulls(arguments.getFirst(), columns);
    }
    return (STRICT_FUNCTIONS.contains(name) || ExpressionSimplifier.isComparison(name))
        && arguments.stream().anyMatch(argument -> propagatesNulls(argument, columns));
  }

  /** Returns whether {@code call} is a numeric cast that accepts every value of its argument. */
  static boolean isTotalCast(Call call) {
    if (!call.name().equals(FunctionNames.CAST)) {
      return false;
    }
    DataType source = call.getArgument(0).type();
    DataType target = call.type();
    return isDecimalWidening(call)
        || (target.equals(DataType.DOUBLE)
            && source.isNumeric()
            && source.kind() != TypeKind.NUMERIC)
        || (source.isInteger()
            && target.isInteger()
            && source.kind().compareTo(target.kind()) <= 0);
  }

  static boolean isDecimalWidening(Call call) {
    if (!call.name().equals(FunctionNames.CAST)) {
      return false;
    }
    DataType source = call.getArgument(0).type();
    DataType target = call.type();
    if (target.kind() == TypeKind.NUMERIC) {
      return source.isInteger() || source.isDecimal();
    }
    return source.kind() == TypeKind.DECIMAL
        && target.kind() == TypeKind.DECIMAL
        && target.scale() >= source.scale()
        && target.precision() - target.scale() >= source.precision() - source.scale();
  }
}
