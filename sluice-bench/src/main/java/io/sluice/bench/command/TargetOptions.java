package io.sluice.bench.command;

import io.sluice.bench.client.ClientSettings;
import io.sluice.bench.client.Target;
import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the engine under test, its data and the queries to send. */
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class TargetOptions {

  @Mixin final WorkloadOptions workload = new WorkloadOptions();
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();
  @Mixin final SecurityOptions security = new SecurityOptions();

  @Option(
      names = "--url",
      description =
          "A JDBC URL, http://HOST:PORT, or duckdb. Repeat it to assign clients round robin.")
  List<String> urls = List.of("jdbc:postgresql://localhost:5433/sluice");

  @Option(names = "--data", required = true, description = "Directory of the generated tables.")
  Path dataDirectory;

  @Option(names = "--query", split = ",", description = "Names of the queries to run.")
  List<String> queryNames = List.of();

  @Option(
      names = "--query-file",
      split = ",",
      description = "Query files that replace the workload's queries of their class.")
  List<Path> queryFiles = List.of();

  @Option(names = "--binding", description = "Use only the bindings with this NAME=VALUE.")
  Map<String, String> requiredValues = new LinkedHashMap<>();

  @Option(names = "--exclude-binding", description = "Use no binding with this NAME=VALUE.")
  Map<String, String> excludedValues = new LinkedHashMap<>();

  @Option(names = "--set", description = "Session setting, as NAME=VALUE.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--user", description = "User name, unless the URL contains one.")
  String user = ClientSettings.DEFAULT_USER;

  @Option(
      names = "--timeout",
      description = "Response timeout of PostgreSQL and HTTP clients, in seconds.")
  int timeoutSeconds = 600;

  @Option(names = "--fetch-size", description = "JDBC fetch size; 0 fetches whole results.")
  int fetchSize;

  @Option(
      names = "--no-end-marker",
      description = "Accept results without an end marker from a jdbc:postgresql URL.")
  boolean endMarkerOptional;

  @Option(
      names = "--duckdb-parquet",
      description = "With --url duckdb, query the Parquet files instead of sorted tables.")
  private boolean readsParquet;

  @Option(
      names = "--duckdb-file",
      description =
          "Database file of DuckDB's sorted tables. Default: _tables.duckdb in the data directory.")
  @Nullable Path duckDbFile;

  Workload loadWorkload() throws IOException, SQLException {
    return Workload.bindDefinition(
            workload.loadDefinition(), dataDirectory, workload.seed, duckDb.createLimits())
        .replaceQueries(queryFiles)
        .selectQueries(queryNames)
        .selectBindings(requiredValues, excludedValues);
  }

  /** Opens the target. The caller closes it before it opens the same DuckDB file again. */
  Target openTarget() throws IOException, SQLException {
    if (!urls.contains(Target.EMBEDDED_DUCKDB_URL)) {
      return createTarget(null);
    }
    DuckDb.Limits limits = duckDb.createLimits();
    return createTarget(
        readsParquet ? DuckDb.openParquetViews(dataDirectory, limits) : openSortedTables(limits));
  }

  Target createTarget(@Nullable DuckDb embedded) throws IOException {
    return new Target(
        urls,
        embedded,
        new ClientSettings(
            user,
            settings,
            Duration.ofSeconds(timeoutSeconds),
            fetchSize,
            !endMarkerOptional,
            security.loadCredentials()));
  }

  DuckDb openSortedTables(DuckDb.Limits limits) throws IOException, SQLException {
    return DuckDb.openSortedTables(dataDirectory, getDuckDbFile(), limits);
  }

  Path getDuckDbFile() {
    return duckDbFile != null ? duckDbFile : dataDirectory.resolve("_tables.duckdb");
  }
}
