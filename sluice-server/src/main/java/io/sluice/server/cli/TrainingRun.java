package io.sluice.server.cli;

import io.sluice.server.config.NodeOptions;
import io.sluice.server.node.SluiceNode;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import picocli.CommandLine;

/** Loads the classes that a node uses, so that the JVM can record them in an AOT cache. */
final class TrainingRun {
  private static final String QUERY =
      """
      SELECT a.n % 7 AS remainder, count(DISTINCT b.n), avg(a.n), max(a.n::text),
             rank() OVER (ORDER BY sum(a.n * 0.5)), date_trunc('day', now())
      FROM generate_series(1, 100) a(n) JOIN generate_series(1, 100) b(n) ON a.n = b.n
      GROUP BY 1 ORDER BY 1 LIMIT 5\
      """;

  /**
   * The jars of which all classes are loaded, because the run reads no Parquet file. A node uses
   * few classes of the libraries, and most of the cache counts toward its resident memory.
   */
  private static final String JAR_PREFIX = "sluice-";

  private TrainingRun() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("sluice-training");
    try {
      runQueries(directory);
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
      }
    }
    for (String jar : System.getProperty("java.class.path").split(File.pathSeparator)) {
      if (new File(jar).getName().startsWith(JAR_PREFIX)) {
        try (ZipFile file = new ZipFile(jar)) {
          file.stream().map(ZipEntry::getName).forEach(TrainingRun::linkClass);
        }
      }
    }
    System.exit(0);
  }

  private static void runQueries(Path directory) throws IOException {
    String security = "--security-directory=" + directory.resolve("security");
    runCommand("security", "init", security);
    NodeCommand command =
        createCommandLine()
            .parseArgs(
                "node",
                security,
                "--data=" + Files.createDirectory(directory.resolve("data")),
                "--state-directory=" + directory.resolve("state"),
                "--memory=256MB",
                "--threads=2",
                "--pg-port=0",
                "--http-port=0")
            .subcommand()
            .commandSpec()
            .commandLine()
            .getCommand();
    NodeOptions options = command.options;
    try (SluiceNode node = SluiceNode.startNode(options)) {
      String port = "--http-port=" + node.getPorts().getHttpPort();
      runCommand("query", security, port, QUERY);
      runCommand("query", security, port, "--set=sluice.partition_count=3", QUERY);
    }
  }

  private static CommandLine createCommandLine() {
    return SluiceMain.createCommandLine(Map.of()).setOut(new PrintWriter(Writer.nullWriter()));
  }

  private static void runCommand(String... arguments) throws IOException {
    if (createCommandLine().execute(arguments) != 0) {
      throw new IOException("command " + List.of(arguments) + " failed");
    }
  }

  private static void linkClass(String entryName) {
    if (!entryName.endsWith(".class") || entryName.contains("-")) {
      return;
    }
    String className = entryName.substring(0, entryName.lastIndexOf('.')).replace('/', '.');
    try {
      // Reflection links the class, which the cache requires, without initializing it.
      var _ =
          Class.forName(className, false, TrainingRun.class.getClassLoader())
              .getDeclaredConstructors();
    } catch (ClassNotFoundException | LinkageError _) {
      // The class needs an optional library, so a node never loads it.
    }
  }
}
