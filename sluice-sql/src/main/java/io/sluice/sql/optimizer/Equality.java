package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.collectColumns;
import static io.sluice.plan.Expressions.isCall;
import static io.sluice.plan.Expressions.isVolatile;
import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that equates an expression over one side of a join with one over the other side.
 *
 * @param nullsMatch whether the conjunct is IS NOT DISTINCT FROM
 */
public record Equality(Expression left, Expression right, boolean nullsMatch) {

  /** Returns {@code conjunct} as an equality between the two sets of columns, if it is one. */
  public static @Nullable Equality matchSides(
      Expression conjunct, Set<ColumnReference> leftColumns, Set<ColumnReference> rightColumns) {
    boolean nullsMatch = isCall(conjunct, FunctionNames.IS_NOT_DISTINCT_FROM);
    if (!(nullsMatch || isCall(conjunct, FunctionNames.EQUAL)) || isVolatile(conjunct)) {
      return null;
    }
    Expression first = ((Call) conjunct).getArgument(0);
    Expression second = ((Call) conjunct).getArgument(1);
    if (isOver(first, leftColumns) && isOver(second, rightColumns)) {
      return new Equality(first, second, nullsMatch);
    }
    if (isOver(second, leftColumns) && isOver(first, rightColumns)) {
      return new Equality(second, first, nullsMatch);
    }
    return null;
  }

  /** Returns the equalities between the inputs of {@code join} in its condition. */
  public static List<Equality> listEqualities(Join join) {
    Set<ColumnReference> leftColumns = Plans.getOutputSet(join.left());
    Set<ColumnReference> rightColumns = Plans.getOutputSet(join.right());
    return splitConjuncts(join.condition()).stream()
        .map(conjunct -> matchSides(conjunct, leftColumns, rightColumns))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the conjuncts of the condition of {@code join} that {@link #listEqualities} omits. */
  public static List<Expression> listResidualConjuncts(Join join) {
    Set<ColumnReference> leftColumns = Plans.getOutputSet(join.left());
    Set<ColumnReference> rightColumns = Plans.getOutputSet(join.right());
    return splitConjuncts(join.condition()).stream()
        .filter(conjunct -> matchSides(conjunct, leftColumns, rightColumns) == null)
        .toList();
  }

  /**
   * Returns whether {@code plan} or {@code conjuncts} has a join key for each of {@code first} and
   * {@code second}, which are relations in {@code plan}.
   */
  static boolean hasKeysOfBoth(
      LogicalPlan plan, List<Expression> conjuncts, LogicalPlan first, LogicalPlan second) {
    List<Expression> candidates = new ArrayList<>(conjuncts);
    Plans.listExpressions(plan).forEach(each -> candidates.addAll(splitConjuncts(each)));
    return Stream.of(first, second)
        .allMatch(relation -> {
          Set<ColumnReference> columns = Plans.getOutputSet(relation);
          Set<ColumnReference> others = Plans.getOutputSet(plan);
          others.removeAll(columns);
          return candidates.stream().anyMatch(each -> matchSides(each, columns, others) != null);
        });
  }

  private static boolean isOver(Expression expression, Set<ColumnReference> columns) {
    Set<ColumnReference> read = collectColumns(expression);
    return !read.isEmpty() && columns.containsAll(read);
  }
}
