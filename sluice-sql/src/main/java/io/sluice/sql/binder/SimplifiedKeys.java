package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.sql.budget.PlanningBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses the expressions that equal a key of grouping sets only after both are simplified.
 * PostgreSQL reads the key for them, which is NULL in other rows than a value from the other keys.
 */
final class SimplifiedKeys {
  private final GroupingKeyMatcher keyMatcher;
  private final KeySimplifier simplifier;
  private final Map<ColumnReference, Expression> keysByColumn = new HashMap<>();
  private boolean hasComputedKey;

  SimplifiedKeys(BindContext context, GroupingKeyMatcher keyMatcher) {
    this.keyMatcher = keyMatcher;
    this.simplifier = new KeySimplifier(context.getParameters());
  }

  /** Adds {@code key}, whose value after grouping is {@code column}. */
  void addKey(Expression key, ColumnReference column) {
    Expression simplified = simplifier.simplifyExpression(key);
    if (Expressions.isRowIndependent(simplified) || Expressions.isVolatile(simplified)) {
      return;
    }
    if (isKey(simplified)) {
      throw QueryException.createUnsupported(
          "two keys of grouping sets that are equal once they are simplified");
    }
    keysByColumn.put(column, simplified);
    hasComputedKey |= simplified instanceof Call;
  }

  /** Fails with 0A000 if a call in {@code grouped}, which reads the keys' columns, is a key. */
  void rejectMatches(Expression grouped) {
    if (hasComputedKey) {
      rejectSimplified(grouped);
      rejectNegatedOperands(grouped);
    }
  }

  /** PostgreSQL's analysis may find a key below a NOT, before its planner removes that. */
  private void rejectNegatedOperands(Expression expression) {
    if (expression instanceof Call call) {
      if (call.name().equals(FunctionNames.NOT)) {
        rejectSimplified(call.getArgument(0));
      }
      call.arguments().forEach(this::rejectNegatedOperands);
    }
  }

  private void rejectSimplified(Expression expression) {
    if (simplifier.simplifyExpression(expression) instanceof Call call) {
      rejectCall(call);
    }
  }

  private void rejectCall(Call call) {
    if (isKey(
        Expressions.replaceColumns(call, column -> keysByColumn.getOrDefault(column, column)))) {
      throw QueryException.createUnsupported(
          "an expression that equals a key of grouping sets only once both are simplified");
    }
    rejectArguments(call);
  }

  private void rejectArguments(Call call) {
    for (Expression argument : call.arguments()) {
      if (argument instanceof Call operand) {
        if (keyMatcher.isAddedWidening(call, operand)) {
          rejectArguments(operand);
        } else {
          rejectCall(operand);
        }
      }
    }
  }

  private boolean isKey(Expression simplified) {
    PlanningBudget.checkDeadline();
    return keysByColumn.values().stream()
        .anyMatch(key -> keyMatcher.areEqualSimplified(key, simplified));
  }
}
