package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.catalog.MemoryCatalog;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the paths that need many groups with equivalent queries that avoid them. */
class LargeAggregationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "c DESC, k",
        "c, k DESC",
        "c, t NULLS FIRST",
        "c, a DESC NULLS LAST",
        "m DESC, t DESC"
      })
  void skipsTiedGroupsBelowATopN(String order) {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 0);
    long initialCount = FastPath.TOP_N_SKIPPED_TIES.getUseCount();
    for (int keyCount : List.of(10_000, 39_989)) {
      String sql =
          """
          SELECT k, t, count(*) c, avg(nullif(n %% 997, 0)) a, max(n / 39990) m
          FROM (SELECT n, n::bigint * 7919 %% %1$d * 1000003 k, nullif(md5((n %% %1$d)::text), md5('7')) t
                FROM generate_series(1, 40000) n) s
          GROUP BY k, t ORDER BY %2$s, k
          """
              .formatted(keyCount, order);
      assertThat(cluster.runQuery(sql + " LIMIT 30", 0).getRows())
          .isEqualTo(cluster.runQuery(sql, 0).getRows().subList(0, 30));
    }
    assertThat(FastPath.TOP_N_SKIPPED_TIES.getUseCount()).isGreaterThan(initialCount);
  }

  @Test
  void rewritesLargeJoinsAndRollups() {
    Random random = new Random(1);
    List<Value> names =
        IntStream.range(0, 1000).mapToObj(index -> Value.fromText("name-" + index)).toList();
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "dims",
        List.of(
            new Column("k", DataType.BIGINT),
            new Column("a", DataType.TEXT),
            new Column("b", DataType.TEXT)),
        IntStream.range(0, 1 << 20)
            .mapToObj(row ->
                List.of(
                    Value.fromLong(row % 1_000_000), names.get(row % 1000), names.get(row % 500)))
            .toList(),
        1 << 17);
    catalog.putTable(
        "facts",
        List.of(new Column("k", DataType.BIGINT), new Column("v", DataType.BIGINT)),
        IntStream.range(0, 1_600_000)
            .mapToObj(row ->
                List.of(
                    Value.fromLong(row / 16 * 11L),
                    random.nextInt(9) == 0
                        ? Values.NULL
                        : Value.fromLong(row / 16 % 97 + random.nextInt(2))))
            .toList(),
        1 << 17);
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setCatalog(catalog)
            .setResources(256 << 20, 2, 64 << 10)
            .setRowsPerPartition(500_000)
            .startNodes(1, 2);
    String sql =
        "SELECT a, b, count(DISTINCT v), count(*), sum(v) FROM facts JOIN dims USING (k) GROUP BY a, b %s ORDER BY a, b";

    assertThat(cluster.runQuery("EXPLAIN " + sql.formatted(""), 0).getRows().toString())
        .containsPattern("Join inner keys.*Aggregate final");
    assertThat(cluster.runQuery(sql.formatted(""), 0).getRows())
        .isEqualTo(cluster.runQuery(sql.formatted("HAVING bit_xor(v) >= 0"), 0).getRows());

    String rollup =
        """
        SELECT g, count(*), count(k), sum(v), sum(c * c), max(a) FROM (
          SELECT grouping(k, v) g, k, v, count(*) c, avg(v) a FROM facts GROUP BY ROLLUP (k, v) %s) s
        GROUP BY g ORDER BY g
        """;
    assertThat(cluster.runQuery("EXPLAIN " + rollup.formatted(""), 0).getRows().toString())
        .contains("Union");
    assertThat(cluster.runQuery(rollup.formatted(""), 0).getRows())
        .isEqualTo(cluster.runQuery(rollup.formatted("HAVING bit_xor(k) >= 0"), 0).getRows());
  }
}
