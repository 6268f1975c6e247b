package io.sluice.plan;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Builds, inspects and rewrites {@link Expression}s. */
public final class Expressions {
  public static final Expression TRUE = new Constant(Values.TRUE, DataType.BOOLEAN);
  public static final Expression FALSE = new Constant(Values.FALSE, DataType.BOOLEAN);

  private static final Set<String> VOLATILE_FUNCTIONS = Set.of("random", "gen_random_uuid");

  private Expressions() {}

  public static Expression createNull(DataType type) {
    return new Constant(Values.NULL, type);
  }

  public static Expression createBigint(long value) {
    return new Constant(Value.fromLong(value), DataType.BIGINT);
  }

  public static Call createCall(String name, DataType type, Expression... arguments) {
    return new Call(name, List.of(arguments), type);
  }

  /** Returns {@code value}, with a cast unless it has {@code type}. */
  public static Expression convertType(Expression value, DataType type) {
    return value.type().equals(type) ? value : createCall(FunctionNames.CAST, type, value);
  }

  /** Creates a call that returns a boolean. */
  public static Call createPredicate(String name, Expression... arguments) {
    return createCall(name, DataType.BOOLEAN, arguments);
  }

  public static boolean isCall(Expression expression, String name) {
    return expression instanceof Call call && call.name().equals(name);
  }

  /** Returns the operands of nested ANDs, without those that are TRUE. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    return splitOperands(predicate, FunctionNames.AND, TRUE);
  }

  /** Returns the operands of nested ORs, without those that are FALSE. */
  public static List<Expression> splitDisjuncts(Expression predicate) {
    return splitOperands(predicate, FunctionNames.OR, FALSE);
  }

  /** Returns the AND of {@code conjuncts}, which is TRUE if there are none. */
  public static Expression combineConjuncts(Collection<Expression> conjuncts) {
    return combineOperands(conjuncts, FunctionNames.AND, TRUE);
  }

  /** Returns the OR of {@code disjuncts}, which is FALSE if there are none. */
  public static Expression combineDisjuncts(Collection<Expression> disjuncts) {
    return combineOperands(disjuncts, FunctionNames.OR, FALSE);
  }

  /** Returns the columns that {@code expression} reads, in order of first use. */
  public static Set<ColumnReference> collectColumns(Expression expression) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  public static void collectColumns(Expression expression, Set<ColumnReference> columns) {
    if (expression instanceof ColumnReference column) {
      columns.add(column);
    } else if (expression instanceof Call call) {
      call.arguments().forEach(argument -> collectColumns(argument, columns));
    }
  }

  /** Returns whether {@code expression} may give different results for the same row. */
  public static boolean isVolatile(Expression expression) {
    return expression instanceof Call call
        && (isVolatileFunction(call.name())
            || call.arguments().stream().anyMatch(Expressions::isVolatile));
  }

  public static boolean isVolatileFunction(String name) {
    return VOLATILE_FUNCTIONS.contains(name);
  }

  /**
   * Returns false only if {@code expression} has the same value in all sessions. The time zone
   * affects {@code timestamptz} and literals such as {@code 'today'}, and {@code
   * extra_float_digits} the text of floating-point numbers.
   */
  public static boolean dependsOnSession(Expression expression) {
    DataType type = expression.type().getScalarType();
    if (!(expression instanceof Call call)) {
      return type.isDateOrTimestamp() || type.kind() == TypeKind.TIME;
    }
    boolean formatsFloat =
        type.getLayout() == Layout.BYTES
            && call.arguments().stream()
                .anyMatch(each -> each.type().getScalarType().isFloatingPoint());
    return formatsFloat
        || type.kind() == TypeKind.TIMESTAMPTZ
        || call.arguments().stream().anyMatch(Expressions::dependsOnSession);
  }

  /** Returns whether {@code expression} has one value for a whole execution. */
  public static boolean isRowIndependent(Expression expression) {
    if (!(expression instanceof Call call)) {
      return !(expression instanceof ColumnReference);
    }
    for (Expression argument : call.arguments()) {
      if (!isRowIndependent(argument)) {
        return false;
      }
    }
    return !isVolatileFunction(call.name());
  }

  /** Returns the number of calls, columns, parameters and constants in {@code expression}. */
  public static int countNodes(Expression expression) {
    return expression instanceof Call call
        ? 1 + call.arguments().stream().mapToInt(Expressions::countNodes).sum()
        : 1;
  }

  /** Applies {@code rewriter} to every subexpression, arguments first. */
  public static Expression rewriteBottomUp(
      Expression expression, UnaryOperator<Expression> rewriter) {
    if (expression instanceof Call(String name, List<Expression> arguments, DataType type)) {
      List<Expression> rewritten = new ArrayList<>(arguments.size());
      arguments.forEach(argument -> rewritten.add(rewriteBottomUp(argument, rewriter)));
      return rewriter.apply(new Call(name, rewritten, type));
    }
    return rewriter.apply(expression);
  }

  /** Replaces every column reference with the result of {@code replacement}. */
  public static Expression replaceColumns(
      Expression expression, Function<ColumnReference, ? extends Expression> replacement) {
    return rewriteBottomUp(
        expression,
        node -> node instanceof ColumnReference column ? replacement.apply(column) : node);
  }

  public static List<DataType> getTypes(Collection<? extends Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  private static List<Expression> splitOperands(
      Expression predicate, String name, Expression identity) {
    List<Expression> operands = new ArrayList<>();
    if (predicate instanceof Call call && call.name().equals(name)) {
      call.arguments().forEach(operand -> operands.addAll(splitOperands(operand, name, identity)));
    } else if (!predicate.equals(identity)) {
      operands.add(predicate);
    }
    return operands;
  }

  private static Expression combineOperands(
      Collection<Expression> operands, String name, Expression identity) {
    return switch (operands.size()) {
      case 0 -> identity;
      case 1 -> operands.iterator().next();
      default -> new Call(name, List.copyOf(operands), DataType.BOOLEAN);
    };
  }
}
