package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.FunctionNames;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that limits a {@code value} over one side of a join by a {@code bound} over the other.
 *
 * @param isUpperBound whether it requires {@code value < bound} or {@code value <= bound}
 */
public record Inequality(
    Expression value, Expression bound, boolean isUpperBound, boolean isStrict) {
  private static final Set<String> LESS_NAMES =
      Set.of(FunctionNames.LESS, FunctionNames.LESS_OR_EQUAL);
  private static final Set<String> GREATER_NAMES =
      Set.of(FunctionNames.GREATER, FunctionNames.GREATER_OR_EQUAL);

  /** Returns {@code conjunct} as an inequality between the two sets of columns, if it is one. */
  public static @Nullable Inequality matchSides(
      Expression conjunct, Set<ColumnReference> valueColumns, Set<ColumnReference> boundColumns) {
    if (!(conjunct instanceof Call(String name, List<Expression> operands, _))
        || !(LESS_NAMES.contains(name) || GREATER_NAMES.contains(name))
        || !ComparedValues.haveCommonType(operands)) {
      return null;
    }
    Expression equality = new Call(FunctionNames.EQUAL, operands, DataType.BOOLEAN);
    return Equality.matchSides(equality, valueColumns, boundColumns) instanceof Equality sides
        ? new Inequality(
            sides.left(),
            sides.right(),
            LESS_NAMES.contains(name) == sides.left().equals(operands.getFirst()),
            name.equals(FunctionNames.LESS) || name.equals(FunctionNames.GREATER))
        : null;
  }

  Inequality withOperands(Expression newValue, Expression newBound) {
    return new Inequality(newValue, newBound, isUpperBound, isStrict);
  }

  Expression createTest() {
    String name = isStrict ? FunctionNames.LESS : FunctionNames.LESS_OR_EQUAL;
    return isUpperBound ? createPredicate(name, value, bound) : createPredicate(name, bound, value);
  }
}
