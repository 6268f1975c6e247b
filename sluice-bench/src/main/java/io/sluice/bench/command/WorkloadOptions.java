package io.sluice.bench.command;

import io.sluice.bench.workload.TpcdsQueries;
import io.sluice.bench.workload.TpchQueries;
import io.sluice.bench.workload.WorkloadDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Selects a workload and the seed of its random choices. */
final class WorkloadOptions {
  @Option(
      names = "--workload",
      description = "tpch, tpcds, a name under workloads/, or a directory.")
  String name = "dashboard";

  @Option(names = "--seed", description = "Seed of the data, bindings and request order.")
  long seed = 1;

  Path findDirectory() {
    Path bundled = Path.of(System.getProperty("sluice.home", "."), "workloads").resolve(name);
    Path directory = Files.isDirectory(bundled) ? bundled : Path.of(name);
    if (!Files.isDirectory(directory.resolve("queries"))) {
      throw new IllegalArgumentException(
          "--workload=%s is not tpch, tpcds or a directory that contains queries/".formatted(name));
    }
    return directory;
  }

  WorkloadDefinition loadDefinition() throws IOException {
    return switch (name) {
      case "tpch" -> TpchQueries.loadDefinition();
      case "tpcds" -> TpcdsQueries.loadDefinition();
      default -> WorkloadDefinition.readDirectory(findDirectory());
    };
  }
}
