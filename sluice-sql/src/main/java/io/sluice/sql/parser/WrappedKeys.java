package io.sluice.sql.parser;

import io.sluice.sql.parser.grammar.SqlParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * The syntax tree drops ROW and COLLATE from a grouping key. In PostgreSQL they make it another
 * key, which shows if a different key of the grouping sets reads the same column.
 */
final class WrappedKeys {
  private WrappedKeys() {}

  /** Adds the select items whose ordinal or alias is one of the {@code keys}. */
  private static List<ParserRuleContext> addDenotedItems(
      List<ParserRuleContext> keys, List<SqlParser.SelectItemContext> items) {
    Set<String> keyTexts = new HashSet<>();
    List<ParserRuleContext> expressions = new ArrayList<>();
    for (ParserRuleContext key : keys) {
      ParserRuleContext content = ExpressionBuilder.skipParentheses(key);
      keyTexts.add(content.getText());
      if (!(content instanceof SqlParser.LiteralContext)) {
        expressions.add(key);
      }
    }
    for (int index = 0; index < items.size(); index++) {
      SqlParser.SelectItemContext item = items.get(index);
      if (item.expression() == null) {
        continue;
      }
      // An input column precedes an alias, so one that the item reads is no reference to the item.
      String alias = item.getStop().getText();
      boolean hasKeyAlias =
          keyTexts.contains(alias) && !item.expression().getText().contains(alias);
      if (hasKeyAlias || keyTexts.contains(Integer.toString(index + 1))) {
        expressions.add(item.expression());
      }
    }
    return expressions;
  }

  /** Fails with 0A000 if one of the {@code keys} has ROW or COLLATE, and may overlap another. */
  static void rejectOverlaps(
      List<ParserRuleContext> writtenKeys, List<SqlParser.SelectItemContext> items) {
    List<ParserRuleContext> keys = addDenotedItems(writtenKeys, items);
    Map<String, Set<String>> keyTextsByColumn = new HashMap<>();
    Map<ParserRuleContext, Set<String>> columnsByWrappedKey = new HashMap<>();
    for (ParserRuleContext key : keys) {
      Set<String> columns = new HashSet<>();
      Deque<ParserRuleContext> pendingNodes = new ArrayDeque<>(List.of(key));
      while (!pendingNodes.isEmpty()) {
        ParserRuleContext node = pendingNodes.pop();
        if (node instanceof SqlParser.ColumnNameContext) {
          columns.add(node.getStop().getText());
        } else if (node instanceof SqlParser.CollateContext
            || (node instanceof SqlParser.RowConstructorContext
                && node == ExpressionBuilder.skipParentheses(key))) {
          columnsByWrappedKey.put(key, columns);
        }
        pendingNodes.addAll(node.getRuleContexts(ParserRuleContext.class));
      }
      String text = key.getText();
      columns.forEach(
          column -> keyTextsByColumn.computeIfAbsent(column, _ -> new HashSet<>()).add(text));
    }
    for (ParserRuleContext key : keys) {
      if (columnsByWrappedKey.get(key) instanceof Set<String> columns
          && (columns.isEmpty()
              || columns.stream()
                  .anyMatch(
                      column -> keyTextsByColumn.getOrDefault(column, Set.of()).size() > 1))) {
        throw QueryBuilder.createUnsupported(
            "ROW or COLLATE in a key of grouping sets that has no column, or whose column another key reads,",
            key.getStart());
      }
    }
  }
}
