package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares rewritten plans with those of {@code sluice.optimizer_rewrites = off}, in several
 * partition counts, and asserts from EXPLAIN that each statement reaches its rewrite.
 */
class RewriteEquivalenceTest {
  private static LogicTestNode node;
  private static Connection connection;

  @BeforeAll
  static void startNode(@TempDir Path temporaryDirectory) throws IOException, SQLException {
    node = new LogicTestNode(temporaryDirectory, 1);
    connection = node.openConnection("simple");
  }

  @AfterAll
  static void stopNode() throws SQLException {
    connection.close();
    node.close();
  }

  @Test
  void hashesListsOfRowsInThreeValuedLogic() throws SQLException {
    List<List<String>> fieldsAndFormats =
        List.of(
            List.of("nullif(remainder, 3)", "%d"),
            List.of("label", "'label %d'"),
            List.of("nullif(n % 11, 0)::bigint", "%d"),
            List.of("-(n % 4)::float8", "'-%d'"),
            List.of("(n % 13) / 2::numeric", "'%d.50'"),
            List.of("(n % 3) * interval '24 hours'", "'%d days'"));
    Random random = new Random(1);
    for (int run = 0; run < 30; run++) {
      List<List<String>> shuffled = new ArrayList<>(fieldsAndFormats);
      Collections.shuffle(shuffled, random);
      List<List<String>> fields = shuffled.subList(0, 2 + run % 3);
      int nullPercent = run % 2 * 15;
      List<String> items = new ArrayList<>();
      while (items.size() < 40) {
        items.add(
            fields.stream()
                .map(field ->
                    random.nextInt(100) < nullPercent
                        ? "NULL"
                        : field.getLast().formatted(random.nextInt(7)))
                .collect(Collectors.joining(", ", "(", ")")));
      }
      String row = fields.stream().map(List::getFirst).collect(Collectors.joining(", ", "(", ")"));
      String list = String.join(", ", items);
      assertRewrite(
          "row.in", "SELECT %s IN (%s), sum(n) FROM numbers GROUP BY 1".formatted(row, list));
      assertRewrite(
          "row.in", "SELECT sum(n) FROM numbers WHERE %s NOT IN (%s)".formatted(row, list));
    }
  }

  @Test
  void derivesScanPredicatesFromAListOfRowsAndKeepsItsGuards() throws SQLException {
    String sql =
        "SELECT n FROM numbers WHERE (n, 6 / remainder) IN ((1, 6), (2, 3), (3, 0), (4, 1), (5, 1), (6, 1), (8, 6), (%d, 1))";
    assertRewrite("predicates=[n in", sql.formatted(9));
    assertRewrite("row.in", sql.formatted(5_000_000_000L));
    assertThat(compareResults(sql.formatted(7))).containsExactly("error 22012");
    assertRewrite(
        "predicates=[n in",
        "SELECT n FROM numbers WHERE n = 1 OR n = 2 OR 3 = n OR n = 4 OR n = 5 OR n = 6 OR n = 7 OR n = 8");
  }

  private static void assertRewrite(String expectedPlanText, String sql) throws SQLException {
    assertThat(compareResults(sql)).as(sql).noneMatch(line -> line.startsWith("error"));
    assertThat(explainQuery(sql)).as(sql).contains(expectedPlanText);
  }

  private static String explainQuery(String sql) throws SQLException {
    return String.join("\n", readLines("EXPLAIN " + sql));
  }

  /** Returns the sorted rows or the error of {@code sql}, after asserting that all plans agree. */
  private static List<String> compareResults(String sql) throws SQLException {
    List<String> expected = runQuery(sql, "off", 1);
    for (int partitionCount : List.of(0, 3, 1)) {
      assertThat(runQuery(sql, "on", partitionCount))
          .as("partition_count=%d sql=%s", partitionCount, sql)
          .isEqualTo(expected);
    }
    return expected;
  }

  private static List<String> runQuery(String sql, String rewrites, int partitionCount)
      throws SQLException {
    readLines("SET sluice.optimizer_rewrites = " + rewrites);
    readLines("SET sluice.partition_count = " + partitionCount);
    try {
      return readLines(sql).stream().sorted().toList();
    } catch (SQLException failure) {
      return List.of("error " + failure.getSQLState());
    }
  }

  private static List<String> readLines(String sql) throws SQLException {
    return new LogicRecord("", List.of("query"), sql, List.of()).runStatement(connection);
  }
}
