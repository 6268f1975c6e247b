package io.sluice.sql.parser;

import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.SortItem;
import io.sluice.sql.parser.grammar.SqlParser.ExpressionContext;
import io.sluice.sql.parser.grammar.SqlParser.ExpressionListContext;
import io.sluice.sql.parser.grammar.SqlParser.OrderByContext;
import io.sluice.sql.parser.grammar.SqlParser.SortItemContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * Only a key of ORDER BY or DISTINCT ON that is one token denotes an item of the select list. A
 * name or literal that is left of other syntax, such as COLLATE or a row, becomes a row of one
 * field.
 */
final class ItemReferences {
  private final Set<Integer> tokenPositions = new HashSet<>();

  private ItemReferences(List<ExpressionContext> keys) {
    for (ExpressionContext key : keys) {
      if (findOnlyToken(key) instanceof TerminalNode token) {
        tokenPositions.add(QueryBuilder.findPosition(token.getSymbol()));
      }
    }
  }

  static List<SortItem> markSortItems(List<SortItem> items, @Nullable OrderByContext context) {
    if (context == null) {
      return items;
    }
    ItemReferences references =
        new ItemReferences(context.sortItem().stream().map(SortItemContext::expression).toList());
    return items.stream()
        .map(item ->
            new SortItem(
                references.markKey(item.expression()), item.descending(), item.nullsFirst()))
        .toList();
  }

  static List<ExpressionNode> markKeys(
      List<ExpressionNode> keys, @Nullable ExpressionListContext context) {
    return context == null
        ? keys
        : keys.stream().map(new ItemReferences(context.expression())::markKey).toList();
  }

  private ExpressionNode markKey(ExpressionNode key) {
    boolean resemblesItem =
        key instanceof ExpressionNode.Literal
            || (key instanceof ExpressionNode.ColumnName name && name.parts().size() == 1);
    return resemblesItem && !tokenPositions.contains(key.position())
        ? new ExpressionNode.Row(List.of(key), key.position())
        : key;
  }

  /** Returns null unless {@code tree} is one token in any number of parentheses. */
  private static @Nullable TerminalNode findOnlyToken(ParseTree tree) {
    ParseTree node = tree;
    while (node.getChildCount() == 1 || isParenthesized(node)) {
      node = node.getChild(node.getChildCount() / 2);
    }
    return node instanceof TerminalNode token ? token : null;
  }

  private static boolean isParenthesized(ParseTree node) {
    return node.getChildCount() == 3
        && node.getChild(0) instanceof TerminalNode first
        && first.getText().equals("(");
  }
}
