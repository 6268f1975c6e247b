package io.sluice.bench.command;

import io.sluice.bench.duckdb.DuckDb;
import picocli.CommandLine.Option;

/** Resource limits of the embedded DuckDB. */
final class DuckDbOptions {
  @Option(names = "--duckdb-threads", description = "Threads of the embedded DuckDB.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--duckdb-memory", description = "Memory limit of the embedded DuckDB.")
  String memoryLimit = "8GB";

  @Option(names = "--duckdb-temp-size", description = "Limit of DuckDB's spill files.")
  String temporarySizeLimit = "16GB";

  DuckDb.Limits createLimits() {
    return new DuckDb.Limits(threadCount, memoryLimit, temporarySizeLimit);
  }

  /** Returns the limits of untimed work, which uses all cores. */
  DuckDb.Limits createParallelLimits() {
    return new DuckDb.Limits(
        Runtime.getRuntime().availableProcessors(), memoryLimit, temporarySizeLimit);
  }
}
