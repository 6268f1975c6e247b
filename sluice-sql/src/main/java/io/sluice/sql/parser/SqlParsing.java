package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ParsedQuery;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.QueryText;
import io.sluice.sql.parser.SqlScanner.TokenKind;
import io.sluice.sql.parser.grammar.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The entry points of the parser. Thread-safe. */
public final class SqlParsing {
  /** The most tokens in one statement, where a list of literals is one. */
  public static final int MAX_TOKEN_COUNT = 1_000_000;

  private static final Set<String> WRITE_COMMANDS =
      Set.of(
          "ALTER",
          "CLUSTER",
          "COMMENT",
          "CREATE",
          "DELETE",
          "DROP",
          "GRANT",
          "IMPORT",
          "INSERT",
          "MERGE",
          "REASSIGN",
          "REFRESH",
          "REINDEX",
          "REVOKE",
          "TRUNCATE",
          "UPDATE",
          "VACUUM");
  private static final Set<String> UNSUPPORTED_COMMANDS =
      Set.of(
          "ANALYZE",
          "CALL",
          "CHECKPOINT",
          "DO",
          "EXECUTE",
          "LISTEN",
          "LOAD",
          "LOCK",
          "NOTIFY",
          "PREPARE");

  private SqlParsing() {}

  /**
   * Splits {@code text} at semicolons and parses the session statements. Queries are only
   * recognized by their first token. Empty statements are omitted, and the position of an error
   * counts the characters of {@code text}.
   */
  public static List<Statement> splitStatements(String text) {
    try {
      SqlScanner scanner = new SqlScanner(text);
      List<Statement> statements = new ArrayList<>(1);
      int start = 0;
      int offset = 0;
      while (start < text.length() && scanner.scanSignificantToken() != TokenKind.END) {
        boolean empty = scanner.matchesToken(";");
        boolean query = startsQuery(scanner);
        int end = findStatementEnd(scanner, text);
        if (!empty) {
          String sql = text.substring(start, end);
          statements.add(query ? new QueryText(sql, offset) : parseStatement(sql, start, offset));
        }
        offset += end < text.length() ? text.codePointCount(start, end) + 1 : 0;
        start = end + 1;
      }
      return statements;
    } catch (QueryException e) {
      throw convertErrorPosition(e, text);
    }
  }

  /** Parses one query. The position of an error counts the UTF-16 code units of {@code sql}. */
  public static ParsedQuery parseQuery(String sql) {
    SqlParser.SingleQueryContext context = ParserRunner.parseRule(sql, SqlParser::singleQuery);
    return new ParsedQuery(
        new QueryBuilder().buildQuery(context.query()),
        StatementBuilder.buildExplainOptions(context.explain()));
  }

  /**
   * Converts the position of {@code error} from UTF-16 code units of {@code text} to characters.
   */
  public static QueryException convertErrorPosition(QueryException error, String text) {
    int position = error.getPosition();
    return position == 0
        ? error
        : moveError(error, text.codePointCount(0, Math.min(position - 1, text.length())) + 1);
  }

  /** Returns the grammar's keywords, in lower case and in alphabetical order. */
  public static List<String> listKeywords() {
    return ScannedToken.listKeywords();
  }

  /** Returns whether the query {@code sql} is an EXPLAIN. */
  public static boolean isExplain(String sql) {
    SqlScanner scanner = new SqlScanner(sql);
    scanner.scanSignificantToken();
    return scanner.matchesToken("explain");
  }

  private static boolean startsQuery(SqlScanner scanner) {
    return scanner.matchesToken("select")
        || scanner.matchesToken("with")
        || scanner.matchesToken("(")
        || scanner.matchesToken("values")
        || scanner.matchesToken("table")
        || scanner.matchesToken("explain");
  }

  /** Advances {@code scanner} to the semicolon that ends its statement, if there is one. */
  private static int findStatementEnd(SqlScanner scanner, String text) {
    if (text.indexOf(';', scanner.getStart()) < 0) {
      return text.length();
    }
    while (scanner.getStart() < text.length() && text.charAt(scanner.getStart()) != ';') {
      scanner.scanToken();
    }
    return scanner.getStart();
  }

  private static Statement parseStatement(String sql, int startIndex, int offset) {
    try {
      QueryText source = new QueryText(sql, offset);
      return switch (readCommand(sql)) {
        case "COPY" -> CopyParser.parseCopy(source);
        case "UNLISTEN" -> {
          ParserRunner.parseRule(sql, SqlParser::unlisten);
          yield new Statement.Unlisten();
        }
        default ->
            new StatementBuilder(source)
                .visit(ParserRunner.parseRule(sql, SqlParser::singleStatement).statement());
      };
    } catch (QueryException e) {
      throw e.getPosition() == 0 ? e : moveError(e, e.getPosition() + startIndex);
    }
  }

  /** Returns the first word of {@code sql} in upper case, or throws if it is unsupported. */
  private static String readCommand(String sql) {
    SqlScanner scanner = new SqlScanner(sql);
    scanner.scanSignificantToken();
    String command = scanner.getTokenText().toUpperCase(Locale.ROOT);
    if (WRITE_COMMANDS.contains(command)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, command + " is not supported: Sluice is read-only");
    }
    if (UNSUPPORTED_COMMANDS.contains(command)) {
      throw QueryException.createUnsupported(command);
    }
    return command;
  }

  private static QueryException moveError(QueryException error, int position) {
    return new QueryException(error.getSqlState(), error.getMessage(), error.getCause())
        .withPosition(position);
  }
}
