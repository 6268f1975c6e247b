package io.sluice.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.plan.Stage;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.stage.Topology;
import io.sluice.sql.stage.Topology.ShardUse;
import io.sluice.storage.catalog.MemoryCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The exchanges that each statement gets on each topology, from the first stage to the last. */
class StagePlanningTest {
  private static final MemoryCatalog CATALOG = createCatalog();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1   | 1   | gather                      | SELECT count(*) FROM facts JOIN dimensions USING (key)
          3   | 3   | broadcast gather            | SELECT count(*) FROM facts JOIN dimensions USING (key)
          200 | 200 | hash hash gather            | SELECT count(*) FROM facts JOIN dimensions USING (key)
          4   | 4   | hash hash gather            | SELECT max(a.id) FROM facts a JOIN facts b ON a.key = b.id WHERE b.id < 90000
          8   | 1   | broadcast gather            | SELECT max(a.id) FROM facts a JOIN facts b ON a.key = b.id WHERE b.id < 90000
          4   | 1   | hash broadcast gather       | SELECT max(label), sum(n) FROM (SELECT key, count(*) AS n FROM facts GROUP BY 1) f JOIN dimensions USING (key)
          64  | 64  | hash hash gather            | SELECT max(label), sum(n) FROM (SELECT key, count(*) AS n FROM facts GROUP BY 1) f JOIN dimensions USING (key)
          4   | 4   | distinctvalues gather       | SELECT count(DISTINCT key), count(DISTINCT id), sum(id) FROM facts
          4   | 1   | gather                      | SELECT count(DISTINCT key), sum(id) FROM facts
          1   | 1   | distinctvalues hash gather  | SELECT category, count(DISTINCT key) FROM facts GROUP BY 1
          4   | 4   | hash gather                 | SELECT key, count(DISTINCT id) FROM facts GROUP BY 1
          4   | 4   | hash gather                 | SELECT category, count(*) FROM facts GROUP BY 1 ORDER BY 1
          4   | 4   | hash gather                 | SELECT date_trunc('hour', event_time), count(*) FROM facts GROUP BY 1 ORDER BY 1
          4   | 4   | hash merge                  | SELECT date_trunc('minute', event_time), count(*) FROM facts GROUP BY 1 ORDER BY 1
          4   | 4   | hash hash gather            | SELECT count(*) FROM visits JOIN purchases USING (user_id)
          4   | 4   | hash merge                  | SELECT id, count(*) FROM facts GROUP BY 1 ORDER BY 1
          """)
  void choosesExchanges(int workerCount, int scanWorkerCount, String expected, String sql) {
    assertExchanges(Topology.createParallel(workerCount, scanWorkerCount), expected, sql);
  }

  /** The shard key of visits and purchases is user_id. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gather                                | SELECT count(*) FROM visits JOIN purchases USING (user_id)
          gather                                | SELECT count(*) FROM visits FULL JOIN purchases USING (user_id, item)
          hash hash gather                      | SELECT count(*) FROM visits v JOIN purchases p ON v.user_id = p.item
          hash hash gather                      | SELECT count(*) FROM visits v JOIN purchases p ON v.user_id = p.user_id + 1
          local-hash gather                     | SELECT user_id, item, count(*) FROM visits GROUP BY 1, 2
          hash gather                           | SELECT item, count(*) FROM visits GROUP BY 1
          local-hash gather                     | SELECT v.user_id, count(p.item) FROM visits v LEFT JOIN purchases p USING (user_id, item) GROUP BY 1
          hash gather                           | SELECT p.user_id, count(v.item) FROM visits v LEFT JOIN purchases p USING (user_id, item) GROUP BY 1
          hash gather                           | SELECT user_id, count(*) FROM visits WHERE random() < 2 GROUP BY GROUPING SETS (user_id, item)
          local-hash hash gather                | SELECT user_id, count(*) FROM visits GROUP BY GROUPING SETS (user_id, item)
          local-hash gather                     | SELECT lag(item) OVER (PARTITION BY user_id ORDER BY item) FROM visits
          local-distinctvalues gather           | SELECT count(DISTINCT user_id), sum(item) FROM visits
          distinctvalues gather                 | SELECT count(DISTINCT user_id), count(DISTINCT item) FROM visits
          local-hash hash gather                | SELECT item, count(DISTINCT user_id) FROM visits GROUP BY 1
          broadcast local-hash gather           | SELECT user_id, max(label) FROM visits JOIN dimensions ON key = item WHERE key < 100 GROUP BY 1
          local-hash hash hash gather           | SELECT sum(n), max(id) FROM (SELECT user_id, count(*) AS n FROM visits GROUP BY 1) v FULL JOIN facts ON key = user_id
          """)
  void keepsRowsOfAShardOnTheirWorker(String expected, String sql) {
    assertExchanges(Topology.createSharded(8, ShardUse.ALL), expected, sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gather                | SELECT user_id, item, count(*) FROM visits GROUP BY 1, 2
          gather                | SELECT lag(item) OVER (PARTITION BY user_id ORDER BY item) FROM visits
          gather                | SELECT count(DISTINCT user_id), sum(item) FROM visits
          gather                | SELECT tenant_id, count(*) FROM visits GROUP BY 1
          hash gather           | SELECT item, count(*) FROM visits GROUP BY 1
          gather                | SELECT n, count(*) FROM (SELECT count(*) AS n FROM visits GROUP BY user_id) v GROUP BY 1
          hash gather           | SELECT key, count(DISTINCT id) FROM facts WHERE key < 1000 GROUP BY 1
          distinctvalues gather | SELECT category, count(DISTINCT id) FROM facts GROUP BY 1
          gather broadcast hash gather | SELECT item, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC LIMIT 5
          gather broadcast hash gather | SELECT item, min(user_id) FROM visits GROUP BY 1 ORDER BY 2 LIMIT 5
          gather broadcast hash gather | SELECT item, avg(user_id) FROM visits GROUP BY 1 ORDER BY 1 LIMIT 5
          hash gather           | SELECT item, min(user_id) FROM visits GROUP BY 1 ORDER BY 2 DESC LIMIT 5
          hash gather           | SELECT item, count(*) FROM visits GROUP BY 1 ORDER BY 2 LIMIT 5
          hash gather           | SELECT item, avg(user_id) FROM visits GROUP BY 1 ORDER BY 2 DESC LIMIT 5
          hash gather           | SELECT item, -count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC LIMIT 5
          hash gather           | SELECT item, count(*) FROM visits GROUP BY 1 HAVING min(user_id) > 9 ORDER BY 2 DESC LIMIT 5
          hash gather           | SELECT item, count(DISTINCT user_id) FROM visits GROUP BY 1
          distinctvalues gather | SELECT count(DISTINCT user_id), count(DISTINCT item) FROM visits
          hash gather broadcast hash gather | SELECT p.user_id, count(v.item) FROM visits v LEFT JOIN purchases p USING (user_id, item) GROUP BY 1
          """)
  void omitsLocalExchangesWithOnePartitionOnEachWorker(String expected, String sql) {
    assertExchanges(Topology.createSharded(8, ShardUse.SERIAL), expected, sql);
  }

  @Test
  void repartitionsGroupsOfAShardIfOnlyJoinsUseShards() {
    assertExchanges(
        Topology.createSharded(8, ShardUse.JOINS),
        "hash gather",
        "SELECT user_id, max(v.item + p.item) FROM visits v JOIN purchases p USING (user_id) GROUP BY 1");
  }

  /** Each outline lists the operators and exchanges from the result to the scans. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          two steps | SELECT key, sum(id) FROM facts GROUP BY 1 | gather FINAL hash PARTIAL facts
          one step on partitioned rows | SELECT key, count(*) FROM facts JOIN facts f USING (key) GROUP BY 1 HAVING max(facts.id + f.id) > 0 | gather Filter SINGLE INSTANCE hash facts hash facts
          partitioned DISTINCT arguments | SELECT corr(DISTINCT id, key) FROM facts | FINAL gather DISJOINT_PARTIAL hash facts
          limit in each partition | SELECT id FROM facts LIMIT 5 | Limit gather Limit facts
          top-N in each partition | SELECT id FROM facts ORDER BY id LIMIT 5 | Limit Sort gather Sort facts
          rank filter before the exchange | SELECT id FROM (SELECT id, rank() OVER (PARTITION BY key ORDER BY id) r FROM facts) s WHERE r <= 2 | gather Filter Window Sort hash RankFilter facts
          window without partitions | SELECT lag(id) OVER (ORDER BY id) FROM facts | Window merge Sort facts
          copartitioned aggregates | SELECT a.n + b.n FROM (SELECT key, category, count(*) n FROM facts GROUP BY 1, 2) a FULL JOIN (SELECT key, max(id) n FROM facts GROUP BY 1) b USING (key) | gather INSTANCE FINAL hash PARTIAL facts FINAL hash PARTIAL facts
          runtime filter | SELECT id FROM facts JOIN dimensions USING (key) WHERE label = 'x' | gather BROADCAST filtered-facts broadcast dimensions
          constant rows in a union | SELECT id FROM facts UNION SELECT 1 | gather FINAL hash PARTIAL Union facts hash ValuesList
          """)
  void appliesStageRewrite(String rewrite, String sql, String expectedOutline) {
    QueryPlan plan = planQuery(sql).selectPlan(Topology.createParallel(4, 4));
    assertThat(String.join(" ", outlineStage(plan, plan.getFinalStage())))
        .as(rewrite)
        .isEqualTo(expectedOutline);
  }

  private static List<String> outlineStage(QueryPlan plan, Stage stage) {
    List<String> names = new ArrayList<>();
    for (PlanNode node : stage.listNodes(PlanNode.class)) {
      switch (node) {
        case PlanNode.Project _ -> {}
        case PlanNode.Scan scan ->
            names.add((scan.runtimeFilters().isEmpty() ? "" : "filtered-") + scan.tableName());
        case PlanNode.Aggregate aggregate -> names.add(aggregate.step().name());
        case PlanNode.Join join -> names.add(join.scope().name());
        case PlanNode.ExchangeSource source -> {
          Stage producer = plan.stages().get(source.producerStageId());
          names.add(describeOutput(producer));
          names.addAll(outlineStage(plan, producer));
        }
        default -> names.add(node.getClass().getSimpleName());
      }
    }
    return names;
  }

  private static String describeOutput(Stage stage) {
    return (stage.output().isLocal() ? "local-" : "")
        + stage.output().getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  private static OptimizedQuery planQuery(String sql) {
    PlanRequest<?> request =
        new PlanRequest<>(
            sql, List.of(), List.of(), StatementPlannerTest.UNRESTRICTED, CATALOG.getSnapshot(), 0);
    return new StatementPlanner<OptimizedQuery>(
            CatalogSettings.DEFAULT, 1 << 20, Function.identity())
        .planStatement(request)
        .plan();
  }

  private static void assertExchanges(Topology topology, String expected, String sql) {
    OptimizedQuery query = planQuery(sql);

    assertThat(query.selectPlan(Topology.SINGLE_INSTANCE).stages()).hasSize(1);
    assertThat(query.selectPlan(topology).stages())
        .map(StagePlanningTest::describeOutput)
        .containsExactly((expected + " result").split(" "));
  }

  private static MemoryCatalog createCatalog() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "facts",
        Stream.of("id", "key", "category", "event_time")
            .map(name ->
                new Column(name, name.equals("event_time") ? DataType.TIMESTAMP : DataType.BIGINT))
            .toList(),
        LongStream.range(0, 100_000)
            .mapToObj(id ->
                List.<Value>of(
                    Value.fromLong(id),
                    Value.fromLong(id % 15_000),
                    Value.fromLong(id % 7),
                    Value.fromLong(id * 60_000_000)))
            .toList(),
        100_000);
    catalog.putTable(
        "dimensions",
        List.of(new Column("key", DataType.BIGINT), new Column("label", DataType.TEXT)),
        LongStream.range(0, 12_000)
            .mapToObj(key -> List.<Value>of(Value.fromLong(key), Value.fromText("label " + key)))
            .toList(),
        12_000);
    for (String name : List.of("visits", "purchases")) {
      catalog.putTable(
          name,
          Stream.of("tenant_id", "user_id", "item")
              .map(column -> new Column(column, DataType.BIGINT))
              .toList(),
          LongStream.range(0, 50_000)
              .mapToObj(row ->
                  List.<Value>of(
                      Value.fromLong(1),
                      Value.fromLong(row % 15_000),
                      Value.fromLong(row % 11_000)))
              .toList(),
          50_000);
    }
    return catalog;
  }
}
