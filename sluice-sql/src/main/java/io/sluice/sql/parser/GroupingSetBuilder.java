package io.sluice.sql.parser;

import static io.sluice.sql.ast.ExpressionNode.Row.listFields;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.grammar.SqlParser.ExpressionContext;
import io.sluice.sql.parser.grammar.SqlParser.GroupingElementContext;
import io.sluice.sql.parser.grammar.SqlParser.RowConstructorContext;
import io.sluice.sql.parser.grammar.SqlParser.SelectContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Expands a GROUP BY clause to its list of grouping sets. */
final class GroupingSetBuilder {
  private static final int MAX_SET_COUNT = 4096;

  /** A key of one set, in this list and in the hash set that the binder makes of it. */
  private static final int BYTES_PER_KEY = 48;

  private final ExpressionBuilder expressions;
  private final List<ParserRuleContext> units = new ArrayList<>();

  GroupingSetBuilder(ExpressionBuilder expressions) {
    this.expressions = expressions;
  }

  List<List<ExpressionNode>> buildSets(SelectContext select) {
    List<GroupingElementContext> elements = select.groupingElement();
    if (elements.isEmpty()) {
      return List.of();
    }
    List<List<ExpressionNode>> sets = List.of(List.of());
    for (GroupingElementContext element : elements) {
      sets = multiplySets(sets, expandElement(element));
    }
    if (sets.size() > 1) {
      WrappedKeys.rejectOverlaps(units, select.selectItem());
    }
    return sets;
  }

  private List<List<ExpressionNode>> expandElement(GroupingElementContext element) {
    if (element.expression() != null) {
      return List.of(buildKeys(element.expression()));
    }
    List<List<ExpressionNode>> sets = new ArrayList<>();
    if (element.SETS() != null) {
      for (GroupingElementContext nested : element.groupingElement()) {
        sets.addAll(expandElement(nested));
        checkSetCount(sets.size());
      }
      return sets;
    }
    sets.add(List.of());
    for (ExpressionContext unit :
        element.expressionList() == null
            ? List.<ExpressionContext>of()
            : element.expressionList().expression()) {
      List<ExpressionNode> keys = buildKeys(unit);
      if (element.CUBE() != null) {
        sets = multiplySets(sets, List.of(keys, List.of()));
      } else {
        chargeKeys(sets.getFirst().size() + keys.size());
        sets.addFirst(concatenateSets(sets.getFirst(), keys));
        checkSetCount(sets.size());
      }
    }
    return sets;
  }

  /** Unlike a list in parentheses, ROW is one value: it has no ordinals, and is no empty set. */
  private List<ExpressionNode> buildKeys(ExpressionContext unit) {
    units.add(unit);
    ExpressionNode node = expressions.visit(unit);
    if (!(ExpressionBuilder.skipParentheses(unit) instanceof RowConstructorContext)) {
      return listFields(node);
    }
    List<ExpressionNode> keys =
        listFields(node).stream()
            .filter(field -> !(field instanceof ExpressionNode.Literal))
            .toList();
    return keys.isEmpty() ? List.of(new ExpressionNode.NullLiteral(node.position())) : keys;
  }

  private static List<List<ExpressionNode>> multiplySets(
      List<List<ExpressionNode>> leftSets, List<List<ExpressionNode>> rightSets) {
    checkSetCount(leftSets.size() * rightSets.size());
    // The product replaces leftSets.
    chargeKeys(
        countKeys(leftSets) * (rightSets.size() - 1) + countKeys(rightSets) * leftSets.size());
    List<List<ExpressionNode>> product = new ArrayList<>();
    leftSets.forEach(left -> rightSets.forEach(right -> product.add(concatenateSets(left, right))));
    return product;
  }

  private static List<ExpressionNode> concatenateSets(
      List<ExpressionNode> left, List<ExpressionNode> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }

  private static long countKeys(List<List<ExpressionNode>> sets) {
    return sets.stream().mapToLong(List::size).sum();
  }

  private static void chargeKeys(long keyCount) {
    PlanningBudget.chargeMemory(BYTES_PER_KEY * keyCount);
  }

  private static void checkSetCount(int setCount) {
    if (setCount > MAX_SET_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "GROUP BY has %d grouping sets, more than the limit of %d"
              .formatted(setCount, MAX_SET_COUNT));
    }
  }
}
