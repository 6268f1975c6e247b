package io.sluice.bench.fuzz;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.fuzz.FuzzSession.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks the queries of a range of seeds.
 *
 * @param url the target, which serves the tables of {@link FuzzData} in {@code dataDirectory}
 * @param postgresUrl a PostgreSQL database with the C.UTF-8 locale. It enables further templates
 *     for three seeds of four
 * @param partitionCounts each query runs with all of these, and must return the same bytes
 * @param comparesRewrites whether each query also runs without the optimizer's rewrites
 */
public record Fuzzer(
    String url,
    Path dataDirectory,
    @Nullable String postgresUrl,
    List<Integer> partitionCounts,
    boolean comparesRewrites,
    int threadCount,
    DuckDb.Limits limits) {

  /** The number of queries with each verdict, by its name in lower case. */
  public record Summary(Map<String, Integer> counts) {
    public int getMismatchCount() {
      return counts.getOrDefault("mismatch", 0);
    }
  }

  /** Passes a description of each query that no oracle has confirmed to {@code reporter}. */
  public Summary checkQueries(long firstSeed, int queryCount, Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Grammar portable = new Grammar(false);
    Grammar extended = new Grammar(postgresUrl != null);
    return checkSeeds(
        firstSeed,
        queryCount,
        seed -> QueryGenerator.generateQuery(seed / 16 % 4 == 0 ? portable : extended, seed),
        false,
        DuckDb::openParquetViews,
        Map.of(),
        reporter);
  }

  /**
   * Like {@link #checkQueries}, with recursion, structs, maps, inexact operands and failing
   * expressions. It needs {@code postgresUrl}.
   */
  public Summary checkExactStatements(long firstSeed, int queryCount, Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Grammar grammar = new Grammar(true);
    return checkSeeds(
        firstSeed,
        queryCount,
        seed -> QueryGenerator.generateExactStatement(grammar, seed),
        false,
        DuckDb::openParquetViews,
        Map.of(),
        reporter);
  }

  /**
   * Like {@link #checkQueries}, on the table of {@link FuzzData#writeLargeTable}. The target should
   * have a small {@code --max-query-memory}, and may refuse a query for that.
   */
  public Summary checkLargeQueries(long firstSeed, int queryCount, Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Grammar grammar = new Grammar(false);
    return checkSeeds(
        firstSeed,
        queryCount,
        seed -> LargeQueryGenerator.generateQuery(grammar, seed),
        true,
        DuckDb::openParquetViews,
        Map.of(),
        reporter);
  }

  /** Like {@link #checkLargeQueries}, with aggregations that take the paths over codes. */
  public Summary checkCodedAggregations(long firstSeed, int queryCount, Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Grammar grammar = new Grammar(false);
    return checkSeeds(
        firstSeed,
        queryCount,
        seed -> LargeQueryGenerator.generateCodedAggregation(grammar, seed),
        true,
        DuckDb::openMemoryTables,
        Map.of(),
        reporter);
  }

  /**
   * Like {@link #checkLargeQueries}, with shapes that select rewrites and specialized paths. The
   * summary also counts the plans with each rewrite.
   */
  public Summary checkShapes(long firstSeed, int queryCount, Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Grammar grammar = new Grammar(false);
    return checkSeeds(
        firstSeed,
        queryCount,
        seed -> ShapeQueryGenerator.generateQuery(grammar, seed),
        true,
        DuckDb::openMemoryTables,
        ShapeQueryGenerator.PLAN_MARKERS,
        reporter);
  }

  private interface DatabaseFactory {
    DuckDb openDatabase(Path dataDirectory, DuckDb.Limits limits) throws IOException, SQLException;
  }

  /** Like {@link #checkLargeQueries}, with fixed {@code statements} whose rows have no order. */
  public Summary checkStatements(List<String> statements, Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    return checkSeeds(
        0,
        statements.size(),
        index ->
            new FuzzQuery(
                statements.get((int) index),
                List.of(),
                false,
                FuzzQuery.Reference.DUCKDB_OR_POSTGRES,
                "UTC"),
        true,
        DuckDb::openMemoryTables,
        Map.of(),
        reporter);
  }

  private Summary checkSeeds(
      long firstSeed,
      int queryCount,
      LongFunction<FuzzQuery> generator,
      boolean isLarge,
      DatabaseFactory databases,
      Map<String, String> planMarkers,
      Consumer<String> reporter)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Map<String, Integer> counts = new ConcurrentHashMap<>();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    try (DuckDb database = databases.openDatabase(dataDirectory, limits);
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Callable<@Nullable Void> task =
          () -> {
            try (var session =
                new FuzzSession(
                    url, listVariants(), database, isLarge ? null : postgresUrl, isLarge)) {
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + queryCount;
                  seed = nextSeed.getAndIncrement()) {
                FuzzQuery query = generator.apply(seed);
                Outcome outcome = session.checkQuery(query);
                String verdict = outcome.verdict().name().toLowerCase(Locale.ROOT);
                counts.merge(verdict, 1, Integer::sum);
                String plan =
                    planMarkers.isEmpty() || !outcome.verdict().isConfirmed()
                        ? ""
                        : session.explainQuery(query);
                planMarkers.forEach((name, marker) ->
                    counts.merge(name, plan.contains(marker) ? 1 : 0, Integer::sum));
                if (!outcome.verdict().isConfirmed()) {
                  reporter.accept(
                      "%s seed=%d time_zone=%s %s%n    %s"
                          .formatted(
                              verdict,
                              seed,
                              query.timeZone(),
                              outcome.detail().replace('\n', ' '),
                              query.sql()));
                }
              }
            }
            return null;
          };
      for (Future<?> future : executor.invokeAll(Collections.nCopies(threadCount, task))) {
        future.get();
      }
    }
    return new Summary(new TreeMap<>(counts));
  }

  private List<Map<String, String>> listVariants() {
    List<Map<String, String>> variants = new ArrayList<>();
    partitionCounts.forEach(
        count -> variants.add(Map.of("sluice.partition_count", count.toString())));
    if (comparesRewrites) {
      variants.add(Map.of("sluice.optimizer_rewrites", "off"));
    }
    return variants;
  }
}
