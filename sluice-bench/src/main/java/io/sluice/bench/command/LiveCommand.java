package io.sluice.bench.command;

import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.live.ArrivalFeed;
import io.sluice.bench.live.Arrivals;
import io.sluice.bench.live.DirectoryTables;
import io.sluice.bench.live.DuckDbTables;
import io.sluice.bench.live.IcebergTables;
import io.sluice.bench.live.LiveTables;
import io.sluice.bench.live.StateChecker;
import io.sluice.bench.live.TableHistory;
import io.sluice.bench.load.AnswerLog;
import io.sluice.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures throughput and latency while files arrive. */
@Command(
    name = "live",
    description =
        "Like run, while files arrive in --data each second. They are removed afterwards.")
final class LiveCommand implements Callable<Integer> {
  @Mixin final TargetOptions options = new TargetOptions();
  @Mixin final ClientOptions clients = new ClientOptions();

  @Option(
      names = "--rows-per-second",
      description = "Events that arrive each second. The standard is 2,500 for each engine core.")
  int rowsPerSecond = 10_000;

  @Option(
      names = "--at-rest",
      description = "Add the files of the run's first half before it starts, and none later.")
  boolean isAtRest;

  @Option(
      names = "--start-second",
      description = "Resume a longer run at this second: the earlier files are added at once.")
  int startSecond;

  @Option(
      names = "--freshness",
      description = "Seconds after which an answer must include a file: refresh interval plus 2.")
  int freshnessSeconds = 7;

  @ArgGroup(exclusive = false)
  @Nullable IcebergOptions iceberg;

  /** Selects the Iceberg form of the benchmark. */
  @SuppressWarnings("NullAway.Init") // picocli assigns the required options.
  static final class IcebergOptions {
    @Option(
        names = "--iceberg",
        required = true,
        description =
            "An unused s3://BUCKET/PREFIX that the engine serves. It receives Iceberg tables.")
    String location;

    @Option(names = "--s3-endpoint", required = true, description = "The URL of the S3 server.")
    URI endpoint;
  }

  private final TableHistory history = new TableHistory();

  @Override
  public Integer call() throws Exception {
    try (AnswerLog answers = clients.load.createAnswerLog(clients.recordedShare)) {
      try (LiveTables tables = openTables();
          Target target =
              options.createTarget(tables instanceof DuckDbTables own ? own.getDatabase() : null)) {
        runLoad(tables, target, answers);
      }
      return clients.load.checkAnswers(answers, options, this::createChecker);
    }
  }

  private LiveTables openTables() throws IOException, SQLException, InterruptedException {
    var directory = new DirectoryTables(options.dataDirectory);
    if (iceberg != null) {
      var tables =
          new IcebergTables(
              options.dataDirectory,
              iceberg.location,
              iceberg.endpoint,
              options.duckDb.createLimits());
      Thread.sleep(Duration.ofSeconds(freshnessSeconds));
      return tables;
    } else if (!options.urls.contains(Target.EMBEDDED_DUCKDB_URL)) {
      return directory;
    }
    options.openSortedTables(options.duckDb.createLimits()).close();
    return new DuckDbTables(options.getDuckDbFile(), options.duckDb.createLimits());
  }

  private void runLoad(LiveTables tables, Target target, AnswerLog answers) throws Exception {
    Workload workload = options.loadWorkload();
    int secondCount =
        startSecond
            + (int)
                (clients.load.warmupSeconds + clients.load.durationSeconds / (isAtRest ? 2 : 1));
    Arrivals arrivals =
        Arrivals.generateFiles(
            options.workload.findDirectory(),
            options.dataDirectory,
            options.workload.seed,
            rowsPerSecond,
            secondCount,
            options.duckDb.createParallelLimits());
    int firstLiveSecond = isAtRest ? secondCount : startSecond;
    for (int second = 0; second < firstLiveSecond; second++) {
      tables.addFiles(arrivals.getFiles(second), history);
    }
    Thread.sleep(Duration.ofSeconds(firstLiveSecond > 0 ? freshnessSeconds : 0));
    try (var feed = new ArrivalFeed(arrivals, tables, history, firstLiveSecond, secondCount)) {
      feed.startFeed();
      clients.runClients(
          workload,
          target,
          answers,
          options.workload.seed,
          random -> feed.drawRequest(workload, random));
      feed.awaitEnd();
    }
  }

  private StateChecker createChecker(DuckDb database) throws SQLException {
    return new StateChecker(database, history, Duration.ofSeconds(freshnessSeconds));
  }
}
