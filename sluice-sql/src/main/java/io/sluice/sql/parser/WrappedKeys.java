package io.sluice.sql.parser;

import io.sluice.sql.parser.grammar.SqlParser;
import java.util.ArrayDeque;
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

  /** Fails with 0A000 if one of the {@code keys} has ROW or COLLATE, and may overlap another. */
  static void rejectOverlaps(List<ParserRuleContext> keys) {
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
      if (columnsByWrappedKey.getOrDefault(key, Set.of()).stream()
          .anyMatch(column -> keyTextsByColumn.getOrDefault(column, Set.of()).size() > 1)) {
        throw QueryBuilder.createUnsupported(
            "ROW or COLLATE in a key of grouping sets whose column another key reads",
            key.getStart());
      }
    }
  }
}
