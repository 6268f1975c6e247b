package io.sluice.sql.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ParsedQuery;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.parser.SqlParsing;
import io.sluice.sql.parser.SqlScanner;

/** A named query from the configuration. It is bound in each statement that reads it. */
public record View(String name, String sql, QueryNode query) {
  /** Parses a definition. The position of an error counts the UTF-16 code units of {@code sql}. */
  public static View parseView(String name, String sql) {
    ParsedQuery parsed = SqlParsing.parseQuery(sql);
    if (parsed.explain() != null) {
      throw new QueryException(SqlState.SYNTAX_ERROR, "a view cannot be an EXPLAIN");
    }
    SqlScanner scanner = new SqlScanner(sql);
    for (var kind = scanner.scanToken();
        kind != SqlScanner.TokenKind.END;
        kind = scanner.scanToken()) {
      if (kind == SqlScanner.TokenKind.PLACEHOLDER) {
        throw new QueryException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters")
            .withPosition(scanner.getStart() + 1);
      }
    }
    return new View(name, sql, parsed.query());
  }
}
