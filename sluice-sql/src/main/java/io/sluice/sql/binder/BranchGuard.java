package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One test on the way to a branch of CASE or COALESCE, or to an operand of AND or OR. A subquery in
 * that branch is joined with all rows, so it needs these tests to raise no error for the rows that
 * take another branch.
 *
 * @param expected whether {@code condition} is TRUE for the rows that reach the branch
 * @param isLogical whether the test is an operand of AND or OR
 * @param previous the test that is evaluated before this one
 */
record BranchGuard(
    Expression condition, boolean expected, boolean isLogical, @Nullable BranchGuard previous) {
  /**
   * Returns the predicate that evaluates the tests in order, and is never NULL. Of the logical
   * ones, it has only the last {@code maxLogicalCount}.
   */
  Expression buildPredicate(int maxLogicalCount) {
    int logicalCount = 0;
    List<Expression> arguments = new ArrayList<>(List.of(Expressions.TRUE));
    for (BranchGuard guard = this; guard != null; guard = guard.previous) {
      // Omitting a test only lets more rows evaluate the subquery.
      if ((!guard.isLogical || logicalCount++ < maxLogicalCount)
          && !Expressions.isVolatile(guard.condition)) {
        arguments.add(Expressions.FALSE);
        arguments.add(
            guard.expected
                ? PredicateBinder.negatePredicate(
                    Expressions.createPredicate(
                        FunctionNames.COALESCE, guard.condition, Expressions.FALSE))
                : guard.condition);
      }
    }
    return arguments.size() == 1
        ? Expressions.TRUE
        : new Expression.Call(
            FunctionNames.CASE, List.copyOf(arguments.reversed()), DataType.BOOLEAN);
  }
}
