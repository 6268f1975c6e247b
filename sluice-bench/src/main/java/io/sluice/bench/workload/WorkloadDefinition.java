package io.sluice.bench.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A workload's queries, and the DuckDB query that computes their bindings from its tables. */
public record WorkloadDefinition(
    String name, List<QueryTemplate> queries, TextTemplate parametersSql) {
  /** Reads {@code parameters.sql} and {@code queries/*.sql}, in file name order. */
  public static WorkloadDefinition readDirectory(Path directory) throws IOException {
    List<QueryTemplate> queries = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory.resolve("queries"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".sql")).sorted().toList()) {
        queries.add(QueryTemplate.parseFile(file));
      }
    }
    return new WorkloadDefinition(
        directory.toRealPath().getFileName().toString(),
        List.copyOf(queries),
        TextTemplate.parseText(Files.readString(directory.resolve("parameters.sql"))));
  }
}
