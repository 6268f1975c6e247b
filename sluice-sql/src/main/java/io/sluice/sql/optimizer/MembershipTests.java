package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.combineConjuncts;
import static io.sluice.plan.Expressions.createPredicate;
import static io.sluice.plan.Expressions.splitConjuncts;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.function.comparison.ComparisonFunctions;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns disjunctions that equate the same expressions with many constants into hashed membership
 * tests, and likewise their negations. A list of row values is bound as such a disjunction, and
 * ORMs generate them. This runs last, because the other rewrites take disjunctions apart.
 */
final class MembershipTests {
  /** Fewer vectorized comparisons cost no more than a hash lookup. */
  private static final int MIN_ITEM_COUNT = 8;

  private MembershipTests() {}

  /** An operand that compares {@code fields} with {@code values}. Any other has no fields. */
  private record Item(Expression source, List<Expression> fields, List<Expression> values) {}

  static LogicalPlan convertDisjunctions(LogicalPlan plan) {
    return PlanRewriter.mapAllExpressions(
        plan,
        expression ->
            Expressions.rewriteBottomUp(
                expression,
                node ->
                    node instanceof Call call
                            && call.arguments().size() >= MIN_ITEM_COUNT
                            && (call.name().equals(FunctionNames.OR)
                                || call.name().equals(FunctionNames.AND))
                        ? convertOperands(call.arguments(), call.name().equals(FunctionNames.AND))
                        : node));
  }

  private static Expression convertOperands(List<Expression> operands, boolean isNegated) {
    List<List<Item>> lists = new ArrayList<>();
    Map<List<Expression>, Integer> listIndexesByFields = new HashMap<>();
    for (Expression operand : operands) {
      PlanningBudget.checkDeadline();
      Item item = matchItem(operand, isNegated);
      Integer listIndex = listIndexesByFields.get(item.fields());
      // A field that can fail does not pass another operand, which may be its guard.
      if (listIndex == null
          || item.fields().isEmpty()
          || (listIndex < lists.size() - 1
              && !item.fields().stream().allMatch(Predicates::cannotFail))) {
        listIndex = lists.size();
        listIndexesByFields.put(item.fields(), listIndex);
        lists.add(new ArrayList<>());
      }
      lists.get(listIndex).add(item);
    }
    List<Expression> converted = new ArrayList<>();
    for (List<Item> items : lists) {
      if (items.size() < MIN_ITEM_COUNT) {
        items.forEach(item -> converted.add(item.source()));
      } else {
        Expression test = createListTest(items);
        converted.add(isNegated ? createPredicate(FunctionNames.NOT, test) : test);
      }
    }
    return isNegated ? combineConjuncts(converted) : Expressions.combineDisjuncts(converted);
  }

  private static Item matchItem(Expression operand, boolean isNegated) {
    List<Expression> fields = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    List<Expression> tests =
        isNegated ? Expressions.splitDisjuncts(operand) : splitConjuncts(operand);
    for (Expression test : CastUnwrapper.restoreDayComparisons(tests, isNegated)) {
      if (!(test instanceof Call call
          && call.name().equals(isNegated ? FunctionNames.NOT_EQUAL : FunctionNames.EQUAL)
          && comparesWithConstant(call.getArgument(0), call.getArgument(1))
          && fields.size() < ComparisonFunctions.MAX_ROW_IN_FIELD_COUNT)) {
        return new Item(operand, List.of(), List.of());
      }
      fields.add(call.getArgument(0));
      values.add(call.getArgument(1));
    }
    return new Item(operand, fields, values);
  }

  private static boolean comparesWithConstant(Expression field, Expression value) {
    return !Expressions.isRowIndependent(field)
        && !Expressions.isVolatile(field)
        && isLiteral(value)
        && ComparedValues.haveCommonType(List.of(field, value));
  }

  /** Returns whether {@code value} may be evaluated before any row needs it. */
  private static boolean isLiteral(Expression value) {
    if (value instanceof Call call) {
      boolean isNegation = call.name().equals("-") && call.arguments().size() == 1;
      return (isNegation || Predicates.isTotalCast(call)) && isLiteral(call.getArgument(0));
    }
    return !(value instanceof ColumnReference);
  }

  /**
   * Precedes the test of all fields with tests that it implies: one of each column, which storage
   * can prune with, and one of the fields before each field that can fail, which guards it.
   */
  private static Expression createListTest(List<Item> items) {
    List<Expression> fields = items.getFirst().fields();
    List<List<Expression>> operandsByField = new ArrayList<>();
    Set<Expression> conjuncts = new LinkedHashSet<>();
    for (Expression field : fields) {
      if (!operandsByField.isEmpty() && !Predicates.cannotFail(field)) {
        conjuncts.add(createInCall(operandsByField));
      }
      List<Expression> operands = new ArrayList<>(List.of(field));
      items.forEach(item -> operands.add(item.values().get(operandsByField.size())));
      operandsByField.add(ComparedValues.convertToCommonType(operands));
      if (field instanceof ColumnReference) {
        conjuncts.add(createInCall(List.of(operandsByField.getLast())));
      }
    }
    conjuncts.add(createInCall(operandsByField));
    Plans.chargeExpressions(conjuncts);
    return combineConjuncts(conjuncts);
  }

  /** Each element of {@code operandsByField} is a field, followed by its value in each item. */
  private static Expression createInCall(List<List<Expression>> operandsByField) {
    if (operandsByField.size() == 1) {
      return new Call(FunctionNames.IN, operandsByField.getFirst(), DataType.BOOLEAN);
    }
    List<Expression> arguments = new ArrayList<>();
    arguments.add(
        new Expression.Constant(Value.fromLong(operandsByField.size()), DataType.INTEGER));
    for (int index = 0; index < operandsByField.getFirst().size(); index++) {
      for (List<Expression> operands : operandsByField) {
        arguments.add(operands.get(index));
      }
    }
    return new Call(FunctionNames.ROW_IN, arguments, DataType.BOOLEAN);
  }
}
