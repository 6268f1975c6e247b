package io.sluice.server.cli;

import static io.sluice.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.server.node.TestServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandLineTest {
  @TempDir private Path directory;

  @Test
  void prefersFlagsToEnvironmentToFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("sluice.conf"),
            "# comment\nworkers = 2\nmemory = 1GB\ndata = " + directory);
    Map<String, String> environment = Map.of("SLUICE_MEMORY", "2GB", "SLUICE_CONFIG", "" + file);
    assertThat(runCommand("node", "--print-jvm-options", "--config", "" + file).output())
        .contains("-Xmx1024m");
    assertThat(runCommand(environment, "node", "--print-jvm-options").output())
        .contains("-Xmx2048m");
    assertThat(runCommand(environment, "node", "--print-jvm-options", "--memory=3GB").output())
        .contains("-Xmx3072m");
  }

  @ParameterizedTest
  @CsvSource({
    "memory = lots, --memory, lots",
    "memory = 1MB, --memory, 1MB",
    "threads = 0, --threads, 0",
    "thread = 2, thread, unknown key",
    "tenant-weight = *=3, --tenant-weight, takes no weight",
    "'tenant-concurrency = 1=4, 2=0', --tenant-concurrency=2, 0",
    "role = worker, --role=worker, --join",
    "listen-address = 0.0.0.0, --listen-address=0.0.0.0, --security-directory"
  })
  void namesKeyAndValueOfInvalidOption(String line, String key, String detail) throws IOException {
    Path file = Files.writeString(directory.resolve("sluice.conf"), line);
    CommandResult result =
        runCommand("node", "--print-jvm-options", "--data=" + directory, "--config=" + file);
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains(key, detail).doesNotContain("\tat ");
  }

  @Test
  void reportsIoErrorWithoutStackTrace() throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    Path stateDirectory = Files.createFile(directory.resolve("file")).resolve("state");
    CommandResult result =
        runCommand("cluster", "start", "--data=" + data, "--state-directory=" + stateDirectory);
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput())
        .startsWith("sluice: I/O error: ")
        .contains(stateDirectory.toString())
        .hasLineCount(1);
  }

  @Test
  void printsVerifiedResults() {
    try (TestServer server = new TestServer(_ -> {})) {
      String port = "--http-port=" + server.getHttpPort();
      assertThat(runCommand("query", port, "SELECT rows(2)").output())
          .startsWith(" n\n---\n 0\n 1\n(2 rows, checksum ");
      assertThat(runCommand("query", port, "-- comment\nSELECT rows(2)").errorOutput())
          .doesNotContain("Unknown option", "Missing required");
      assertThat(runCommand("query", port, "--format=csv", "SELECT rows(2)").output())
          .isEqualTo("n\n0\n1\n");
      assertThat(runCommand("query", port, "--format=json", "SELECT rows(2)").output())
          .isEqualTo("[\n{\"n\":0},\n{\"n\":1}\n]\n");
      assertThat(runCommand("query", port, "SELECT unknown"))
          .isEqualTo(
              new CommandResult(1, "", "ERROR: syntax error (SQLSTATE 42601, position 8)\n"));
    }
  }

  @Test
  void refusesStateDirectoryAmongTables() throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    Files.createFile(Files.createDirectory(data.resolve("events")).resolve("a.parquet"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), data);
    for (Path state : List.of(data, data.resolve("events"), link.resolve("events/a/b"))) {
      assertThat(
              runCommand(
                      "node", "--print-jvm-options", "--data=" + data, "--state-directory=" + state)
                  .errorOutput())
          .contains("overlaps the tables");
    }
    for (Path state : List.of(directory, data.resolve("state"), data.resolve(".sluice/node"))) {
      assertThat(
              runCommand(
                      "node", "--print-jvm-options", "--data=" + data, "--state-directory=" + state)
                  .exitStatus())
          .isZero();
    }
  }

  @Test
  void queriesNoOtherServerIfSelectedClusterIsStopped() {
    // The invalid host keeps a faulty command from connecting anywhere.
    CommandResult result =
        runCommand("query", "--state-directory=" + directory, "--host=?", "SELECT 1");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains("no coordinator runs in --state-directory");
  }
}
