package io.sluice.storage.cache.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Value;
import io.sluice.plan.ScanPredicate;
import io.sluice.runtime.io.IoFuture;
import io.sluice.runtime.io.ThreadPoolIoExecutor;
import io.sluice.storage.DuckDbFiles;
import io.sluice.storage.TestWorker;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.scan.MorselCursor;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.source.ColumnConstraint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowPeerTest {
  private static final int FILE_COUNT = 12;
  private static final Duration EXTRACT_DELAY = Duration.ofSeconds(2);

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 32", "true, 32"})
  void boundsTheSumOfAScansWaitsForLoadsFromPeersUnlessManyQueriesShareThem(
      boolean listsTenant, int otherQueryCount, @TempDir Path directory) throws Exception {
    // A pool of this size gives each unsorted file a group of its own.
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    TestWorker peer = new TestWorker(directory.toString(), 64 << 20);
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      for (int index = 0; index < FILE_COUNT; index++) {
        files.writeFile(
            "events/" + index + ".parquet", "SELECT i % 100 AS tenant_id FROM range(140000) t(i)");
      }
    }
    TableSnapshot table =
        worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("events");
    worker
        .getCache()
        .getLoader()
        .setPeers(
            (request, priority) -> {
              if (request instanceof ExtractRequest && priority == RequestPriority.DEMAND) {
                worker.advanceTime(EXTRACT_DELAY);
              }
              return peer.answerRequest(request);
            },
            8);
    List<ColumnConstraint> constraints =
        listsTenant
            ? List.of(
                new ColumnConstraint(
                    table.getColumns().getFirst(),
                    ScanPredicate.Comparison.EQUAL,
                    List.of(Value.fromLong(7))))
            : List.of();
    for (int index = 0; index < otherQueryCount; index++) {
      worker.getCache().openSourceScan(worker.getPool().createQueryMemory());
    }

    List<List<Value>> rows =
        worker.readRows(table.selectSplits(constraints), table.getColumns(), constraints);

    assertThat(rows).hasSize(FILE_COUNT * (listsTenant ? 1_400 : 140_000));
    Duration waitTime = Duration.ofNanos(worker.getNanos());
    if (otherQueryCount == 0) {
      assertThat(waitTime).isBetween(EXTRACT_DELAY, Duration.ofSeconds(15));
    } else {
      assertThat(waitTime).isGreaterThanOrEqualTo(EXTRACT_DELAY.multipliedBy(FILE_COUNT));
    }
  }

  @Test
  void countsNoQueryAsColdAfterItsScan(@TempDir Path directory) throws Exception {
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    TableSnapshot table =
        createUnansweredTable(worker, directory, () -> worker.advanceTime(Duration.ofSeconds(6)));

    for (int index = 0; index < 4; index++) {
      assertStreamsTable(worker, table);
      assertThat(worker.getCache().hasManyColdQueries()).isFalse();
    }
  }

  @Test
  void abandonsALoadThatStillWaitsAtTheDeadline(@TempDir Path directory) throws Exception {
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    TableSnapshot table =
        createUnansweredTable(worker, directory, () -> worker.advanceTime(Duration.ofSeconds(6)));

    assertStreamsTable(worker, table);
  }

  @Test
  void countsEarlierAttemptsAgainstTheDeadline(@TempDir Path directory) throws Exception {
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    TableSnapshot table =
        createUnansweredTable(worker, directory, () -> worker.advanceTime(Duration.ofSeconds(1)));
    worker.setPriorTime(Duration.ofSeconds(4));

    assertStreamsTable(worker, table);
  }

  @Test
  void stopsWaitingForTheLoadOfAnotherScanAtTheDeadline(@TempDir Path directory) throws Exception {
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    Queue<Runnable> actions = new ArrayDeque<>();
    TableSnapshot table =
        createUnansweredTable(
            worker, directory, () -> Optional.ofNullable(actions.poll()).ifPresent(Runnable::run));
    List<List<Value>> rows = new ArrayList<>();
    // The second scan runs while the load of the first has its claim.
    actions.add(() -> {
      TableScan scan =
          worker.createScan(table.selectSplits(List.of()), table.getColumns(), List.of());
      MorselCursor cursor = scan.openCursor(() -> {});
      assertThat(scan.advanceCursor(cursor)).isEqualTo(TableScan.Status.BLOCKED);
      worker.runOperationsWithoutTimers();
      worker.advanceTime(Duration.ofSeconds(6));
      do {
        while (scan.advanceCursor(cursor) == TableScan.Status.HAS_MORSEL) {
          TestWorker.readMorsel(scan, cursor, table.getColumns(), rows);
        }
      } while (worker.runOperations() > 0);
      scan.closeCursor(cursor);
    });

    assertThat(worker.readTable(table)).hasSize(140_000);

    assertThat(rows.size()).isEqualTo(140_000);
  }

  /** With an empty queue, the executor itself detaches no operation. */
  @Test
  void detachesALoadThatWaitsForAReply(@TempDir Path directory) throws Exception {
    TestWorker worker = new TestWorker(directory.toString(), 64 << 20);
    TableSnapshot table = createUnansweredTable(worker, directory, () -> {});
    CompletableFuture<Thread> loadThread = new CompletableFuture<>();

    try (ThreadPoolIoExecutor executor = new ThreadPoolIoExecutor(1)) {
      IoFuture<Integer> rowCount =
          executor.submit(
              null,
              () -> worker.readTable(table).size(),
              () -> loadThread.complete(Thread.currentThread()));

      Thread thread = loadThread.get(2, TimeUnit.MINUTES);
      assertThat(rowCount.getResult()).isEqualTo(140_000);
      assertThat(thread.join(Duration.ofMinutes(1))).as("the thread has left the pool").isTrue();
    }
  }

  private static void assertStreamsTable(TestWorker worker, TableSnapshot table) {
    assertThat(worker.readTable(table)).hasSize(140_000);
    long readBytes = worker.getCache().getReadBytes();

    assertThat(worker.readTable(table)).hasSize(140_000);
    assertThat(worker.getCache().getReadBytes()).as("streamed again").isGreaterThan(readBytes);
  }

  /** A request for the table's second column runs {@code requestAction}, and gets no reply. */
  private static TableSnapshot createUnansweredTable(
      TestWorker worker, Path directory, Runnable requestAction) throws Exception {
    TestWorker peer = new TestWorker(directory.toString(), 64 << 20);
    try (DuckDbFiles files = new DuckDbFiles(directory)) {
      files.writeFile(
          "events/0.parquet", "SELECT i % 100 AS tenant_id, i AS id FROM range(140000) t(i)");
    }
    worker
        .getCache()
        .getLoader()
        .setPeers(
            (request, _) -> {
              if (request instanceof ExtractRequest extract
                  && extract.columnIndexes().contains(1)) {
                requestAction.run();
                return new CompletableFuture<>();
              }
              return peer.answerRequest(request);
            },
            8);
    return worker.getStorage().openCatalog("tenant_id").getSnapshot().findTable("events");
  }
}
