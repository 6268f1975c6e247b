package io.sluice.storage.cache.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.RefreshingCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segment.ExtractSource;
import io.sluice.storage.source.ColumnConstraint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedDecodingTest {
  private static final int WORKER_COUNT = 8;

  @TempDir static Path directory;
  private static TableSnapshot table;
  private static List<List<Value>> expectedRows;
  private static long fileBytes;

  private final List<TestWorker> workers =
      Stream.generate(() -> new TestWorker(directory.toString(), 1 << 28))
          .limit(WORKER_COUNT)
          .toList();

  @BeforeAll
  static void writeTable() throws Exception {
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      Path path =
          files.writeFile(
              "events/a.parquet",
              """
              SELECT CASE WHEN i % 97 > 0 THEN 't' || floor(pow(900, hash(i) % 1000 / 1000)) END AS tenant_id,
                     TIMESTAMP '2026-01-01' + to_seconds(i + hash(i + 1) % 50) AS event_time,
                     CASE WHEN i % 3 > 0 THEN 'page-' || hash(i + 2) % 90000 END AS page,
                     CASE WHEN i % 4 > 0 THEN (i % 300)::INTEGER END AS duration
              FROM range(300000) t(i)\
              """,
              "ROW_GROUP_SIZE 20480");
      fileBytes = Files.size(path);
      table =
          new TestWorker(directory.toString(), 1 << 28)
              .getStorage()
              .openCatalog("tenant_id")
              .getSnapshot()
              .findTable("events");
      expectedRows = files.readRows("'" + path + "'", table.getColumns());
    }
  }

  @Test
  void readsEachRowGroupOnceAmongAllWorkers() {
    connectWorkers(() -> true);
    TestWorker.assertSameRows(readOwnedBuckets(), expectedRows);
    assertThat(workers.stream().mapToLong(worker -> worker.getCache().getReadBytes()).sum())
        .isBetween(fileBytes * 9 / 10, fileBytes * 11 / 10);
  }

  @Test
  void decodesChunksWhoseExtractsAreUnavailable() {
    connectWorkers(new Random(1)::nextBoolean);
    TestWorker.assertSameRows(readOwnedBuckets(), expectedRows);
  }

  @Test
  void releasesDecodedChunksAndSegmentsOfDeletedParts() {
    connectWorkers(() -> true);
    readOwnedBuckets();
    for (TestWorker worker : workers) {
      worker.deleteTable(table);
      assertThat(worker.getCache().getReservedBytes()).isZero();
    }
  }

  @Test
  void cachesOtherFilesOfGroupWhoseFileHasVanished(@TempDir Path tables) throws Exception {
    List<Path> paths = new ArrayList<>();
    try (DuckDbFiles files = new DuckDbFiles(tables)) {
      for (int index = 0; index < 4; index++) {
        paths.add(
            files.writeFile(
                "t/" + index + ".parquet", "SELECT i % 9 AS tenant_id FROM range(5000) t(i)"));
      }
    }
    TestWorker worker = new TestWorker(tables.toString(), 1 << 28);
    RefreshingCatalog catalog = worker.getStorage().openCatalog("tenant_id");
    Files.delete(paths.get(1));
    assertThatThrownBy(() -> worker.readTable(catalog.getSnapshot().findTable("t")))
        .hasMessageContaining("1.parquet");
    worker.runOperations();

    catalog.refreshSnapshot();
    Files.delete(paths.get(2));
    assertThat(worker.readTable(catalog.getSnapshot().findTable("t"))).hasSize(15_000);
  }

  @Test
  void streamsTenantWithoutPeersAndLoadsItAfterwards() {
    TestWorker worker = workers.getFirst();
    Value tenant = Value.fromText("t1.0");
    List<ColumnConstraint> constraints =
        List.of(
            new ColumnConstraint(
                table.getColumns().getFirst(), ScanPredicate.Comparison.EQUAL, List.of(tenant)));
    List<List<Value>> expected =
        expectedRows.stream().filter(row -> row.getFirst().equals(tenant)).toList();
    List<Long> cachedBytes = new ArrayList<>();
    List<Long> readBytes = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      TestWorker.assertSameRows(
          worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints),
          expected);
      cachedBytes.add(worker.getCache().getReservedBytes());
      worker.runOperations();
      readBytes.add(worker.getCache().getReadBytes());
    }
    assertThat(expected).isNotEmpty();
    assertThat(cachedBytes.get(1))
        .as("cached when the second run ends")
        .isEqualTo(cachedBytes.get(0));
    assertThat(readBytes.get(2)).as("read after the third run").isEqualTo(readBytes.get(1));
  }

  /** Lets the workers answer each other's requests if they are available. */
  private void connectWorkers(BooleanSupplier isAvailable) {
    ExtractSource peers =
        (request, timeout) ->
            isAvailable.getAsBoolean()
                ? workers
                    .get(Math.floorMod(request.computeReadId(), WORKER_COUNT))
                    .answerRequest(request)
                : ExtractSource.NONE.sendRequest(request, timeout);
    workers.forEach(worker -> worker.getCache().getLoader().setPeers(peers, WORKER_COUNT));
  }

  private List<List<Value>> readOwnedBuckets() {
    List<List<Value>> rows = new ArrayList<>();
    for (TestWorker worker : workers) {
      List<Split> splits =
          table.selectSplits(List.of()).stream()
              .filter(split -> workers.get(split.bucket() % WORKER_COUNT) == worker)
              .toList();
      rows.addAll(worker.readRows(splits, table.getColumns(), List.of()));
    }
    return rows;
  }
}
