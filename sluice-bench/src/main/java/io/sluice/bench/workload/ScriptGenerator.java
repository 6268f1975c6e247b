package io.sluice.bench.workload;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates a workload's tables by running its {@code generate.sql}. */
public final class ScriptGenerator {
  private static final Pattern OUTPUT_FILE = Pattern.compile("TO '((?:[^']|'')+\\.parquet)'");

  private ScriptGenerator() {}

  public static void generateTables(
      DuckDb database, Path workloadDirectory, long rowCount, long seed, Path outputDirectory)
      throws IOException, SQLException {
    String script =
        TextTemplate.parseText(Files.readString(workloadDirectory.resolve("generate.sql")))
            .renderText(
                Map.of(
                    "row_count",
                    rowCount,
                    "seed",
                    seed,
                    "output_directory",
                    outputDirectory.toAbsolutePath().toString().replace("'", "''")));
    Matcher outputFiles = OUTPUT_FILE.matcher(script);
    while (outputFiles.find()) {
      Files.createDirectories(Path.of(outputFiles.group(1).replace("''", "'")).getParent());
    }
    database.executeScript(script);
  }
}
