package io.sluice.storage.cache.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate.Comparison;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.store.StallMonitor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeLoadTest {
  @TempDir Path directory;

  @Test
  void loadsUnsortedFileOnSeveralThreadsWithReusedArrays() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      Path file =
          files.writeFile(
              "data/t/a.parquet",
              """
              SELECT floor(pow(30, hash(i) % 100 / 100))::INT AS tenant_id,
                     TIMESTAMP '2026-01-01' + to_seconds((hash(i + 1) % 90000)::BIGINT) AS event_time,
                     CASE WHEN i < 250000 OR i % 3 > 0 THEN i % 1000 END AS late_nulls,
                     (hash(i) >> 1)::BIGINT AS unique_number,
                     CASE WHEN i % 7 > 0 THEN repeat('p', i % 40) || (i % 11) END AS repeated_text,
                     'text-' || i AS unique_text
              FROM range(300000) t(i)\
              """);
      TestWorker worker = new TestWorker(directory.resolve("data").toString(), 1 << 28);
      TableSnapshot table =
          worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");

      TestWorker.assertSameRows(
          worker.readTable(table), files.readRows("'" + file + "'", table.getColumns()));
      assertThat(worker.getCache().getReservedBytes()).isGreaterThan(300_000L * Long.BYTES);
    }
  }

  @Test
  void keepsServingATenantFromTheCacheWhoseMergedRowsNoLoadCouldBuild() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      for (int index = 0; index < 8; index++) {
        files.writeFile(
            "data/t/%d.parquet".formatted(index),
            """
            SELECT CASE WHEN i %% 3 > 0 THEN 0 ELSE i %% 20 END::INT AS tenant_id, i AS id,
                   md5(i::TEXT) AS note
            FROM range(%d, %d) t(i)\
            """
                .formatted(index * 40_000, (index + 1) * 40_000));
      }
      TestWorker worker =
          new TestWorker(
              TestWorker.configureDisk(
                  directory.resolve("data").toString(), directory.resolve("cache"), 1 << 30),
              20 << 20);
      TableSnapshot table =
          worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("t");
      List<ColumnConstraint> constraints =
          List.of(
              new ColumnConstraint(
                  table.getColumns().getFirst(), Comparison.EQUAL, List.of(Value.fromLong(0))));

      long previousBytes = 0;
      for (int round = 0; round < 5; round++) {
        worker.runOperations();
        previousBytes = worker.getCache().getReadBytes();
        assertThat(
                worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints))
            .hasSize(218_667);
      }

      assertThat(worker.getCache().getReadBytes()).isEqualTo(previousBytes);
    }
  }

  @Test
  void runsALargeLoadAlthoughSmallerOnesNeverPause() throws Exception {
    SegmentLoad small = createLoad("a");
    SegmentLoad large = createLoad("b");
    LoadClaims claims = new LoadClaims(100, null);

    List<LoadOutcome> outcomes =
        Stream.generate(() ->
                claims.runClaimed(
                    small,
                    10,
                    () -> claims.runClaimed(large, 100, () -> new LoadOutcome.Loaded(List.of()))))
            .limit(5)
            .toList();

    assertThat(outcomes.getFirst()).isInstanceOf(LoadOutcome.Deferred.class);
    assertThat(outcomes.getLast()).isInstanceOf(LoadOutcome.Loaded.class);
  }

  @Test
  void runsALoadBesideAStalledOneThatHasAllScratchMemory() throws Exception {
    SegmentLoad stalled = createLoad("a");
    SegmentLoad healthy = createLoad("b");
    StallMonitor stalls = new StallMonitor(Duration.ofMillis(5));
    LoadClaims claims = new LoadClaims(100, stalls);
    Supplier<LoadOutcome> healthyLoader =
        () -> claims.runClaimed(healthy, 100, () -> new LoadOutcome.Loaded(List.of()));

    LoadOutcome outcome =
        claims.runClaimed(
            stalled,
            100,
            () -> {
              CompletableFuture<?> end = ((LoadOutcome.Deferred) healthyLoader.get()).end();
              stalls.runOperation("/stalled", () -> end.orTimeout(30, TimeUnit.SECONDS).join());
              return healthyLoader.get();
            });

    assertThat(outcome).isInstanceOf(LoadOutcome.Loaded.class);
  }

  private SegmentLoad createLoad(String tableName) throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile("data/" + tableName + "/0.parquet", "SELECT 1 AS tenant_id");
    }
    TestWorker worker = new TestWorker(directory.resolve("data").toString(), 1 << 24);
    Manifest manifest =
        TestWorker.listManifests(
                worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable(tableName))
            .getFirst();
    return SegmentLoad.forBuckets(
        new FileGroup(worker.getCache().getTable(manifest.table()), manifest.parts(), 0),
        new BitSet(),
        List.of());
  }
}
