package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs client programs. A test is skipped if its client is not installed, unless
 * SLUICE_REQUIRE_CLIENTS is set, as {@code .ci/run} does.
 */
final class RealClients {
  private static final Path SCRIPT_DIRECTORY =
      Path.of(System.getProperty("sluice.home"), "sluice-bench", "src", "test", "clients");

  /** The interpreter for which Debian's packages install their modules. */
  static final String PYTHON = "/usr/bin/python3";

  /** The interpreter of the conda-forge environment that {@code .ci/run} creates. */
  static final Path CONDA_PYTHON =
      Path.of(System.getProperty("sluice.home"), ".sluice", "clients", "bin", "python");

  private RealClients() {}

  static void requireClient(boolean isInstalled, String name) {
    if (System.getenv("SLUICE_REQUIRE_CLIENTS") == null) {
      assumeTrue(isInstalled, name + " is not installed");
    }
    assertThat(isInstalled).as("%s is installed", name).isTrue();
  }

  static void requirePythonModules(String names) throws Exception {
    requireClient(
        Files.isExecutable(Path.of(PYTHON))
            && new ProcessBuilder(PYTHON, "-c", "import " + names).start().waitFor() == 0,
        names);
  }

  static void requireNodeModules() {
    requireClient(
        findProgram("node").isPresent() && Files.exists(SCRIPT_DIRECTORY.resolve("node_modules")),
        "node with the modules of " + SCRIPT_DIRECTORY);
  }

  static Optional<Path> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(":"))
        .map(entry -> Path.of(entry, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Runs a command that must succeed, and returns its output. */
  static String runClient(ManagedCluster cluster, String... command) throws Exception {
    Path outputFile = Files.createTempFile("client", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(SCRIPT_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                cluster.getFirstCoordinator().host(),
                "PGPORT",
                Integer.toString(cluster.getFirstCoordinator().pgPort()),
                "PGUSER",
                "sluice",
                "PGDATABASE",
                "sluice"));
    Process process = builder.start();
    try {
      boolean hasSucceeded = process.waitFor(5, TimeUnit.MINUTES) && process.exitValue() == 0;
      String output = Files.readString(outputFile);
      assertThat(hasSucceeded).as("%s succeeds; output:%n%s", List.of(command), output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
    }
  }

  /** Runs a script whose arguments are Chromium's path and {@code arguments}. */
  static void runBrowserScript(ManagedCluster cluster, String script, Stream<String> arguments)
      throws Exception {
    requireNodeModules();
    Optional<Path> chromium = findProgram("chromium");
    requireClient(chromium.isPresent(), "chromium");
    runClient(
        cluster,
        Stream.concat(Stream.of("node", script, chromium.orElseThrow().toString()), arguments)
            .toArray(String[]::new));
  }
}
