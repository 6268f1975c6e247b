package io.sluice.bench.fault;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.history.LedgerHistory;
import io.sluice.bench.history.Reference;
import io.sluice.bench.process.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * A data directory whose files change during a run. It links to the workload's files, which are
 * replaced by others with the same rows, and has a {@link LedgerTable}, whose rows change.
 */
public final class ChangingData implements AutoCloseable {
  private static final DuckDb.Limits LIMITS = new DuckDb.Limits(2, "1GB", "1GB");
  private static final Duration MEAN_LEDGER_PAUSE = Duration.ofMillis(250);
  private static final Duration MEAN_REWRITE_PAUSE = Duration.ofSeconds(3);

  private final Path directory = Files.createTempDirectory("sluice-changing-data-");
  private final DuckDb database = DuckDb.openInMemory(LIMITS);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final List<Future<?>> tasks = new ArrayList<>();
  private final List<Path> workloadFiles = new ArrayList<>();
  private final SplittableRandom seedSource;
  private final LedgerHistory history;
  private final LedgerTable ledger;

  private interface FileChange {
    void applyChange(SplittableRandom random) throws IOException, SQLException;
  }

  /** Creates the directory. The files in {@code sourceDirectory} are never changed. */
  public ChangingData(Path sourceDirectory, Duration freshnessBound, long seed)
      throws IOException, SQLException {
    for (Path table : DuckDb.listTableDirectories(sourceDirectory)) {
      for (Path source : FileTrees.listParquetFiles(table)) {
        Path link = directory.resolve(sourceDirectory.relativize(source));
        Files.createDirectories(link.getParent());
        workloadFiles.add(Files.createSymbolicLink(link, source.toAbsolutePath()));
      }
    }
    seedSource = new SplittableRandom(seed);
    history = new LedgerHistory(freshnessBound);
    ledger = new LedgerTable(directory, database, history, seedSource.split());
  }

  public Path getDirectory() {
    return directory;
  }

  public List<Reference> getProbes() {
    return history.getProbes();
  }

  public void startChanges() {
    repeatChange(MEAN_LEDGER_PAUSE, _ -> ledger.changeFiles());
    repeatChange(MEAN_REWRITE_PAUSE, this::rewriteFile);
  }

  public LedgerHistory stopChanges() throws InterruptedException, ExecutionException {
    stopSignal.countDown();
    for (Future<?> task : tasks) {
      task.get();
    }
    return history;
  }

  @Override
  public void close() throws IOException, SQLException {
    stopSignal.countDown();
    executor.close();
    database.close();
    FileTrees.deleteTree(directory);
  }

  private void repeatChange(Duration meanPause, FileChange change) {
    SplittableRandom random = seedSource.split();
    tasks.add(
        executor.submit(() -> {
          while (!stopSignal.await(
              random.nextLong(2 * meanPause.toNanos()), TimeUnit.NANOSECONDS)) {
            change.applyChange(random);
          }
          return null;
        }));
  }

  /** Columns of two versions do not line up, because each orders a tenant's rows differently. */
  private void rewriteFile(SplittableRandom random) throws IOException, SQLException {
    Path file = workloadFiles.get(random.nextInt(workloadFiles.size()));
    Path written = file.resolveSibling(".partial");
    database.executeScript(
        "COPY (FROM %s ORDER BY 1, hash(file_row_number, %d)) TO %s (FORMAT parquet, COMPRESSION zstd)"
            .formatted(
                DuckDb.formatFiles(List.of(file)),
                random.nextInt(),
                DuckDb.quoteLiteral(written.toString())));
    Files.move(written, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
