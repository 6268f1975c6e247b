package io.sluice.bench.command;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.oracle.Oracle;
import io.sluice.bench.reuse.ChangingTables;
import io.sluice.bench.reuse.ReuseChecker;
import io.sluice.bench.reuse.WorkerFaults;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares answers with and without reuse of partial results. */
@Command(
    name = "reuse",
    description = "Compares sliding windows over changing tables with reuse on and off.")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class ReuseCommand implements Callable<Integer> {
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();

  @Option(
      names = "--data",
      required = true,
      description = "An empty directory that the cluster serves, for the tables.")
  Path dataDirectory;

  @Option(names = "--url", description = "A JDBC URL or http://HOST:PORT.")
  String url = "jdbc:postgresql://localhost:5433/sluice";

  @Option(
      names = "--state-directory",
      description = "That of a local cluster, whose workers are then killed and restarted.")
  @Nullable Path stateDirectory;

  @Option(names = "--seed", description = "Seed of the tables, their changes and the queries.")
  long seed = 1;

  @Option(names = "--sequences", description = "Number of statements, each over four windows.")
  int sequenceCount = 1_000;

  @Option(names = "--clients", description = "Number of queries that run at once.")
  int clientCount = 8;

  @Override
  public Integer call() throws Exception {
    if (!DuckDb.listTableDirectories(dataDirectory).isEmpty()) {
      throw new IllegalArgumentException("--data=" + dataDirectory + " already has tables");
    }
    var random = new SplittableRandom(seed);
    try (DuckDb writer = DuckDb.openInMemory(duckDb.createLimits())) {
      var tables = new ChangingTables(dataDirectory, writer, random.split());
      WorkerFaults faults =
          stateDirectory == null ? null : new WorkerFaults(stateDirectory, random.split());
      List<String> mismatches =
          new ReuseChecker(url, tables, new Oracle(writer), faults, random)
              .checkSequences(sequenceCount, clientCount);
      mismatches.stream().limit(20).forEach(mismatch -> IO.println("MISMATCH " + mismatch));
      IO.println("%d mismatches in %d sequences".formatted(mismatches.size(), sequenceCount));
      return mismatches.isEmpty() ? 0 : 1;
    }
  }
}
