package io.sluice.bench.command;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.workload.ScriptGenerator;
import io.sluice.bench.workload.TpcdsGenerator;
import io.sluice.bench.workload.TpchGenerator;
import io.sluice.bench.workload.Workload;
import io.sluice.bench.workload.WorkloadDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a workload's tables as Parquet files. */
@Command(name = "generate", description = "Writes a workload's tables as Parquet files.")
@SuppressWarnings("NullAway.Init") // picocli assigns the required options.
final class GenerateCommand implements Callable<Integer> {
  @Mixin final WorkloadOptions workload = new WorkloadOptions();
  @Mixin final DuckDbOptions duckDb = new DuckDbOptions();

  @Option(names = "--output", required = true, description = "A new or empty directory.")
  Path outputDirectory;

  @Option(names = "--rows", description = "Row count of the largest table; not for tpch or tpcds.")
  long rowCount = 2_000_000;

  @Option(names = "--scale-factor", description = "Scale factor of tpch or tpcds.")
  double scaleFactor = 1;

  @Override
  public Integer call() throws Exception {
    WorkloadDefinition definition = workload.loadDefinition();
    Files.createDirectories(outputDirectory);
    try (Stream<Path> entries = Files.list(outputDirectory)) {
      if (entries.findAny().isPresent()) {
        throw new IllegalArgumentException("--output=%s is not empty".formatted(outputDirectory));
      }
    }
    if (workload.name.equals("tpch")) {
      TpchGenerator.generateTables(duckDb.createLimits(), scaleFactor, outputDirectory);
    } else if (workload.name.equals("tpcds")) {
      TpcdsGenerator.generateTables(duckDb.createLimits(), scaleFactor, outputDirectory);
    } else {
      try (DuckDb database = DuckDb.openInMemory(duckDb.createLimits())) {
        ScriptGenerator.generateTables(
            database, workload.findDirectory(), rowCount, workload.seed, outputDirectory);
      }
    }
    Workload.bindDefinition(definition, outputDirectory, workload.seed, duckDb.createLimits());
    IO.println("Generated %s in %s".formatted(definition.name(), outputDirectory));
    return 0;
  }
}
