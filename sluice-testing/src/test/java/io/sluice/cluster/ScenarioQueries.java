package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;

/** The statements of {@link RandomScenario}, and their results on one single-threaded node. */
final class ScenarioQueries {
  static final String LIGHT_STATEMENT = "SELECT sum(amount) FROM events WHERE tenant_id = 3";

  /** In each statement, {@code e} is a random part of the table. */
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT count(*), sum(amount / 3.0::float8) FROM e",
          "SELECT event_id, label FROM e",
          "SELECT event_id, label, user_id FROM e ORDER BY label DESC, user_id",
          "SELECT user_id, label FROM e ORDER BY user_id LIMIT 17",
          "SELECT label, count(DISTINCT user_id), max(event_id) FROM e GROUP BY label ORDER BY 1",
          "SELECT count(DISTINCT label), count(DISTINCT user_id * 1.5), sum(DISTINCT amount) FILTER (WHERE user_id > 9), avg(amount) FROM e",
          "SELECT event_id, min(label), count(*) FROM e GROUP BY event_id",
          "SELECT a.label, count(*) FROM e a JOIN e b ON a.user_id = b.user_id GROUP BY a.label",
          "SELECT a.event_id, b.label FROM e a FULL JOIN e b ON a.event_id = b.event_id + 20",
          "SELECT count(*) FROM e a JOIN (SELECT * FROM e WHERE event_id < 300) b ON (a.amount > 3) = (b.amount > 3)",
          "SELECT event_id FROM e WHERE user_id NOT IN (SELECT user_id FROM e WHERE amount = 1)",
          "SELECT count(*) FROM e a JOIN e b USING (event_id) WHERE b.label = 'absent'",
          "SELECT event_id FROM e WHERE amount > (SELECT avg(amount) FROM e) ORDER BY 1 LIMIT 900",
          "SELECT event_id, sum(amount) OVER (PARTITION BY user_id ORDER BY event_id) FROM e",
          "SELECT user_id FROM e UNION SELECT event_id FROM e WHERE amount = 2 ORDER BY 1",
          "SELECT amount > 0, mode() WITHIN GROUP (ORDER BY repeat(label, 60)) FROM e GROUP BY 1",
          "SELECT md5(s) FROM (SELECT max(repeat(label, 60)) AS s FROM e GROUP BY event_id) AS g",
          "SELECT md5(s), rank() OVER (ORDER BY s) FROM (SELECT repeat(label, 60) || event_id AS s FROM e) AS w",
          "SELECT count(*) FROM (SELECT repeat(event_id::text, 400) AS s FROM e) AS a"
              + " JOIN (SELECT repeat(user_id::text, 400) AS s FROM e) AS b USING (s)",
          "SELECT a.user_id, count(*) FROM e a JOIN e b ON a.event_id = b.user_id"
              + " JOIN e c ON b.event_id = c.user_id GROUP BY a.user_id");

  private static final List<String> FILTERS =
      List.of(
          "tenant_id = 3", "event_id < 1500", "event_id < 1500", "amount = 2 OR event_id < 500");
  private static final ReferenceCache<Reference> REFERENCES = new ReferenceCache<>();

  private record Reference(long checksum, List<String> rows) {}

  private ScenarioQueries() {}

  /** Returns a statement that reads the whole table one time in 16, and otherwise a part. */
  static String drawStatement(RandomGenerator random) {
    String filter = random.nextInt(16) == 0 ? "true" : FILTERS.get(random.nextInt(FILTERS.size()));
    return "WITH e AS (SELECT * FROM events WHERE %s) %s"
        .formatted(filter, TEMPLATES.get(random.nextInt(TEMPLATES.size())));
  }

  static boolean isOrdered(String sql) {
    return sql.matches(".* ORDER BY [^)]*");
  }

  static boolean hasWideValues(String sql) {
    return sql.contains("repeat(");
  }

  static void assertCorrectResult(String sql, RecordedQuery query) {
    Reference reference = REFERENCES.getResult(sql, ScenarioQueries::computeReference);
    assertThat(query.getChecksum()).as(sql).isEqualTo(reference.checksum());
    if (isOrdered(sql)) {
      assertThat(query.getRows()).as(sql).isEqualTo(reference.rows());
    }
  }

  private static Reference computeReference(String sql) {
    RecordedQuery query =
        new SimulatedCluster(0)
            .setResources(1L << 30, 1, 1 << 20)
            .startNodes(1, 0)
            .runQuery(sql, 0);
    return new Reference(query.getChecksum(), query.getRows());
  }
}
