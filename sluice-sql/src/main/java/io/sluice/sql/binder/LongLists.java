package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.plan.Expression;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.NullLiteral;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds a very long list of literals as one array parameter, so that the plan's size is constant.
 */
final class LongLists {
  /** A shorter list has a parameter for each literal, with which scans also prune. */
  private static final int MIN_LITERAL_COUNT = 10_000;

  private LongLists() {}

  /**
   * Returns the array of {@code elements} if they are many literals whose comparison with {@code
   * operand} needs no rule of its own, such as those of decimals and of padding. Otherwise returns
   * null.
   *
   * @param stringType the type that the context gives a string literal
   */
  static @Nullable Expression bindArray(
      BindContext context, Expression operand, List<ExpressionNode> elements, DataType stringType) {
    List<ExpressionNode> nodes =
        elements.stream().filter(node -> !(node instanceof NullLiteral)).toList();
    TypeResolver types = context.getTypes();
    if (nodes.size() < MIN_LITERAL_COUNT
        || !isPlain(operand.type())
        || types.getDisplayForms().hasForm(operand)
        || types.getNameValues().isName(operand)) {
      return null;
    }
    BitSet negatedIndexes = new BitSet();
    DataType elementType = operand.type();
    int firstIndex = findLiteral(nodes.getFirst()) instanceof Literal first ? first.index() : -1;
    for (int index = 0; index < nodes.size(); index++) {
      Literal literal = findLiteral(nodes.get(index));
      if (literal == null || firstIndex < 0 || literal.index() != firstIndex + index) {
        return null;
      }
      DataType type = literal.numeric() ? NumericLiterals.inferType(literal.text()) : stringType;
      if (literal.numeric()
          ? !type.isInteger() || !operand.type().isInteger()
          : !type.equals(operand.type())) {
        return null;
      }
      if (literal.numeric() && type.kind().compareTo(elementType.kind()) > 0) {
        elementType = type;
      }
      negatedIndexes.set(index, nodes.get(index) instanceof OperatorCall);
    }
    return context
        .getParameters()
        .bindLiteralArray(
            new ParameterSource.LiteralArray(
                firstIndex,
                nodes.size(),
                negatedIndexes,
                nodes.size() < elements.size(),
                elementType));
  }

  private static boolean isPlain(DataType type) {
    return type.isInteger()
        || type.isDateOrTimestamp()
        || type.equals(DataType.TEXT)
        || type.kind() == TypeKind.UUID;
  }

  private static @Nullable Literal findLiteral(ExpressionNode node) {
    return switch (node) {
      case Literal literal -> literal;
      case OperatorCall(String symbol, List<ExpressionNode> operands, _)
          when symbol.equals("-")
              && operands.size() == 1
              && operands.getFirst() instanceof Literal literal
              && literal.numeric() ->
          literal;
      default -> null;
    };
  }
}
