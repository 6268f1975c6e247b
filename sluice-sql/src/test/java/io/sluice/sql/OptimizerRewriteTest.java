package io.sluice.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.stage.Topology;
import io.sluice.storage.catalog.MemoryCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pins the effect of each rewrite as an outline of the plan, in which {@code t[2]} is a scan with
 * two predicates.
 */
class OptimizerRewriteTest {
  private static final MemoryCatalog CATALOG = new MemoryCatalog("tenant_id");

  @BeforeAll
  static void createTables() {
    CATALOG.putTable(
        "facts",
        List.of(
            new Column("k", DataType.BIGINT),
            new Column("v", DataType.BIGINT),
            new Column("t", DataType.TIMESTAMP)),
        IntStream.range(0, 20_000)
            .mapToObj(row ->
                List.of(Value.fromLong(row % 1000), Value.fromLong(row), Value.fromLong(row)))
            .toList(),
        2000);
    CATALOG.putTable(
        "dims",
        List.of(
            new Column("k", DataType.BIGINT),
            new Column("a", DataType.TEXT),
            new Column("b", DataType.TEXT)),
        IntStream.range(0, 1000)
            .mapToObj(row ->
                List.of(Value.fromLong(row), Value.fromText("a" + row), Value.fromText("b" + row)))
            .toList(),
        2000);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
              push-down across a join key | SELECT v FROM facts JOIN dims USING (k) WHERE dims.k < 5 | INNER(facts[1], dims[1])
              push-down below a window | SELECT r FROM (SELECT k, rank() OVER (PARTITION BY k ORDER BY v) r FROM facts) s WHERE k = 1 | Window(Sort(facts[1]))
              push-down into a union | SELECT k FROM (SELECT k FROM facts UNION ALL SELECT k FROM dims) s WHERE k = 1 | Union(facts[1], dims[1])
              push-down below row positions | SELECT array_agg(n) FROM facts, generate_series(1, v) n WHERE k = 1 | Aggregate(TableFunction(Window(Sort(facts[1]))))
              outer join narrowing | SELECT v FROM facts LEFT JOIN dims USING (k) WHERE a = 'x' | INNER(facts[0], dims[1])
              cast unwrapping | SELECT v FROM facts WHERE t::date = '2026-01-01' | facts[2]
              costly constants stay in the filter | SELECT k FROM dims WHERE a = repeat('x', 9) AND b = lower('X') | dims[1]
              join order | SELECT v FROM dims JOIN facts USING (k) | INNER(facts[0], dims[0])
              build input of an outer join | SELECT v FROM dims LEFT JOIN facts USING (k) | RIGHT(facts[0], dims[0])
              semi join | SELECT v FROM facts WHERE k IN (SELECT k FROM dims) | SEMI(facts[0], dims[0])
              partition totals | SELECT v, sum(v) OVER (PARTITION BY k) FROM facts | INNER(facts[0], Aggregate(facts[0]))
              distinct rows | SELECT count(DISTINCT (k, v)), count(DISTINCT (t, v)) FROM facts | INNER(Aggregate(facts[0]), Aggregate(facts[0]))
              inner join before a left join | SELECT f.v, g.t FROM facts f LEFT JOIN facts g ON g.v = f.v JOIN dims ON dims.k = f.k WHERE a = 'x' | RIGHT(facts[0], INNER(facts[0], dims[1]))
              anti join | SELECT v FROM facts f WHERE NOT EXISTS (SELECT FROM dims WHERE k = f.k) | ANTI(facts[0], dims[0])
              decorrelation by equality | SELECT (SELECT max(a) FROM dims WHERE k = f.k) FROM facts f | LEFT(facts[0], Aggregate(dims[1]))
              decorrelation by a filtered domain | SELECT (SELECT max(v) FROM facts WHERE k < d.k) FROM dims d WHERE a = 'x' | RIGHT(Aggregate(INNER(facts[0], Aggregate(dims[1]))), dims[1])
              semi-join reduction | SELECT n FROM dims LEFT JOIN (SELECT k, count(*) n FROM facts GROUP BY k) s USING (k) WHERE a = 'x' | RIGHT(Aggregate(SEMI(facts[0], dims[1])), dims[1])
              eager aggregation | SELECT a, b, sum(v) FROM facts JOIN dims USING (k) GROUP BY a, b | Aggregate(INNER(dims[0], Aggregate(facts[0])))
              aggregation by the join key | SELECT k, a, count(v) FROM dims LEFT JOIN facts USING (k) GROUP BY k, a | Aggregate(LEFT(dims[0], Aggregate(facts[0])))
          no aggregation below extended rows that count | SELECT k, count(*) FROM dims LEFT JOIN facts USING (k) GROUP BY k | Aggregate(RIGHT(facts[0], dims[0]))
          grouping set reduction | SELECT sum(v) FROM facts GROUP BY GROUPING SETS ((k, t), (k)) | Aggregate(Expand(Aggregate(facts[0])))
              subplan sharing | WITH s AS (SELECT max(v) m FROM facts) SELECT a.m + b.m FROM s a, s b | Union(SpoolWrite(Aggregate(facts[0])), INNER(SpoolRead(), SpoolRead()))
              aggregation below unnest | SELECT upper(tag), count(*) FROM (SELECT ARRAY[a, b] tags FROM dims) s, unnest(tags) tag GROUP BY 1 | Aggregate(TableFunction(Aggregate(dims[0])))
              no aggregation of elements below unnest | SELECT max(tag) FROM (SELECT ARRAY[a, b] tags FROM dims) s, unnest(tags) tag | Aggregate(TableFunction(dims[0]))
              top-N | SELECT v FROM facts ORDER BY v LIMIT 5 | Limit(Sort(facts[0]))
              rank filter | SELECT v FROM (SELECT v, row_number() OVER (PARTITION BY k ORDER BY t) n FROM facts) s WHERE n = 2 | Filter(Window(Sort(RankFilter(facts[0]))))
              first rows by aggregation | SELECT v FROM (SELECT v, row_number() OVER (PARTITION BY k ORDER BY t) n FROM facts) s WHERE n = 1 | Filter(Aggregate(facts[0]))
              DISTINCT ON by aggregation | SELECT DISTINCT ON (k) v FROM facts ORDER BY k, t | Sort(Filter(Aggregate(facts[0])))
              no aggregation for tied ranks | SELECT v FROM (SELECT v, rank() OVER (PARTITION BY k ORDER BY t) n FROM facts) s WHERE n = 1 | Filter(Window(Sort(RankFilter(facts[0]))))
              no aggregation if equal values may differ | SELECT DISTINCT ON (k) v::float8 FROM facts ORDER BY k, t | Sort(Filter(Window(Sort(RankFilter(facts[0])))))
              no sort of generated rows | SELECT n FROM generate_series(1, 9) n WHERE n > 2 LIMIT 5 | Limit(Filter(TableFunction(ValuesList())))
          """)
  void producesTheExpectedPlan(String rewrite, String sql, String expectedOutline) {
    assertThat(outlineNode(planQuery(sql).getFinalStage().root()))
        .as(rewrite)
        .isEqualTo(expectedOutline);
  }

  @ParameterizedTest
  @CsvSource({
    "count(DISTINCT CASE WHEN k = 1 THEN v END), true",
    "min(CASE WHEN k = 1 THEN t END), true",
    "sum(CASE WHEN k = 1 THEN v ELSE 0 END), false",
    "array_agg(CASE WHEN k = 1 THEN v END), false"
  })
  void turnsCaseIntoAFilterIfTheCallIgnoresNulls(String call, boolean expectsFilter) {
    assertThat(
            planQuery("SELECT " + call + " FROM facts")
                .getFinalStage()
                .listNodes(PlanNode.Aggregate.class))
        .flatMap(PlanNode.Aggregate::calls)
        .map(each -> each.filter() != null)
        .containsExactly(expectsFilter);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x.a::json ->> 'key' FROM few x JOIN few y USING (k)",
        "SELECT (SELECT max(y.k) FROM few y WHERE y.k < x.k) FROM few x"
      })
  void evaluatesAnUnorderedLimitOnceForAllReferences(String sql) {
    assertThat(planQuery("WITH few AS (SELECT * FROM dims LIMIT 5) " + sql).listScans()).hasSize(1);
  }

  @Test
  void comparesTheSizesOfTablesWhoseTenantsAreNotCounted() {
    Map.of("visits", 80_000, "visitors", 8_000)
        .forEach((name, rowCount) ->
            CATALOG.putTable(
                name,
                List.of(new Column("tenant_id", DataType.TEXT), new Column("k", DataType.BIGINT)),
                IntStream.range(0, rowCount)
                    .mapToObj(row -> List.of(Value.fromText("t" + row), Value.fromLong(row)))
                    .toList(),
                2000));
    assertThat(
            outlineNode(
                planQuery(
                        "SELECT k FROM visitors JOIN visits USING (tenant_id, k) WHERE visits.tenant_id = 't1'")
                    .getFinalStage()
                    .root()))
        .isEqualTo("INNER(visits[1], visitors[1])");
  }

  @Test
  void aggregatesBelowAJoinThatAddsOneUniqueString() {
    Map.of("charges", 120_000, "customers", 35_000)
        .forEach((name, rowCount) ->
            CATALOG.putTable(
                name,
                List.of(new Column("k", DataType.BIGINT), new Column(name, DataType.TEXT)),
                IntStream.range(0, rowCount)
                    .mapToObj(
                        row -> List.of(Value.fromLong(row % 35_000), Value.fromText("name " + row)))
                    .toList(),
                2000));
    assertThat(
            outlineNode(
                planQuery(
                        "SELECT c.customers, count(*) FROM charges JOIN customers c USING (k) GROUP BY 1")
                    .getFinalStage()
                    .root()))
        .contains("Aggregate(charges[0])");
  }

  @Test
  void decorrelatesAChainOfSubqueriesInLinearSize() {
    String chain =
        IntStream.range(1, 40)
            .mapToObj(index ->
                " LEFT JOIN LATERAL (SELECT k FROM dims WHERE k > d%d.k ORDER BY 1 LIMIT 1) d%d ON true"
                    .formatted(index - 1, index))
            .collect(Collectors.joining());
    assertThat(planQuery("SELECT d39.k FROM dims d0" + chain).listScans()).hasSizeLessThan(200);
  }

  @Test
  void sortsByBranchBelowALimitOnTableRowsAndADefaultRow() {
    QueryPlan plan = planQuery("SELECT k FROM dims UNION ALL SELECT -1 LIMIT 1");
    assertThat(plan.getFinalStage().listNodes(PlanNode.Sort.class)).hasSize(1);
  }

  @Test
  void keepsALongListAboveAWideUnion() {
    String union = String.join(" UNION ALL ", Collections.nCopies(200, "SELECT k FROM dims"));
    String list =
        IntStream.range(0, 1000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(
            planQuery("SELECT k FROM (%s) s WHERE k IN (%s) AND k > 5".formatted(union, list))
                .listScans())
        .hasSize(200)
        .allMatch(scan -> scan.predicates().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM facts f JOIN dims d ON f.k = d.k AND a::int = 5",
        "SELECT v FROM facts f WHERE EXISTS (SELECT FROM dims d WHERE d.k = f.k AND a::int = 5)",
        "SELECT b FROM dims WHERE k IN (SELECT k FROM facts) AND a::int = 5"
      })
  void appliesAGuardedConjunctInTheScanAsAPrefilter(String sql) {
    assertThat(planQuery(sql).listScans())
        .anyMatch(scan ->
            scan.filter() != null && Expressions.isCall(scan.filter(), FunctionNames.PREFILTER));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM dims d JOIN facts f ON d.a::int < v JOIN dims e ON e.b::int < v",
        "SELECT v FROM facts f, dims d WHERE f.k IN (SELECT k FROM dims) AND a::int = v"
      })
  void plansNoCrossProductForAPartialJoinCondition(String sql) {
    assertThat(planQuery(sql).getFinalStage().listNodes(PlanNode.Join.class))
        .noneMatch(join -> join.keys().isEmpty() && join.condition() == null);
  }

  @Test
  void addsAStrictKeyForAGuardedNullSafeKey() {
    String sql =
        "SELECT v FROM facts f LEFT JOIN dims d ON v > 0 AND 6 / v IS NOT DISTINCT FROM d.k";
    assertThat(planQuery(sql).getFinalStage().listNodes(PlanNode.Join.class))
        .singleElement()
        .matches(join -> join.keys().size() == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"power(max(k), 1.0 / count(*))", "sum(k) / count(*)"})
  void computesCostlyArithmeticOfAScalarSubqueryBelowTheJoin(String value) {
    String sql = "SELECT sum(v - (SELECT %s FROM dims)) FROM facts".formatted(value);
    assertThat(planQuery(sql).getFinalStage().listNodes(PlanNode.Join.class))
        .singleElement()
        .matches(join -> join.right() instanceof PlanNode.Project);
  }

  private static QueryPlan planQuery(String sql) {
    PlanRequest<?> request =
        new PlanRequest<>(
            sql, List.of(), List.of(), StatementPlannerTest.UNRESTRICTED, CATALOG.getSnapshot(), 0);
    return new StatementPlanner<OptimizedQuery>(
            new CatalogSettings(Set.of(), Map.of()), 1 << 20, Function.identity())
        .planStatement(request)
        .plan()
        .selectPlan(Topology.SINGLE_INSTANCE);
  }

  private static String outlineNode(PlanNode node) {
    String inputs =
        node.getInputs().stream()
            .map(OptimizerRewriteTest::outlineNode)
            .collect(Collectors.joining(", "));
    return switch (node) {
      case PlanNode.Project _ -> inputs;
      case PlanNode.Scan scan -> "%s[%d]".formatted(scan.tableName(), scan.predicates().size());
      case PlanNode.Join join -> "%s(%s)".formatted(join.type(), inputs);
      default -> "%s(%s)".formatted(node.getClass().getSimpleName(), inputs);
    };
  }
}
