package io.sluice.storage.cache.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.ColumnCounters;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TenantBuckets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Extracts of files that are sorted by tenant. */
class SortedChunkTest {
  private static final int KEY_INDEX = 2;
  private static final int RANGE_COUNT = 3;

  @TempDir Path directory;
  private final List<TestWorker> workers = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"n, DICTIONARY_SIZE_LIMIT 9000", "'''t'' || n', DICTIONARY_SIZE_LIMIT 0"})
  void returnsAllRowsOfBucketsAndShards(String tenantExpression, String option) throws Exception {
    Path path = writeFile(tenantExpression, option);
    TableSnapshot table = startWorkers();
    List<List<Value>> expectedRows;
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      expectedRows = files.readRows("'" + path + "'", table.getColumns());
    }
    Value largestTenant = expectedRows.get(expectedRows.size() / 2).getFirst();
    List<Split> splits =
        table.selectSplits(List.of()).stream()
            .flatMap(split -> divideSplit(split, largestTenant))
            .toList();
    long previousCount = ColumnCounters.SORTED_CHUNKS.sum();

    // The second scan adds columns to chunks that are already partitioned.
    workers.getFirst().readRows(splits, table.getColumns().subList(0, 2), List.of());
    TestWorker.assertSameRows(
        workers.getLast().readRows(splits, table.getColumns(), List.of()), expectedRows);

    assertThat(ColumnCounters.SORTED_CHUNKS.sum()).isGreaterThan(previousCount);
  }

  @Test
  void decodesOnlyTheRowGroupOfASmallTenant() throws Exception {
    Path path = writeFile("n", "DICTIONARY_SIZE_LIMIT 9000");
    TableSnapshot table = startWorkers();
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(),
                ScanPredicate.Comparison.EQUAL,
                List.of(new Value.Int64(1003))));

    assertThat(
            workers
                .getFirst()
                .readRows(table.selectSplits(constraints), table.getColumns(), constraints))
        .isNotEmpty();

    assertThat(workers.stream().mapToLong(worker -> worker.getCache().getReadBytes()).sum())
        .isLessThan(Files.size(path) / 4);
  }

  /** Writes a tenant with half of the rows, 100 of medium size, 3,000 tiny ones, and NULL. */
  private Path writeFile(String tenantExpression, String option) throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      return files.writeFile(
          "events/a.parquet",
          """
          SELECT %s AS tenant_id, TIMESTAMP '2026-01-01' + to_seconds(hash(i) %% 9999) AS event_time,
                 (hash(i + 1) %% 5000 * 1000003)::BIGINT AS user_id,
                 CASE WHEN i %% 3 > 0 THEN 'page-' || hash(i + 2) %% 900 END AS page,
                 CASE WHEN i %% 4 > 0 THEN (hash(i + 3) %% 99999)::INTEGER END AS duration,
                 CASE WHEN i %% 5 > 0 THEN (i %% 7)::INTEGER END AS status
          FROM (SELECT i, CASE WHEN i %% 2 = 0 THEN 1050 WHEN i %% 101 = 0 THEN NULL
                               WHEN i %% 9 = 0 THEN 2000 + hash(i) %% 3000
                               ELSE 1000 + hash(i) %% 100 END::INTEGER AS n
                FROM range(260000) t(i))
          ORDER BY n, i\
          """
              .formatted(tenantExpression),
          "ROW_GROUP_SIZE 32768, " + option);
    }
  }

  /** Starts two workers that answer each other's requests, and returns their table. */
  private TableSnapshot startWorkers() {
    Stream.generate(() -> new TestWorker(directory.toString(), 1 << 28))
        .limit(2)
        .forEach(workers::add);
    for (TestWorker worker : workers) {
      worker
          .getCache()
          .getLoader()
          .setPeers(
              (request, _) ->
                  workers
                      .get(Math.floorMod(request.computeReadId(), workers.size()))
                      .answerRequest(request),
              workers.size());
    }
    return new TestWorker(directory.toString(), 1 << 28)
        .getStorage()
        .openCatalog("tenant_id")
        .getSnapshot()
        .findTable("events");
  }

  private static Stream<Split> divideSplit(Split split, Value tenant) {
    if (split.bucket() != TenantBuckets.getBucket(tenant)) {
      return Stream.of(split);
    }
    return Stream.<Shard>concat(
            IntStream.range(0, RANGE_COUNT)
                .mapToObj(index -> new Shard.KeyRange(tenant, index, RANGE_COUNT)),
            Stream.of(new Shard.OtherTenants(split.bucket(), List.of(tenant))))
        .map(shard ->
            split.selectShard(new ShardFilter(shard, KEY_INDEX), split.estimatedRowCount()));
  }
}
