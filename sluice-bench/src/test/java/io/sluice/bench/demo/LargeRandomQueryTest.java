package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.client.Credentials;
import io.sluice.bench.client.NodeApi;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.fuzz.FuzzData;
import io.sluice.bench.fuzz.Fuzzer;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the large mode of the random-query check, on a node whose queries spill. */
@Tag("slow")
class LargeRandomQueryTest {
  private static final DuckDb.Limits LIMITS = new DuckDb.Limits(2, "2GB", "2GB");

  private static final String LOOKUP =
      """
      SELECT id, k FROM events
      JOIN (SELECT span_id AS k FROM events WHERE tenant_id = 1 ORDER BY id DESC LIMIT %d) f ON k = span_id
      WHERE tenant_id = 1\
      """;

  /**
   * Each reaches a path that few seeds do: masked sums, which take only four slots with vectors of
   * 256 bits, the block index, a join of unique groups, and unpacked numerics.
   */
  private static final List<String> PATH_STATEMENTS =
      List.of(
          "SELECT kind > 3, count(*), sum(kind), sum(id % 100) FROM events WHERE tenant_id = 1 GROUP BY 1",
          "SELECT tenant_id, count(*), sum(kind), sum(bucket) FROM events WHERE tenant_id = 1 AND id > 10 GROUP BY 1",
          // The eighth lookup in a column builds its index.
          LOOKUP.formatted(1),
          LOOKUP.formatted(2),
          LOOKUP.formatted(3),
          LOOKUP.formatted(4),
          """
          SELECT t.k, label, sum(n), max(n)
          FROM (SELECT visitor_id AS k, count(*) AS n FROM events WHERE tenant_id = 1 GROUP BY 1) t
          LEFT JOIN (SELECT visitor_id AS k, url AS label FROM events WHERE tenant_id = 1 AND id % 6007 = 0) d ON d.k = t.k
          GROUP BY 1, 2 ORDER BY 3 DESC, 1 NULLS LAST, 2 NULLS LAST LIMIT 100\
          """,
          "SELECT kind, max(greatest(bucket, 1000.5) + 1)::numeric(10, 1) FROM events WHERE tenant_id = 1 GROUP BY 1");

  @Test
  void matchesDuckDbUnderAMemoryLimit(@TempDir Path directory) throws Exception {
    Path data = directory.resolve("data");
    FuzzData.writeLargeTable(data, 1, LIMITS);
    try (ManagedCluster cluster =
        ManagedCluster.startCluster(
            directory.resolve("state"),
            "--data=" + data,
            "--workers=0",
            "--memory=1500MB",
            "--threads=2",
            "--max-query-memory=100MB",
            "--rows-per-partition=10000")) {
      Fuzzer fuzzer = new Fuzzer(cluster.getJdbcUrl(), data, null, List.of(0, 1), false, 1, LIMITS);
      // These seeds include spills of bypassed rows, and counts of distinct values under wide keys.
      checkSeeds(fuzzer, 61, 20);
      checkSeeds(fuzzer, 230, 6);
    }
  }

  /** Light queries run as one instance, which a small {@code --rows-per-partition} never plans. */
  @Test
  void reachesSpecializedPathsInSingleInstances(@TempDir Path directory) throws Exception {
    Path data = directory.resolve("data");
    FuzzData.writeLargeTable(data, 1, LIMITS);
    try (ManagedCluster cluster =
        ManagedCluster.startCluster(
            directory.resolve("state"),
            "--data=" + data,
            "--workers=0",
            "--memory=1500MB",
            "--threads=2",
            "--rows-per-partition=10000000")) {
      Fuzzer fuzzer = new Fuzzer(cluster.getJdbcUrl(), data, null, List.of(0, 0), false, 1, LIMITS);
      List<String> reports = Collections.synchronizedList(new ArrayList<>());

      fuzzer.checkCodedAggregations(1, 35, reports::add);
      fuzzer.checkCodedAggregations(81, 28, reports::add);
      Fuzzer.Summary fixed =
          new Fuzzer(cluster.getJdbcUrl(), data, null, List.of(0, 0, 0), false, 1, LIMITS)
              .checkStatements(PATH_STATEMENTS, reports::add);

      assertThat(reports).isEmpty();
      assertThat(fixed.counts()).containsEntry("matches_duckdb", PATH_STATEMENTS.size());
      NodeApi node = new NodeApi(URI.create(cluster.getHttpUrl()), Credentials.NONE);
      for (String path :
          List.of(
              "results",
              "masked_int_sums",
              "decimal_fractions",
              "widened_keys",
              "widened_fields",
              "flush_for_keys")) {
        assertThat(node.sumMetrics(Set.of("sluice_path_dense_" + path + "_total")))
            .as(path)
            .isPositive();
      }
      // The third run of a join probes its cached table.
      Fuzzer.Summary shapes =
          new Fuzzer(cluster.getJdbcUrl(), data, null, List.of(0, 0, 0), false, 2, LIMITS)
              .checkShapes(1, 38, reports::add);
      assertThat(reports).isEmpty();
      assertThat(shapes.counts())
          .containsKeys("row_list", "as_of_join", "rolling_aggregate")
          .doesNotContainValue(0);
      for (String path :
          List.of(
              "join_table_hits",
              "stored_substring_searches",
              "dictionary_mapping_hits",
              "integer_range_dictionaries",
              "shared_elements",
              "sorted_extrema",
              "window_prefix_sums",
              "packed_sort_words",
              "unpacked_numeric_batches",
              "join_unique_groups",
              "blocks_skipped_by_index")) {
        assertThat(node.sumMetrics(Set.of("sluice_path_" + path + "_total"))).as(path).isPositive();
      }
    }
  }

  /** These queries scan strings of 3 kB, or many columns, while the cache is cold. */
  @Test
  void spillsInsteadOfFailingUnderASmallLimit(@TempDir Path directory) throws Exception {
    Path data = directory.resolve("data");
    FuzzData.writeLargeTable(data, 1, LIMITS);
    try (ManagedCluster cluster =
        ManagedCluster.startCluster(
            directory.resolve("state"),
            "--data=" + data,
            "--workers=2",
            "--memory=1GB",
            "--threads=2",
            "--max-query-memory=48MB",
            "--rows-per-partition=10000")) {
      Fuzzer fuzzer =
          new Fuzzer(cluster.getJdbcUrl(), data, null, List.of(0, 1, 5), false, 1, LIMITS);
      List<String> reports = Collections.synchronizedList(new ArrayList<>());
      for (long seed : List.of(1, 6, 1021)) {
        fuzzer.checkLargeQueries(seed, 1, reports::add);
      }
      assertThat(reports).isEmpty();
    }
  }

  private static void checkSeeds(Fuzzer fuzzer, long firstSeed, int queryCount) throws Exception {
    List<String> reports = Collections.synchronizedList(new ArrayList<>());
    Fuzzer.Summary summary = fuzzer.checkLargeQueries(firstSeed, queryCount, reports::add);
    assertThat(summary.getMismatchCount()).as(String.join("\n", reports)).isZero();
    assertThat(reports).hasSizeLessThan(queryCount / 2);
  }
}
