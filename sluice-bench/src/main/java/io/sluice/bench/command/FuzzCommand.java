package io.sluice.bench.command;

import io.sluice.bench.fuzz.FuzzData;
import io.sluice.bench.fuzz.Fuzzer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the tables of the random-query check, or runs it. */
@Command(name = "fuzz", description = "Compares random queries with DuckDB and PostgreSQL.")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class FuzzCommand implements Callable<Integer> {
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();

  @Option(names = "--data", required = true, description = "Directory of the tables.")
  Path dataDirectory;

  @Option(names = "--generate", description = "Only write the tables, for a cluster to serve.")
  boolean generates;

  @Option(
      names = "--large",
      description = "Use one table of a million rows, and queries that fill memory.")
  boolean isLarge;

  @Option(names = "--url", description = "A JDBC URL or http://HOST:PORT.")
  String url = "jdbc:postgresql://localhost:5433/sluice";

  @Option(
      names = "--postgres-url",
      description = "JDBC URL of a PostgreSQL database with the C.UTF-8 locale.")
  @Nullable String postgresUrl;

  @Option(names = "--seed", description = "Seed of the tables, or of the first query.")
  long seed = 1;

  @Option(names = "--queries", description = "Number of queries, with consecutive seeds.")
  int queryCount = 1_000;

  @Option(
      names = "--coded-queries",
      description = "With --large, further aggregations over codes. Default: --queries.")
  @Nullable Integer codedQueryCount;

  @Option(
      names = "--shape-queries",
      description =
          "With --large, further queries for rewrites and specialized paths. Default: --queries.")
  @Nullable Integer shapeQueryCount;

  @Option(
      names = "--partitions",
      split = ",",
      description = "Values of sluice.partition_count for every query.")
  List<Integer> partitionCounts = List.of(0, 1, 3, 64);

  @Option(
      names = "--optimized-only",
      description = "Do not repeat queries with sluice.optimizer_rewrites off.")
  boolean optimizedOnly;

  @Option(names = "--clients", description = "Number of queries that are checked at once.")
  int clientCount = 2;

  @Override
  public Integer call() throws Exception {
    if (generates && isLarge) {
      FuzzData.writeLargeTable(dataDirectory, seed, duckDb.createLimits());
      return 0;
    }
    if (generates) {
      FuzzData.writeTables(dataDirectory, seed, duckDb.createLimits());
      return 0;
    }
    Fuzzer fuzzer =
        new Fuzzer(
            url,
            dataDirectory,
            postgresUrl,
            partitionCounts,
            !optimizedOnly,
            clientCount,
            duckDb.createLimits());
    Fuzzer.Summary summary =
        isLarge
            ? fuzzer.checkLargeQueries(seed, queryCount, IO::println)
            : fuzzer.checkQueries(seed, queryCount, IO::println);
    IO.println(summary.counts());
    int mismatchCount = summary.getMismatchCount();
    if (isLarge) {
      Fuzzer.Summary coded =
          fuzzer.checkCodedAggregations(
              seed, codedQueryCount == null ? queryCount : codedQueryCount, IO::println);
      IO.println("aggregations over codes: " + coded.counts());
      Fuzzer.Summary shapes =
          fuzzer.checkShapes(
              seed, shapeQueryCount == null ? queryCount : shapeQueryCount, IO::println);
      IO.println("shapes and their rewrites: " + shapes.counts());
      mismatchCount += coded.getMismatchCount() + shapes.getMismatchCount();
    } else if (postgresUrl != null) {
      Fuzzer.Summary exact = fuzzer.checkExactStatements(seed, queryCount, IO::println);
      IO.println("exact statements: " + exact.counts());
      mismatchCount += exact.getMismatchCount();
    }
    return mismatchCount == 0 ? 0 : 1;
  }
}
