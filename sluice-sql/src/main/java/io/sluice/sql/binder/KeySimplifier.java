package io.sluice.sql.binder;

import static io.sluice.plan.Expressions.FALSE;
import static io.sluice.plan.Expressions.TRUE;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.FunctionNames.AND;
import static io.sluice.plan.FunctionNames.CASE;
import static io.sluice.plan.FunctionNames.COALESCE;
import static io.sluice.plan.FunctionNames.EQUAL;
import static io.sluice.plan.FunctionNames.IN;
import static io.sluice.plan.FunctionNames.IS_NOT_DISTINCT_FROM;
import static io.sluice.plan.FunctionNames.IS_NULL;
import static io.sluice.plan.FunctionNames.NOT;
import static io.sluice.plan.FunctionNames.NOT_EQUAL;
import static io.sluice.plan.FunctionNames.OR;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.optimizer.ExpressionSimplifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Simplifies an expression as PostgreSQL's planner does before it looks for the keys of grouping
 * sets in it. The result is only compared, and never evaluated.
 */
final class KeySimplifier {
  private static final Map<String, String> PATTERN_NEGATIONS =
      Map.of("~", "!~", "!~", "~", "~*", "!~*", "!~*", "~*");

  private final ParameterTable parameters;

  KeySimplifier(ParameterTable parameters) {
    this.parameters = parameters;
  }

  Expression simplifyExpression(Expression expression) {
    return Expressions.rewriteBottomUp(
        expression, node -> node instanceof Call call ? simplifyCall(call) : node);
  }

  private Expression simplifyCall(Call call) {
    PlanningBudget.checkDeadline();
    if (call.arguments().stream().noneMatch(Call.class::isInstance)
        && parameters.readConstant(call) instanceof Value value) {
      return new Constant(value, call.type());
    }
    return switch (call.name()) {
      case AND, OR -> flattenConnective(call.name(), call.arguments());
      case NOT -> negatePredicate(call.getArgument(0));
      case EQUAL, NOT_EQUAL -> removeBooleanOperand(call);
      case IS_NOT_DISTINCT_FROM -> convertNullComparison(call);
      case IN -> expandList(call);
      case "any =", "all <>" -> convertConstantArray(call);
      case CASE -> removeConstantConditions(call);
      case COALESCE -> removeUnusedAlternatives(call);
      default -> inlineFunction(call);
    };
  }

  private static Expression flattenConnective(String name, List<Expression> operands) {
    Call call = new Call(name, operands, DataType.BOOLEAN);
    if (name.equals(AND)) {
      return operands.contains(FALSE)
          ? FALSE
          : Expressions.combineConjuncts(Expressions.splitConjuncts(call));
    }
    return operands.contains(TRUE)
        ? TRUE
        : Expressions.combineDisjuncts(Expressions.splitDisjuncts(call));
  }

  private static Expression negatePredicate(Expression predicate) {
    if (!(predicate instanceof Call(String name, List<Expression> arguments, DataType type))) {
      return createPredicate(NOT, predicate);
    }
    if (name.equals(NOT)) {
      return arguments.getFirst();
    }
    if (name.equals(AND) || name.equals(OR)) {
      return flattenConnective(
          name.equals(AND) ? OR : AND,
          arguments.stream().map(KeySimplifier::negatePredicate).toList());
    }
    // A quantified comparison has a name such as "any =".
    String quantifier = name.startsWith("any ") ? "all " : name.startsWith("all ") ? "any " : "";
    String operator = name.substring(quantifier.length());
    String negation =
        PATTERN_NEGATIONS.containsKey(name)
            ? PATTERN_NEGATIONS.get(name)
            : ExpressionSimplifier.findNegation(operator);
    return negation == null
        ? createPredicate(NOT, predicate)
        : new Call(quantifier + negation, arguments, type);
  }

  /** Turns {@code b = true} into {@code b}, and {@code b = false} into {@code NOT b}. */
  private Expression removeBooleanOperand(Call comparison) {
    for (int index = 0; index < 2; index++) {
      Expression operand = comparison.getArgument(index);
      if (operand.type().equals(DataType.BOOLEAN)
          && parameters.readConstant(operand) instanceof Value value
          && !value.isNull()) {
        Expression other = comparison.getArgument(1 - index);
        boolean isTrue = new Constant(value, DataType.BOOLEAN).equals(TRUE);
        return isTrue == comparison.name().equals(EQUAL) ? other : negatePredicate(other);
      }
    }
    return comparison;
  }

  private static Expression convertNullComparison(Call comparison) {
    List<Expression> values =
        comparison.arguments().stream().filter(each -> !isNull(each)).toList();
    return values.size() == 1 ? createPredicate(IS_NULL, values.getFirst()) : comparison;
  }

  private Expression convertConstantArray(Call test) {
    if (!(parameters.readElements(test.getArgument(1)) instanceof List<Expression> elements)) {
      return test;
    }
    List<Expression> arguments = new ArrayList<>(elements);
    arguments.addFirst(test.getArgument(0));
    Expression membership = expandList(new Call(IN, arguments, test.type()));
    return test.name().equals("any =") ? membership : negatePredicate(membership);
  }

  /** Only the items that read no column stay in a list, and only if there are several. */
  private static Expression expandList(Call test) {
    Expression operand = test.getArgument(0);
    List<Expression> items = new ArrayList<>(test.arguments().subList(1, test.arguments().size()));
    List<Expression> constants = items.stream().filter(Expressions::isRowIndependent).toList();
    List<Expression> tests = new ArrayList<>();
    if (constants.size() > 1) {
      items.removeIf(Expressions::isRowIndependent);
      tests.add(
          new Call(
              IN, Stream.concat(Stream.of(operand), constants.stream()).toList(), test.type()));
    }
    items.forEach(item -> tests.add(createPredicate(EQUAL, operand, item)));
    return Expressions.combineDisjuncts(tests);
  }

  private static Expression removeConstantConditions(Call call) {
    List<Expression> arguments = new ArrayList<>();
    Expression defaultResult = call.arguments().getLast();
    for (int index = 0; index + 1 < call.arguments().size(); index += 2) {
      Expression condition = call.getArgument(index);
      if (condition.equals(TRUE)) {
        defaultResult = call.getArgument(index + 1);
        break;
      }
      if (!(condition instanceof Constant)) {
        arguments.addAll(call.arguments().subList(index, index + 2));
      }
    }
    arguments.add(defaultResult);
    return arguments.size() == 1 ? defaultResult : new Call(CASE, arguments, call.type());
  }

  private static Expression removeUnusedAlternatives(Call call) {
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (!isNull(argument)) {
        arguments.add(argument);
        if (!(argument instanceof Call) && Expressions.isRowIndependent(argument)) {
          break;
        }
      }
    }
    return new Call(COALESCE, arguments.isEmpty() ? call.arguments() : arguments, call.type());
  }

  /** PostgreSQL defines these functions in SQL, and replaces their calls with the definitions. */
  private static Expression inlineFunction(Call call) {
    int argumentCount = call.arguments().size();
    return switch (call.name()) {
      case "round", "trunc" ->
          argumentCount == 1 && call.type().isDecimal()
              ? appendArgument(call, TypeResolver.createInteger(0))
              : call;
      case "lpad", "rpad" ->
          argumentCount == 2 ? appendArgument(call, TypeResolver.createText(" ")) : call;
      case "||", "quote_literal", "quote_nullable" ->
          call.type().equals(DataType.TEXT)
              ? new Call(
                  call.name(),
                  call.arguments().stream()
                      .map(argument -> Expressions.convertType(argument, DataType.TEXT))
                      .toList(),
                  call.type())
              : call;
      case "date_part" ->
          call.getArgument(1).type().equals(DataType.DATE)
              ? Expressions.createCall(
                  call.name(),
                  call.type(),
                  call.getArgument(0),
                  Expressions.convertType(call.getArgument(1), DataType.TIMESTAMP))
              : call;
      case "+" ->
          argumentCount == 2 && hasTimeLast(call)
              ? new Call("+", call.arguments().reversed(), call.type())
              : call;
      default -> call;
    };
  }

  private static boolean hasTimeLast(Call sum) {
    DataType lastType = sum.getArgument(1).type();
    return lastType.isDateOrTimestamp()
        || (lastType.kind() == TypeKind.TIME && sum.type().kind() == TypeKind.TIME);
  }

  private static Call appendArgument(Call call, Expression argument) {
    return new Call(
        call.name(),
        Stream.concat(call.arguments().stream(), Stream.of(argument)).toList(),
        call.type());
  }

  private static boolean isNull(Expression expression) {
    return expression instanceof Constant constant && constant.value().isNull();
  }
}
