package io.sluice.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A temporary PostgreSQL server, from the programs in the directory {@code SLUICE_POSTGRES_BIN}.
 */
final class TestPostgres implements AutoCloseable {
  private final Path programDirectory;
  private final String dataDirectory;
  private final int port;

  private TestPostgres(Path programDirectory) throws IOException {
    this.programDirectory = programDirectory;
    dataDirectory = runProgram("mktemp", "-d", "/tmp/sluice-postgres.XXXXXX").strip();
    runProgram(
        programDirectory.resolve("initdb").toString(),
        "--pgdata=" + dataDirectory,
        "--username=postgres",
        "--locale=C.UTF-8",
        "--no-sync");
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    controlServer("start", "--options=-p " + port + " -c unix_socket_directories= -c jit=off");
  }

  /** Returns null if {@code SLUICE_POSTGRES_BIN} is not set. */
  static @Nullable TestPostgres startIfInstalled() throws IOException {
    String programDirectory = System.getenv("SLUICE_POSTGRES_BIN");
    return programDirectory == null ? null : new TestPostgres(Path.of(programDirectory));
  }

  String getJdbcUrl() {
    return "jdbc:postgresql://localhost:" + port + "/postgres?user=postgres";
  }

  @Override
  public void close() throws IOException {
    controlServer("stop", "--mode=immediate");
    runProgram("rm", "-r", dataDirectory);
  }

  private void controlServer(String action, String option) throws IOException {
    runProgram(
        programDirectory.resolve("pg_ctl").toString(),
        action,
        "--pgdata=" + dataDirectory,
        "--log=" + dataDirectory + "/server.log",
        option);
  }

  /** Returns the program's output. PostgreSQL does not run as root. */
  private static String runProgram(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(0, List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.onExit().join().exitValue()).as("%s: %s", command, output).isZero();
    return output;
  }
}
