package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.ast.ExpressionNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Tracks the values whose type in PostgreSQL is {@code numeric(p, s)}, and not plain {@code
 * numeric}. The data type does not tell, because a literal or a sum also has a fixed scale.
 */
final class DeclaredPrecisions {
  private static final Set<String> BRANCHING_FUNCTIONS =
      Set.of(FunctionNames.CASE, FunctionNames.COALESCE, "array", "greatest", "least");

  private final Set<Expression> values = new HashSet<>();

  /**
   * The types of the nodes that have a declared precision. A cast that changes no value adds or
   * removes a precision, but is absent from the bound expression.
   */
  private final IdentityHashMap<ExpressionNode, DataType> nodeTypes = new IdentityHashMap<>();

  /** Notes that {@code node}, whose operands are already recorded, is bound to {@code value}. */
  void recordNode(ExpressionNode node, Expression value) {
    DataType type = value.type().getScalarType();
    if (type.isDecimal() && hasNodePrecision(node, value)) {
      nodeTypes.put(node, type);
    }
  }

  /** Returns whether {@code node}, bound to the decimal {@code value}, has a declared precision. */
  boolean hasNodePrecision(ExpressionNode node, Expression value) {
    return switch (node) {
      case ExpressionNode.Cast cast -> !cast.type().modifiers().isEmpty();
      case ExpressionNode.Case caseNode ->
          caseNode.otherwise() instanceof ExpressionNode otherwise
              && hasSamePrecision(otherwise, value)
              && caseNode.clauses().stream()
                  .allMatch(clause -> hasSamePrecision(clause.result(), value));
      case ExpressionNode.FunctionCall call when BRANCHING_FUNCTIONS.contains(call.name()) ->
          call.arguments().stream().allMatch(argument -> hasSamePrecision(argument, value));
      case ExpressionNode.FunctionCall call when call.name().equals("nullif") ->
          hasSamePrecision(call.arguments().getFirst(), value);
      case ExpressionNode.ArrayConstructor array ->
          array.elements().stream().allMatch(element -> hasSamePrecision(element, value));
      case ExpressionNode.Subscript subscript -> hasSamePrecision(subscript.operand(), value);
      case ExpressionNode.Slice slice -> hasSamePrecision(slice.operand(), value);
      default -> hasPrecision(value);
    };
  }

  private boolean hasSamePrecision(ExpressionNode operand, Expression result) {
    return result.type().getScalarType().equals(nodeTypes.get(operand));
  }

  /** Notes that {@code value}, if it consists of decimals, has a declared precision. */
  void declarePrecision(Expression value) {
    if (value.type().getScalarType().isDecimal()) {
      values.add(value);
    }
  }

  /** Notes that {@code column} has the values of all {@code sources}, which have its data type. */
  void combinePrecisions(List<? extends Expression> sources, Expression column) {
    setPrecision(column, sources.stream().allMatch(this::hasPrecision));
  }

  /** Notes that {@code columns} have the values of all {@code rows}, which are already recorded. */
  void combineNodeRows(List<List<ExpressionNode>> rows, List<? extends Expression> columns) {
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      Expression column = columns.get(index);
      setPrecision(
          column, rows.stream().allMatch(row -> hasSamePrecision(row.get(columnIndex), column)));
    }
  }

  void setPrecision(Expression column, boolean isDeclared) {
    if (isDeclared) {
      values.add(column);
    } else {
      values.remove(column);
    }
  }

  /** Notes that {@code columns} have the values of all {@code rows}. */
  void combineRows(
      List<? extends List<? extends Expression>> rows, List<? extends Expression> columns) {
    for (int index = 0; index < columns.size(); index++) {
      List<Expression> sources = new ArrayList<>();
      for (List<? extends Expression> row : rows) {
        sources.add(row.get(index));
      }
      combinePrecisions(sources, columns.get(index));
    }
  }

  boolean hasPrecision(Expression value) {
    return value.type().getScalarType().isDecimal()
        && (values.contains(value)
            || (value instanceof Expression.Call call && keepsPrecision(call)));
  }

  private boolean keepsPrecision(Expression.Call call) {
    return BRANCHING_FUNCTIONS.contains(call.name())
        && call.arguments().stream()
            .filter(argument -> argument.type().isDecimal())
            .allMatch(this::hasPrecision);
  }
}
