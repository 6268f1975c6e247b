package io.sluice.bench.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The outermost ORDER BY and LIMIT clauses of a statement.
 *
 * @param tieBrokenSql the statement with every output column appended to its ORDER BY, if it has
 *     one
 * @param keyColumns output column index of each sort key: empty without ORDER BY, and null if a key
 *     is not an output column's name or ordinal
 * @param rowLimit the constant of the LIMIT or FETCH clause, or -1 if there is none
 */
record Ordering(String tieBrokenSql, @Nullable List<Integer> keyColumns, long rowLimit) {
  private static final Pattern QUOTED_OR_COMMENT =
      Pattern.compile("'[^']*'|\"[^\"]*\"|--.*|(?s:/\\*.*?\\*/)");
  private static final Pattern ORDER_BY =
      Pattern.compile("(?is)\\border\\s+by\\b(.*?)(?=\\b(?:limit|offset|fetch)\\b|;|\\z)");
  private static final Pattern LIMIT = Pattern.compile("(?i)\\b(?:limit|fetch\\s+\\w+)\\s+(\\d+)");
  private static final Pattern SIMPLE_KEY =
      Pattern.compile("(?i)\\s*(?:\\w+\\.)?(\\w+)(?:\\s+(?:asc|desc))?(?:\\s+nulls\\s+\\w+)?\\s*");

  static Ordering analyzeStatement(String sql, List<String> columnNames) {
    String outerText = maskNestedText(sql);
    Matcher limit = LIMIT.matcher(outerText);
    long rowLimit = limit.find() ? Long.parseLong(limit.group(1)) : -1;
    Matcher orderBy = ORDER_BY.matcher(outerText);
    if (!orderBy.find()) {
      return new Ordering(sql, List.of(), rowLimit);
    }
    String tieBreakers =
        IntStream.rangeClosed(1, columnNames.size())
            .mapToObj(ordinal -> ", " + ordinal)
            .collect(Collectors.joining("", "\n", " "));
    return new Ordering(
        sql.substring(0, orderBy.end()) + tieBreakers + sql.substring(orderBy.end()),
        resolveKeys(orderBy.group(1), columnNames),
        rowLimit);
  }

  private static @Nullable List<Integer> resolveKeys(String keys, List<String> columnNames) {
    List<Integer> columns = new ArrayList<>();
    for (String key : keys.split(",")) {
      Matcher matcher = SIMPLE_KEY.matcher(key);
      if (!matcher.matches()) {
        return null;
      }
      String name = matcher.group(1);
      int column = name.matches("\\d+") ? Integer.parseInt(name) - 1 : columnNames.indexOf(name);
      if (column < 0) {
        return null;
      }
      columns.add(column);
    }
    return columns;
  }

  /** Overwrites quoted text, comments and parenthesized text, and preserves all offsets. */
  private static String maskNestedText(String sql) {
    char[] text =
        QUOTED_OR_COMMENT
            .matcher(sql)
            .replaceAll(match -> "#".repeat(match.group().length()))
            .toCharArray();
    int depth = 0;
    for (int index = 0; index < text.length; index++) {
      if (text[index] == '(') {
        depth++;
      } else if (text[index] == ')') {
        depth--;
      } else if (depth > 0) {
        text[index] = '#';
      }
    }
    return new String(text);
  }
}
