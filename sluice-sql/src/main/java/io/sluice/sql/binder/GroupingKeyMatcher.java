package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.Parameter;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.ast.ExpressionNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Matches expressions with the keys of several grouping sets. A match makes a value NULL in the
 * sets that omit the key, so it must be one that PostgreSQL finds too. Bound expressions alone do
 * not show that: they include implicit casts and the expansions of CASE, IN and the like.
 */
final class GroupingKeyMatcher {
  private static final Set<String> MIXED_INTEGER_OPERATORS = Set.of("+", "-", "*", "/");

  private final BindContext context;
  private final Map<Expression, ExpressionNode> nodesByKey = new LinkedHashMap<>();
  private final Map<Expression, ExpressionNode> definitionsByKey = new LinkedHashMap<>();

  /** The expressions that the statement writes with the syntax of their key. */
  private final Set<Expression> explicitUses = Collections.newSetFromMap(new IdentityHashMap<>());

  GroupingKeyMatcher(BindContext context) {
    this.context = context;
  }

  /**
   * Adds {@code key}, and returns it or the earlier key that it repeats.
   *
   * @param definition the select item if {@code node} is its alias, and otherwise {@code node}
   * @param item the select item if {@code node} is its alias or ordinal, and otherwise {@code node}
   */
  Expression addKey(
      ExpressionNode node, ExpressionNode definition, ExpressionNode item, Expression key) {
    explicitUses.add(key);
    Expression first = findKey(key);
    if (nodesByKey.putIfAbsent(first, item) instanceof ExpressionNode firstItem
        && !KeySyntax.haveSameConstructs(firstItem, item)) {
      throw BindErrors.createUnsupported(
          "writing one key of grouping sets with different constructs", node.position());
    }
    ExpressionNode firstNode = definitionsByKey.putIfAbsent(first, definition);
    if (firstNode != null
        && isRelabeling(firstNode) != isRelabeling(definition)
        && !(firstNode instanceof ExpressionNode.Literal
            || node instanceof ExpressionNode.Literal)) {
      throw BindErrors.createUnsupported(
          "keys of grouping sets that differ only in a cast to numeric or varchar",
          node.position());
    }
    return first;
  }

  /** Returns the key that is equivalent to {@code expression}, or else {@code expression}. */
  Expression findKey(Expression expression) {
    return nodesByKey.isEmpty()
            || expression instanceof Parameter
            || nodesByKey.containsKey(expression)
        ? expression
        : nodesByKey.keySet().stream()
            .filter(key -> areEquivalent(key, expression, this::hasImpliedValue))
            .findFirst()
            .orElse(expression);
  }

  /** Notes that {@code expression} is the binding of {@code node}. */
  void recordSyntax(ExpressionNode node, Expression expression) {
    if (nodesByKey.isEmpty() || !(expression instanceof Call call)) {
      return;
    }
    if (node instanceof ExpressionNode.Not
        && nodesByKey.values().stream()
            .anyMatch(key -> KeySyntax.negatesRangeDifferently(key, node))) {
      throw BindErrors.createUnsupported(
          "NOT (x BETWEEN ...) beside x NOT BETWEEN ... in grouping sets", node.position());
    }
    if (KeySyntax.isInfixNegation(node)) {
      explicitUses.remove(call.getArgument(0));
    }
    if (hasSameSyntax(nodesByKey.get(findKey(call)), node)) {
      explicitUses.add(call);
    }
  }

  /** Returns whether {@code call}, which equals a key, is the binder's own or has other syntax. */
  boolean isImplicitUse(Call call) {
    return !nodesByKey.isEmpty() && !explicitUses.contains(call);
  }

  /** Returns whether {@code call} concatenates a value whose cast to text is a key. */
  boolean concatenatesCastKey(Call call) {
    return call.name().equals("||")
        && call.type().equals(DataType.TEXT)
        && call.arguments().stream()
            .filter(argument -> !argument.type().equals(DataType.TEXT))
            .map(argument -> Expressions.createCall(FunctionNames.CAST, DataType.TEXT, argument))
            .anyMatch(cast -> nodesByKey.containsKey(findKey(cast)));
  }

  /** Returns whether {@code node} may change only a modifier, which PostgreSQL counts as a type. */
  private static boolean isRelabeling(ExpressionNode node) {
    return node instanceof ExpressionNode.Cast cast
        && cast.type().modifiers().isEmpty()
        && PostgresType.findByName(cast.type().name()) instanceof PostgresType type
        && (type == PostgresType.NUMERIC || type == PostgresType.VARCHAR);
  }

  /**
   * Returns whether {@code cast} is an implicit one that PostgreSQL's {@code operator} does not
   * need.
   */
  boolean isAddedWidening(Call operator, Call cast) {
    return MIXED_INTEGER_OPERATORS.contains(operator.name())
        && cast.name().equals(FunctionNames.CAST)
        && cast.type().isInteger()
        && isImplicitUse(cast)
        && operator.arguments().stream().allMatch(each -> each.type().isInteger());
  }

  private static boolean hasSameSyntax(@Nullable ExpressionNode key, ExpressionNode node) {
    // A name may stand for the merged column of USING.
    return key instanceof ExpressionNode.ColumnName
        || (key != null
            && key instanceof ExpressionNode.Cast == node instanceof ExpressionNode.Cast
            && KeySyntax.haveSameConstructs(key, node));
  }

  /** Returns whether {@code literal} spells out an integer that other syntax implies. */
  private boolean hasImpliedValue(Expression literal, Expression implied) {
    return implied.type().isInteger() && hasConstantValue(literal, implied);
  }

  private boolean hasConstantValue(Expression literal, Expression expression) {
    return literal instanceof Parameter
        && expression instanceof Expression.Constant constant
        && constant.type().equals(literal.type())
        && constant.value().equals(context.getParameters().readConstant(literal));
  }

  /** Returns whether two results of {@link KeySimplifier} are equal. */
  boolean areEqualSimplified(Expression first, Expression second) {
    return areEquivalent(first, second, this::hasConstantValue);
  }

  private boolean areEquivalent(
      Expression first, Expression second, BiPredicate<Expression, Expression> literalTest) {
    Expression left = context.expandMergedColumn(first);
    Expression right = context.expandMergedColumn(second);
    if (left instanceof Call leftCall && right instanceof Call rightCall) {
      return leftCall.name().equals(rightCall.name())
          && leftCall.type().equals(rightCall.type())
          && leftCall.arguments().size() == rightCall.arguments().size()
          && IntStream.range(0, leftCall.arguments().size())
              .allMatch(index ->
                  areEquivalent(
                      leftCall.getArgument(index), rightCall.getArgument(index), literalTest));
    }
    return left.equals(right)
        || literalTest.test(left, right)
        || literalTest.test(right, left)
        || (left instanceof Parameter leftLiteral
            && right instanceof Parameter rightLiteral
            && context.getParameters().areEqualLiterals(leftLiteral, rightLiteral));
  }
}
