package io.sluice.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExplainOptions;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.QueryBody;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.QueryText;
import io.sluice.sql.ast.Statement.TransactionModes;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParsingTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " <=> ",
      quoteCharacter = '`',
      textBlock =
          """
          a / b::float8 <=> a / (b::float8)
          -a::int ^ 2 <=> (-(a::int)) ^ 2
          p->>'a' = 'x' AND b = 1 <=> ((p->>'a') = 'x') AND (b = 1)
          a || b + c * d <=> a || (b + (c * d))
          NOT a = b IS NULL <=> NOT ((a = b) IS NULL)
          a OR NOT b AND c <=> a OR ((NOT b) AND c)
          a BETWEEN 1 AND 2 AND b <=> (a BETWEEN 1 AND 2) AND b
          a = b LIKE c || d <=> a = (b LIKE (c || d))
          a + b AT TIME ZONE 'UTC' <=> a + (b AT TIME ZONE 'UTC')
          a IS DISTINCT FROM b = c <=> a IS DISTINCT FROM (b = c)
          a<-1 <=> a < (-1)
          a OPERATOR(pg_catalog.~) 'x' COLLATE pg_catalog.default <=> a ~ 'x'
          E'a\\n\\x41\\101\\u00e9''' <=> E'a\\nAAé\\''
          $q$it's$q$ <=> 'it''s'
          a /* one /* nested */ comment */ + "b" <=> A + B
          """)
  void parsesEquivalentExpressions(String implicit, String explicit) {
    assertThat(describeExpression(implicit)).isEqualTo(describeExpression(explicit));
  }

  @Test
  void splitsStatementsWithoutParsingQueries() {
    assertThat(SqlParsing.splitStatements("select ';' ?! ;; BEGIN; /* ; */ with x"))
        .containsExactly(
            new QueryText("select ';' ?! ", 0),
            new Statement.Begin(new TransactionModes(null, null), false),
            new QueryText(" /* ; */ with x", 23));
    assertThat(SqlParsing.splitStatements("-- ping")).isEmpty();
  }

  @Test
  void parsesSessionStatements() {
    assertThat(
            SqlParsing.splitStatements(
                """
                SET SESSION TIMEZONE TO 'UTC'; SET TIME ZONE LOCAL; SET LOCAL sluice.tenant = 7;
                SET search_path = a, "B"; SHOW TRANSACTION ISOLATION LEVEL; RESET ALL;
                BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; FETCH FORWARD 10 FROM "c";
                FETCH c; FETCH NEXT c; DEALLOCATE ALL; DISCARD ALL; ROLLBACK TO SAVEPOINT s\
                """))
        .containsExactly(
            new Statement.SetSetting("timezone", "UTC", false),
            new Statement.SetSetting("timezone", null, false),
            new Statement.SetSetting("sluice.tenant", "7", true),
            new Statement.SetSetting("search_path", "a, \"B\"", false),
            new Statement.ShowSetting("transaction_isolation"),
            new Statement.ResetSetting(null),
            new Statement.Begin(new TransactionModes("read committed", true), false),
            new Statement.FetchCursor("c", 10, false),
            new Statement.FetchCursor("c", 1, false),
            new Statement.FetchCursor("c", 1, false),
            new Statement.Deallocate(null),
            new Statement.Discard("ALL"),
            new Statement.RollbackToSavepoint("s"));
    assertThat(SqlParsing.parseQuery("EXPLAIN (ANALYZE, COSTS off) SELECT 1").explain())
        .isEqualTo(new ExplainOptions(true, false, false));
  }

  @Test
  void reportsErrorPositionInCharacters() {
    QueryException error =
        catchThrowableOfType(
            QueryException.class, () -> SqlParsing.splitStatements("select '😀'; SET = 1"));
    assertThat(error).hasMessage("syntax error at or near \"=\"");
    assertThat(error.getPosition()).isEqualTo(17);
  }

  @Test
  void rejectsWrites() {
    assertThat(
            catchThrowableOfType(
                QueryException.class, () -> SqlParsing.splitStatements("DELETE FROM events")))
        .hasMessage("DELETE is not supported: Sluice is read-only");
  }

  @Test
  void rejectsDeepNestingAndAcceptsLongChains() {
    for (String sql :
        List.of(
            "SELECT " + "(".repeat(5001) + "1" + ")".repeat(5001),
            "SELECT 1" + " + 1".repeat(5000),
            "SELECT " + "NOT ".repeat(50_000) + "true")) {
      assertThat(
              catchThrowableOfType(QueryException.class, () -> SqlParsing.parseQuery(sql))
                  .getSqlState())
          .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }
    SqlParsing.parseQuery("SELECT true" + " OR a = 1".repeat(5000));
    SqlParsing.parseQuery("SELECT 1" + " UNION ALL SELECT 1".repeat(1000));
  }

  @Test
  void limitsRecursionOfParserWithoutRefusingPermittedNesting() {
    for (String prefix : List.of("- ", "CASE ", "NOT ")) {
      assertThat(
              catchThrowableOfType(
                  QueryException.class,
                  () -> SqlParsing.parseQuery("SELECT " + prefix.repeat(55_000) + "a")))
          .hasMessageContaining("syntax rules are nested deeper");
    }
    SqlParsing.parseQuery(
        "SELECT " + "NOT ".repeat(990) + "(".repeat(5000) + "a" + " OR a)".repeat(5000));
  }

  @Test
  void failsOnlyWithQueryExceptionOnRandomTokens() {
    String[] fragments =
        ("select from where ( ) , . * a 1 1.5e ' '' \" $1 $$ e'\\ -- /* */ :: [ ] : ; - over order"
                + " by case when then end in not interval join on as with union array 😀 \\u")
            .split(" ");
    Random random = new Random(1);
    for (int iteration = 0; iteration < 5000; iteration++) {
      StringBuilder sql = new StringBuilder("select ");
      for (int count = random.nextInt(10); count > 0; count--) {
        sql.append(fragments[random.nextInt(fragments.length)])
            .append(" ".repeat(random.nextInt(2)));
      }
      try {
        SqlParsing.splitStatements(sql.toString());
        SqlParsing.parseQuery(sql.toString());
      } catch (QueryException e) {
        assertThat(e.getSqlState()).as(sql.toString()).isNotEqualTo(SqlState.INTERNAL_ERROR);
      }
    }
  }

  private static String describeExpression(String sql) {
    ExpressionNode expression =
        ((QueryBody.Select) SqlParsing.parseQuery("SELECT " + sql).query().body())
            .items()
            .getFirst()
            .expression();
    return expression.toString().replaceAll("position=\\d+", "");
  }
}
