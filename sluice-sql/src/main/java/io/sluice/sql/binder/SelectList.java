package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;
import static io.sluice.sql.binder.BindErrors.createUnsupported;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.Star;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.SyntaxEquality;
import io.sluice.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The select list of one query block, with stars expanded. GROUP BY may refer to an item, so each
 * item is bound on first use.
 */
final class SelectList {
  private static final int MAX_COLUMN_COUNT = 1664;

  private final QueryBlock block;
  private final List<String> names = new ArrayList<>();
  private final BitSet aliasedItems = new BitSet();
  private final List<ExpressionNode> nodes = new ArrayList<>();
  private final Map<Integer, Expression> expressions = new HashMap<>();
  private final List<Map.Entry<ExpressionNode, Expression>> subqueryKeys = new ArrayList<>();

  /** By grouping key, the index of the first item that it denotes. */
  private final Map<Expression, Integer> firstKeyItems = new HashMap<>();

  /** For the column of each repeated key of grouping sets, the key that it repeats. */
  private final Map<Expression, Expression> repeatedKeys = new HashMap<>();

  SelectList(QueryBlock block, List<SelectItem> items) {
    this.block = block;
    checkColumnCount(items.size());
    for (SelectItem item : items) {
      if (item.expression() instanceof Star star) {
        expandStar(star);
      } else {
        aliasedItems.set(names.size(), item.alias() != null);
        names.add(
            ColumnNames.deriveName(
                item,
                query ->
                    new SubqueryBinder(block.createBinder(Clause.SELECT)).bindColumnName(query)));
        nodes.add(item.expression());
      }
    }
  }

  static void checkColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "select list has more entries than the limit of " + MAX_COLUMN_COUNT);
    }
  }

  List<String> getNames() {
    return names;
  }

  /** Returns all items, of which some may be untyped. */
  List<Expression> bindItems() {
    return IntStream.range(0, names.size())
        .mapToObj(index -> bindItem(index, Clause.SELECT))
        .toList();
  }

  /** Returns the {@code columns} of all items, with the precisions that their casts declare. */
  List<ColumnReference> applyCastPrecisions(List<ColumnReference> columns) {
    return block.builder().applyCastPrecisions(nodes, columns);
  }

  /** Binds a GROUP BY key, in which a name prefers an input column to an item. */
  Expression bindGroupingKey(ExpressionNode node) {
    return isInputName(node)
        ? block.createBinder(Clause.GROUP_BY).bindTyped(node)
        : bindKey(node, Clause.GROUP_BY, "GROUP BY");
  }

  /** Returns the item whose alias is the GROUP BY key {@code node}, or else {@code node}. */
  ExpressionNode resolveAlias(ExpressionNode node) {
    return node instanceof ColumnName name && isItemName(name)
        ? nodes.get(listNamedItems(name.parts().getFirst()).getFirst())
        : node;
  }

  /** Like {@link #resolveAlias}, and also resolves an ordinal. */
  ExpressionNode resolveItem(ExpressionNode node) {
    return node instanceof Literal ordinal
        ? nodes.get(readOrdinal(ordinal, "GROUP BY") - 1)
        : resolveAlias(node);
  }

  private boolean isInputName(ExpressionNode node) {
    if (!(node instanceof ColumnName(List<String> parts, _))) {
      return false;
    }
    Predicate<String> exactOnly =
        names.contains(parts.getFirst())
            ? block.environment().context()::isQuotedAlias
            : Scope.NO_SPELLING;
    return parts.size() > 1
        || !block.scope().listMatches(null, parts.getFirst(), exactOnly).isEmpty();
  }

  /** Returns whether {@code name} denotes an item in a clause that prefers input columns. */
  private boolean isItemName(ColumnName name) {
    return !isInputName(name) && hasItem(name.parts().getFirst());
  }

  boolean hasItem(String name) {
    return !listNamedItems(name).isEmpty();
  }

  /** Returns the indexes of the items that {@code name} denotes in a clause that prefers items. */
  private List<Integer> listNamedItems(String name) {
    List<Integer> indexes = IntStream.range(0, names.size()).boxed().toList();
    return Identifiers.listMatches(name, indexes, names::get).stream()
        .filter(index -> names.get(index).equals(name) || precedesColumns(index, name))
        .toList();
  }

  /**
   * Returns whether an item whose name differs from {@code name} in case precedes the columns that
   * match it. One that inherits a stored name does, as it would in lower case.
   */
  private boolean precedesColumns(int index, String name) {
    String spelling = names.get(index);
    if (!aliasedItems.get(index) && !block.environment().context().isQuotedAlias(spelling)) {
      return !hasBothSpellings(name, spelling);
    }
    return !new ColumnResolver(block.createBinder(Clause.SELECT)).hasMatchBesideAliases(name)
        && (!aliasedItems.get(index)
            || block.scope().listMatches(null, name, Scope.NO_SPELLING).isEmpty());
  }

  /** Returns whether one FROM item has both names, which then denote different columns. */
  private boolean hasBothSpellings(String name, String spelling) {
    Set<Optional<String>> tableNames = listTableNames(name);
    tableNames.retainAll(listTableNames(spelling));
    return !tableNames.isEmpty();
  }

  private Set<Optional<String>> listTableNames(String columnName) {
    return block.scope().fields().stream()
        .filter(field -> field.name().equals(columnName))
        .map(field -> Optional.ofNullable(field.tableName()))
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * Gives a key of grouping sets its own column if it is constant, or equals an earlier key that
   * denotes another item. Only the item that {@code node} denotes reads that column, so equal
   * expressions elsewhere keep their value in the sets that omit the key.
   */
  Expression separateKey(ExpressionNode node, Expression key) {
    int index = findKeyItem(node, key);
    boolean isConstant = !(key instanceof Expression.Call || key instanceof ColumnReference);
    if (index < 0 || (!isConstant && firstKeyItems.computeIfAbsent(key, _ -> index) == index)) {
      return key;
    }
    if (expressions.get(index) instanceof ColumnReference column && !column.equals(key)) {
      return column;
    }
    ColumnReference column = block.environment().context().allocateColumn(key);
    block.builder().assignColumn(column, isConstant ? key : block.builder().projectExpression(key));
    expressions.put(index, column);
    if (!isConstant) {
      repeatedKeys.put(column, key);
    }
    return column;
  }

  /** Returns whether {@link #separateKey} created {@code key} for a repetition of another key. */
  boolean isRepeatedKey(Expression key) {
    return key instanceof ColumnReference column && repeatedKeys.containsKey(column);
  }

  /**
   * Refuses to sort or deduplicate by a repeated key of grouping sets. PostgreSQL reads the first
   * of the equal keys instead, so its result is not in the requested order. After that first key in
   * {@code sortKeys}, a repeated key only breaks PostgreSQL's ties.
   */
  void rejectRepeatedKeys(List<Expression> sortKeys, List<Expression> distinctKeys, int position) {
    repeatedKeys.forEach((column, key) -> {
      int index = sortKeys.indexOf(column);
      if (distinctKeys.contains(column)
          || (index >= 0 && !sortKeys.subList(0, index).contains(key))) {
        throw createUnsupported(
            "ORDER BY or DISTINCT on a key of grouping sets that equals an earlier key", position);
      }
    });
  }

  /** Returns the index of the item that the GROUP BY key {@code node} denotes, or -1. */
  int findKeyItem(ExpressionNode node, Expression key) {
    return switch (node) {
      case Literal literal -> readOrdinal(literal, "GROUP BY") - 1;
      case ColumnName name when isItemName(name) ->
          listNamedItems(name.parts().getFirst()).getFirst();
      case ColumnName _ ->
          IntStream.range(0, nodes.size())
              .filter(index ->
                  nodes.get(index) instanceof ColumnName
                      && bindItem(index, Clause.SELECT).equals(key))
              .findFirst()
              .orElse(-1);
      default -> findEquivalentItem(node);
    };
  }

  private int findEquivalentItem(ExpressionNode node) {
    return IntStream.range(0, nodes.size())
        .filter(index -> SyntaxEquality.isEquivalent(nodes.get(index), node))
        .findFirst()
        .orElse(-1);
  }

  /**
   * Like {@link #bindKey}, but a whole row becomes a value that is NULL if an outer join lacks the
   * row, followed by its columns. In the fields of a row, a literal is no ordinal, and a name
   * denotes an item only if it denotes nothing else.
   */
  List<Expression> bindSortKeys(ExpressionNode node, String construct) {
    List<Expression> keys = new ArrayList<>();
    ColumnResolver resolver = new ColumnResolver(block.createBinder(Clause.SELECT));
    boolean isBare = !(node instanceof ExpressionNode.Row);
    for (ExpressionNode field : ExpressionNode.Row.listFields(node)) {
      boolean isItem =
          field instanceof ColumnName(List<String> parts, _)
              ? parts.size() == 1
                  && hasItem(parts.getFirst())
                  && (isBare
                      || !(isInputName(field) || resolver.hasMatchBesideAliases(parts.getFirst())))
              : isBare && field instanceof Literal;
      if (isItem) {
        keys.add(bindKey(field, Clause.SELECT, construct));
      } else if (resolver.resolveRowColumns(field) instanceof List<Expression> columns) {
        keys.add(resolver.resolveCountArgument(field));
        keys.addAll(columns);
      } else {
        keys.add(
            block
                .environment()
                .context()
                .getTypes()
                .resolveUntyped(bindExpression(field, Clause.SELECT)));
      }
    }
    return keys;
  }

  /** Binds an ordinal, the name of an item, or otherwise an expression over the input. */
  Expression bindKey(ExpressionNode node, Clause clause, String construct) {
    Expression item = null;
    if (node instanceof Literal literal) {
      item = bindItem(readOrdinal(literal, construct) - 1, clause);
    } else if (node instanceof ColumnName name && name.parts().size() == 1) {
      item = findItem(name, clause, construct);
    }
    return block
        .environment()
        .context()
        .getTypes()
        .resolveUntyped(item != null ? item : bindExpression(node, clause));
  }

  /**
   * Each binding of a subquery or volatile call has its own column, so a key with one matches an
   * item or another key by syntax.
   */
  private Expression bindExpression(ExpressionNode node, Clause clause) {
    BindContext context = block.environment().context();
    int volatileCallCount = context.getVolatileCallCount();
    Expression expression = block.createBinder(clause).bindExpression(node);
    if (context.getVolatileCallCount() > volatileCallCount
        || Expressions.collectColumns(expression).stream().anyMatch(block.builder()::isDeferred)) {
      int index = findEquivalentItem(node);
      if (index >= 0) {
        return bindItem(index, clause);
      }
      for (Map.Entry<ExpressionNode, Expression> key : subqueryKeys) {
        if (SyntaxEquality.isEquivalent(key.getKey(), node)) {
          return key.getValue();
        }
      }
      subqueryKeys.add(Map.entry(node, expression));
    }
    return expression;
  }

  private void expandStar(Star star) {
    String tableName = star.qualifier().isEmpty() ? null : star.qualifier().getLast();
    ColumnResolver resolver = new ColumnResolver(block.createBinder(Clause.SELECT));
    Scope scope = tableName == null ? block.scope() : resolver.findScope(tableName);
    if (scope == null) {
      throw ColumnResolver.createMissingTableError(star.qualifier().getLast())
          .withPosition(star.position());
    }
    if (tableName != null && star.qualifier().size() > 1) {
      resolver.checkSchema(star.qualifier().get(star.qualifier().size() - 2), tableName);
    }
    if (scope == Scope.EMPTY) {
      throw createError(
          SqlState.SYNTAX_ERROR, star.position(), "SELECT * with no tables specified is not valid");
    }
    for (Scope.Field field : scope.listFields(tableName)) {
      ColumnName name =
          new ColumnName(
              tableName == null ? List.of(field.name()) : List.of(tableName, field.name()),
              star.position());
      block.environment().context().countExpression();
      expressions.put(
          names.size(),
          tableName == null
              ? resolver.readColumn(field.column(), name)
              : resolver.resolveColumn(field, star.position()));
      names.add(field.name());
      nodes.add(name);
    }
  }

  private Expression bindItem(int index, Clause clause) {
    ExpressionBinder binder = block.createBinder(clause);
    return expressions.computeIfAbsent(
        index, _ -> binder.separateRepetition(binder.bindExpression(nodes.get(index))));
  }

  private @Nullable Expression findItem(ColumnName name, Clause clause, String construct) {
    Expression match = null;
    for (int index : listNamedItems(name.parts().getFirst())) {
      if (match != null && !match.equals(bindItem(index, clause))) {
        throw createError(
            SqlState.AMBIGUOUS_COLUMN,
            name.position(),
            "%s \"%s\" is ambiguous",
            construct,
            name.parts().getFirst());
      }
      match = bindItem(index, clause);
    }
    return match;
  }

  private int readOrdinal(Literal literal, String construct) {
    String text = block.environment().context().getParameters().readLiteral(literal);
    if (!literal.numeric() || !NumericLiterals.inferType(text).equals(DataType.INTEGER)) {
      throw createError(
          SqlState.SYNTAX_ERROR, literal.position(), "non-integer constant in %s", construct);
    }
    int ordinal = Integer.parseInt(text);
    if (ordinal < 1 || ordinal > names.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          literal.position(),
          "%s position %d is not in select list",
          construct,
          ordinal);
    }
    return ordinal;
  }
}
