package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.memory.MemoryOwner;
import io.sluice.runtime.memory.MemoryPriority;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.catalog.MemoryCatalog;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the paths that need many groups with equivalent queries that avoid them. */
@Tag("slow")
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

  @ParameterizedTest
  @ValueSource(strings = {"c DESC, k", "c, k NULLS FIRST", "c, a DESC NULLS LAST", "m DESC"})
  void skipsTiedGroupsOfADenseTable(String order) {
    SimulatedCluster cluster = new SimulatedCluster(1).startNodes(1, 0);
    long tieCount = FastPath.TOP_N_SKIPPED_TIES.getUseCount();
    long resultCount = FastPath.DENSE_RESULTS.getUseCount();
    String sql =
        """
        SELECT nullif(n * 7919 %% 9973, 7) k, count(*) c, avg(nullif(n %% 997, 0)) a, max(n / 39990) m
        FROM generate_series(1, 39880) n GROUP BY 1 ORDER BY %s, k
        """
            .formatted(order);

    assertThat(cluster.runQuery(sql + " LIMIT 30", 0).getRows())
        .isEqualTo(cluster.runQuery(sql, 0).getRows().subList(0, 30));
    assertThat(FastPath.TOP_N_SKIPPED_TIES.getUseCount()).isGreaterThan(tieCount);
    assertThat(FastPath.DENSE_RESULTS.getUseCount()).isGreaterThan(resultCount);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(c * c) FROM (SELECT count(DISTINCT n) c FROM %1$s a GROUP BY t) s",
        "SELECT sum(a.n + b.n) FROM %1$s a FULL JOIN %1$s b USING (t)",
        "SELECT n FROM %1$s a ORDER BY t, n OFFSET 19990"
      })
  void spillsOnlyWhileLightQueriesMissTheCache(String template) {
    SimulatedCluster cluster =
        new SimulatedCluster(1)
            .setResources(192 << 20, 1, 64 << 10)
            .setRowsPerPartition(100)
            .startNodes(1, 0);
    String sql =
        template.formatted(
            "(SELECT event_id n, lpad((event_id % 19000)::text, 1500) t FROM events)");
    List<String> expected = cluster.runQuery(sql, 2).getRows();
    assertThat(cluster.runQuery("EXPLAIN ANALYZE " + sql, 2).getRows().toString())
        .doesNotContain("wait_spill");

    recordLightMisses(cluster);
    assertThat(cluster.runQuery("EXPLAIN ANALYZE " + sql, 2).getRows().toString())
        .contains("wait_spill");
    recordLightMisses(cluster);
    assertThat(cluster.runQuery(sql, 2).getRows()).isEqualTo(expected);
  }

  private static void recordLightMisses(SimulatedCluster cluster) {
    for (int count = 0; count < 100; count++) {
      QueryMemory memory =
          cluster
              .getProcess("c0")
              .pool()
              .createAttemptMemory(new LightOwner(), Long.MAX_VALUE, null);
      assertThat(memory.tryAdmit(0)).isTrue();
      memory.recordCacheMiss();
      memory.close();
    }
  }

  private static final class LightOwner implements MemoryOwner {
    @Override
    public String getTenant() {
      return "light";
    }

    @Override
    public long getArrivalOrder() {
      return 0;
    }

    @Override
    public MemoryPriority getPriority() {
      return MemoryPriority.LIGHT;
    }

    @Override
    public boolean isDelivering() {
      return false;
    }

    @Override
    public boolean isIdle() {
      return false;
    }

    @Override
    public void requestRevocation() {}

    @Override
    public void abortAttempt() {}
  }
}
