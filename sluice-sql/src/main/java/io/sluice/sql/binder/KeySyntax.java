package io.sluice.sql.binder;

import io.sluice.columnar.PostgresType;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Between;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.FieldAccess;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.Logical;
import io.sluice.sql.ast.ExpressionNode.Not;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.Placeholder;
import io.sluice.sql.ast.SyntaxEquality;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the syntax of two expressions that have equal bindings. PostgreSQL's analysis keeps
 * apart what the binder lowers to one form, such as {@code position} and {@code strpos}.
 */
final class KeySyntax {
  private static final Set<PostgresType> INTEGER_TYPES =
      Set.of(PostgresType.INT2, PostgresType.INT4, PostgresType.INT8);

  private KeySyntax() {}

  /** Returns whether both use the same functions, operators and predicates at every depth. */
  static boolean haveSameConstructs(@Nullable Object first, @Nullable Object second) {
    Object left = expandBetween(first);
    Object right = expandBetween(second);
    if (left instanceof Cast cast) {
      return haveSameConstructs(
          cast.operand(), right instanceof Cast other ? other.operand() : right);
    }
    if (right instanceof Cast cast) {
      return haveSameConstructs(left, cast.operand());
    }
    if (isLeaf(left) || isLeaf(right)) {
      return left != null && right != null;
    }
    return isInfixNegation(left) == isInfixNegation(right)
        && listCastOperands(left).equals(listCastOperands(right))
        && SyntaxEquality.compareChildren(left, right, KeySyntax::haveSameConstructs);
  }

  /**
   * Returns the indexes of an operator's operands that are cast to an integer type. PostgreSQL has
   * operators for each pair of these types, where the binder adds a cast.
   */
  private static List<Integer> listCastOperands(@Nullable Object node) {
    return node instanceof OperatorCall call
        ? IntStream.range(0, call.operands().size())
            .filter(index -> call.operands().get(index) instanceof Cast cast && isInteger(cast))
            .boxed()
            .toList()
        : List.of();
  }

  private static boolean isInteger(Cast cast) {
    return PostgresType.findByName(cast.type().name()) instanceof PostgresType type
        && INTEGER_TYPES.contains(type);
  }

  /** The parser turns NOT IN and the like into a negation at the position of its operand. */
  static boolean isInfixNegation(@Nullable Object node) {
    return node instanceof Not not && not.position() == not.operand().position();
  }

  /** Returns whether these are the two negations of one BETWEEN, whose bindings differ. */
  static boolean negatesRangeDifferently(ExpressionNode left, ExpressionNode right) {
    return left instanceof Not(Between _, _)
        && isInfixNegation(left) != isInfixNegation(right)
        && SyntaxEquality.isEquivalent(left, right);
  }

  /** The bindings have compared these. A name may stand for a merged column or a JSON member. */
  private static boolean isLeaf(@Nullable Object node) {
    return node instanceof ColumnName
        || node instanceof FieldAccess
        || node instanceof Literal
        || node instanceof Placeholder;
  }

  /** PostgreSQL, too, replaces BETWEEN with two comparisons. */
  static @Nullable Object expandBetween(@Nullable Object node) {
    Object test = node instanceof Not not && isInfixNegation(not) ? not.operand() : node;
    if (!(test instanceof Between between) || between.symmetric()) {
      return node;
    }
    boolean isNegated = node instanceof Not;
    List<ExpressionNode> comparisons =
        List.of(
            new OperatorCall(
                isNegated ? "<" : ">=",
                List.of(between.operand(), between.lower()),
                between.position()),
            new OperatorCall(
                isNegated ? ">" : "<=",
                List.of(between.operand(), between.upper()),
                between.position()));
    return new Logical(!isNegated, comparisons, between.position());
  }
}
