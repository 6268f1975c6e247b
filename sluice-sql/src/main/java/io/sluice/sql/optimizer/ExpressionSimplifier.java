package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.combineDisjuncts;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.isRowIndependent;
import static io.sluice.plan.Expressions.isVolatile;
import static io.sluice.plan.Expressions.rewriteBottomUp;
import static io.sluice.plan.Expressions.splitConjuncts;
import static io.sluice.plan.Expressions.splitDisjuncts;
import static io.sluice.plan.FunctionNames.AND;
import static io.sluice.plan.FunctionNames.EQUAL;
import static io.sluice.plan.FunctionNames.GREATER;
import static io.sluice.plan.FunctionNames.GREATER_OR_EQUAL;
import static io.sluice.plan.FunctionNames.IS_NOT_NULL;
import static io.sluice.plan.FunctionNames.IS_NULL;
import static io.sluice.plan.FunctionNames.LESS;
import static io.sluice.plan.FunctionNames.LESS_OR_EQUAL;
import static io.sluice.plan.FunctionNames.NOT;
import static io.sluice.plan.FunctionNames.NOT_EQUAL;
import static io.sluice.plan.FunctionNames.OR;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.sql.budget.PlanningBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings predicates into the form that the other rewrites expect: negations at the leaves, flat
 * ANDs and ORs, conjuncts common to an OR outside it, and fixed values on the right of comparisons.
 * Every rule holds in three-valued logic.
 */
public final class ExpressionSimplifier {
  private static final Map<String, String> NEGATIONS =
      Map.of(
          EQUAL, NOT_EQUAL,
          NOT_EQUAL, EQUAL,
          LESS, GREATER_OR_EQUAL,
          GREATER_OR_EQUAL, LESS,
          GREATER, LESS_OR_EQUAL,
          LESS_OR_EQUAL, GREATER,
          IS_NULL, IS_NOT_NULL,
          IS_NOT_NULL, IS_NULL);

  /** The comparison that gives the same result with its arguments exchanged. */
  private static final Map<String, String> CONVERSES =
      Map.of(
          EQUAL, EQUAL,
          NOT_EQUAL, NOT_EQUAL,
          LESS, GREATER,
          GREATER, LESS,
          LESS_OR_EQUAL, GREATER_OR_EQUAL,
          GREATER_OR_EQUAL, LESS_OR_EQUAL);

  private ExpressionSimplifier() {}

  static Expression simplifyExpression(Expression expression) {
    return rewriteBottomUp(
        expression, node -> node instanceof Call call ? simplifyCall(call) : node);
  }

  /** Returns the comparison or NULL test that negates the function {@code name}, or null. */
  public static @Nullable String findNegation(String name) {
    return NEGATIONS.get(name);
  }

  static boolean isComparison(String name) {
    return CONVERSES.containsKey(name);
  }

  /** Keeps the first of equal conjuncts, and every volatile one. */
  static List<Expression> removeRepetitions(Collection<Expression> conjuncts) {
    Set<Expression> seen = new HashSet<>();
    return conjuncts.stream()
        .filter(conjunct -> seen.add(conjunct) || isVolatile(conjunct))
        .toList();
  }

  private static Expression simplifyCall(Call call) {
    PlanningBudget.checkDeadline();
    return switch (call.name()) {
      case AND -> combineConjuncts(removeRepetitions(splitConjuncts(call)));
      case OR -> factorDisjunction(call);
      case NOT -> negatePredicate(call.getArgument(0));
      default -> isComparison(call.name()) ? orientComparison(call) : call;
    };
  }

  private static Expression negatePredicate(Expression predicate) {
    if (predicate instanceof Call call) {
      String negation = NEGATIONS.get(call.name());
      if (negation != null) {
        return new Call(negation, call.arguments(), DataType.BOOLEAN);
      }
      if (call.name().equals(NOT)) {
        return call.getArgument(0);
      }
      if (call.name().equals(AND) || call.name().equals(OR)) {
        List<Expression> negated =
            call.arguments().stream().map(ExpressionSimplifier::negatePredicate).toList();
        return simplifyCall(
            new Call(call.name().equals(AND) ? OR : AND, negated, DataType.BOOLEAN));
      }
    }
    return createPredicate(NOT, predicate);
  }

  /** Turns {@code (a AND b) OR (a AND c)} into {@code a AND (b OR c)}. */
  private static Expression factorDisjunction(Call disjunction) {
    List<Expression> disjuncts = splitDisjuncts(disjunction);
    if (disjuncts.size() < 2 || isVolatile(disjunction)) {
      return combineDisjuncts(disjuncts);
    }
    Set<Expression> common = new LinkedHashSet<>(splitConjuncts(disjuncts.getFirst()));
    disjuncts.forEach(disjunct -> common.retainAll(new HashSet<>(splitConjuncts(disjunct))));
    // A conjunct that can fail may depend on the conjuncts before it.
    common.removeIf(conjunct -> !Predicates.cannotFail(conjunct));
    List<Expression> remainders = new ArrayList<>();
    for (Expression disjunct : disjuncts) {
      List<Expression> remainder = splitConjuncts(disjunct);
      remainder.removeAll(common);
      if (remainder.isEmpty()) {
        return combineConjuncts(common);
      }
      remainders.add(combineConjuncts(remainder));
    }
    common.add(combineDisjuncts(remainders));
    return combineConjuncts(common);
  }

  private static Expression orientComparison(Call comparison) {
    Expression left = comparison.getArgument(0);
    Expression right = comparison.getArgument(1);
    return isRowIndependent(left) && !isRowIndependent(right)
        ? CastUnwrapper.createComparison(
            Objects.requireNonNull(CONVERSES.get(comparison.name())), right, left)
        : CastUnwrapper.createComparison(comparison.name(), left, right);
  }
}
