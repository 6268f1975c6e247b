package io.sluice.sql.cache;

import io.sluice.columnar.DataType;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.binder.NumericLiterals;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.SqlScanner;
import io.sluice.sql.parser.SqlScanner.TokenKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement's text, split into its literals and everything else.
 *
 * <p>Two texts have the same {@code key} only if they have the same tokens apart from literals,
 * their literals have the same types, and the same pairs of their literals are equal. Comments,
 * which often carry request identifiers, are not part of the key.
 */
public record StatementShape(String key, List<Literal> literals) {
  /** Starts the description of a literal. The scanner rejects this character in SQL text. */
  private static final char LITERAL_MARKER = '\0';

  private static final int MAX_LINEAR_SEARCH_COUNT = 16;

  public static StatementShape scanShape(String sql) {
    SqlScanner scanner = new SqlScanner(sql);
    StringBuilder key = new StringBuilder(sql.length() + MAX_LINEAR_SEARCH_COUNT);
    LiteralList literals = new LiteralList();
    int copiedEnd = 0;
    for (TokenKind kind = scanner.scanToken(); kind != TokenKind.END; kind = scanner.scanToken()) {
      if (kind != TokenKind.NUMBER && kind != TokenKind.STRING && kind != TokenKind.COMMENT) {
        continue;
      }
      key.append(sql, copiedEnd, scanner.getStart());
      copiedEnd = scanner.getEnd();
      if (kind == TokenKind.COMMENT) {
        key.append(' ');
        continue;
      }
      boolean numeric = kind == TokenKind.NUMBER;
      String text = numeric ? scanner.getTokenText() : scanner.decodeString();
      PlanningBudget.chargeMemory(PlanningBudget.NODE_BYTES + text.length());
      DataType type = numeric ? NumericLiterals.inferType(text) : DataType.UNKNOWN;
      key.append(LITERAL_MARKER)
          .append(literals.addLiteral(text, numeric, scanner.getStart() + 1))
          .append(LITERAL_MARKER)
          .append((char) type.kind().ordinal())
          .append((char) type.precision())
          .append((char) type.scale())
          .append(numeric && NumericLiterals.isMinimumMagnitude(text) ? '1' : '0');
    }
    return new StatementShape(
        key.append(sql, copiedEnd, sql.length()).toString(), literals.entries);
  }

  /** The literals so far. A hash index exists only for long lists. */
  private static final class LiteralList {
    final List<Literal> entries = new ArrayList<>();
    private @Nullable Map<String, Integer> firstIndexes;

    /** Appends a literal and returns the index of the first one that equals it. */
    int addLiteral(String text, boolean numeric, int position) {
      int index = entries.size();
      entries.add(new Literal(text, numeric, index, position));
      for (int earlier = 0; earlier < Math.min(index, MAX_LINEAR_SEARCH_COUNT); earlier++) {
        if (entries.get(earlier).numeric() == numeric && entries.get(earlier).text().equals(text)) {
          return earlier;
        }
      }
      if (index < MAX_LINEAR_SEARCH_COUNT) {
        return index;
      }
      if (firstIndexes == null) {
        firstIndexes = new HashMap<>();
      }
      return firstIndexes.computeIfAbsent(numeric ? text : LITERAL_MARKER + text, _ -> index);
    }
  }
}
