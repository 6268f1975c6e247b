package io.sluice.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.sql.stage.Topology;
import io.sluice.storage.catalog.MemoryCatalog;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
          4   | 4   | hash merge                  | SELECT id, count(*) FROM facts GROUP BY 1 ORDER BY 1
          """)
  void choosesExchanges(int workerCount, int scanWorkerCount, String expected, String sql) {
    PlanRequest<?> request =
        new PlanRequest<>(
            sql, List.of(), List.of(), StatementPlannerTest.UNRESTRICTED, CATALOG.getSnapshot(), 0);

    OptimizedQuery query =
        new StatementPlanner<OptimizedQuery>(CatalogSettings.DEFAULT, 1 << 20, Function.identity())
            .planStatement(request)
            .plan();

    assertThat(query.selectPlan(Topology.SINGLE_INSTANCE).stages()).hasSize(1);
    assertThat(query.selectPlan(Topology.createParallel(workerCount, scanWorkerCount)).stages())
        .map(stage -> stage.output().getClass().getSimpleName().toLowerCase(Locale.ROOT))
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
    return catalog;
  }
}
