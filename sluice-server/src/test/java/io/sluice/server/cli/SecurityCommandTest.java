package io.sluice.server.cli;

import static io.sluice.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.server.security.SecurityDirectory;
import io.sluice.server.security.UserFile;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityCommandTest {
  @TempDir private Path directory;

  private String getOption() {
    return "--security-directory=" + directory;
  }

  private Path createUserFile() throws IOException {
    return Files.writeString(directory.resolve("users.json"), "{}");
  }

  private static List<Integer> runConcurrently(int count, IntFunction<CommandResult> command)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(count)) {
      List<Callable<Integer>> tasks =
          IntStream.range(0, count)
              .<Callable<Integer>>mapToObj(index -> () -> command.apply(index).exitStatus())
              .toList();
      return executor.invokeAll(tasks).stream().map(Future::resultNow).toList();
    }
  }

  @Test
  void keepsAllConcurrentChanges() throws Exception {
    Path file = createUserFile();
    assertThat(
            runConcurrently(
                16, index -> runCommand("security", "set-user", "u" + index, getOption())))
        .containsOnly(0);
    assertThat(UserFile.readAccounts(file)).hasSize(16);
  }

  @Test
  void initializesOnceAmongConcurrentCommands() throws Exception {
    assertThat(runConcurrently(2, _ -> runCommand("security", "init", getOption())))
        .containsExactlyInAnyOrder(0, 1);
    SecurityDirectory.readCertificate(directory.resolve("node.crt"))
        .verify(SecurityDirectory.readCertificate(directory.resolve("ca.crt")).getPublicKey());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.crt", "node.crt", "node.key", "users.json", "sluice.password"})
  void overwritesNoFileAtInitialization(String name) throws IOException {
    Path file = Files.writeString(directory.resolve(name), "original");
    CommandResult result = runCommand("security", "init", getOption());
    assertThat(result.exitStatus()).isOne();
    assertThat(result.errorOutput()).contains(name);
    assertThat(file).hasContent("original");
    assertThat(directory.toFile().list()).containsExactly(name);
  }

  @Test
  void repeatsInterruptedInitialization() throws IOException {
    Files.writeString(directory.resolve(".initializing"), "");
    Files.writeString(directory.resolve("node.key"), "incomplete");
    assertThat(runCommand("security", "init", getOption()).exitStatus()).isZero();
    assertThat(UserFile.readAccounts(directory.resolve("users.json"))).containsOnlyKeys("sluice");
    assertThat(directory.resolve(".initializing")).doesNotExist();
  }

  @Test
  void keepsPermissionsAndSymbolicLink() throws IOException {
    Path target = Files.writeString(directory.resolve("shared.json"), "{}");
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("r--r-----"));
    Path link = Files.createSymbolicLink(directory.resolve("users.json"), target);
    assertThat(runCommand("security", "set-user", "acme", getOption()).exitStatus()).isZero();
    assertThat(link).isSymbolicLink();
    assertThat(UserFile.readAccounts(target)).containsOnlyKeys("acme");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("r--r-----");
  }

  @Test
  void keepsOwnerOfFilesThatRootChanges() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "needs root");
    for (Path file :
        List.of(createUserFile(), Files.writeString(directory.resolve("sluice.password"), "x"))) {
      Files.setAttribute(file, "unix:uid", 1234);
      Files.setAttribute(file, "unix:gid", 5678);
    }
    assertThat(runCommand("security", "set-user", "sluice", getOption()).exitStatus()).isZero();
    assertThat(runCommand("security", "remove-user", "sluice", getOption()).exitStatus()).isZero();
    for (String name : List.of("users.json", "sluice.password", ".users.json.lock")) {
      assertThat(Files.readAttributes(directory.resolve(name), "unix:uid,gid"))
          .as(name)
          .isEqualTo(Map.of("uid", 1234, "gid", 5678));
    }
  }

  @Test
  void updatesServicePasswordFile() throws IOException {
    createUserFile();
    Path file = Files.writeString(directory.resolve("sluice.password"), "previous\n");
    String password = runCommand("security", "set-user", "sluice", getOption()).output();
    assertThat(Files.readString(file)).isEqualTo(password);
  }

  @Test
  void givesNoUserThePasswordFromTheEnvironment() throws IOException {
    createUserFile();
    Path file = Files.writeString(directory.resolve("sluice.password"), "service\n");
    CommandResult result =
        runCommand(
            Map.of("SLUICE_PASSWORD_FILE", file.toString()),
            "security",
            "set-user",
            "acme",
            getOption());
    assertThat(result.output().strip()).hasSize(32);
    assertThat(result.errorOutput()).contains("ignoring password-file");
  }

  @Test
  void changesNothingIfPasswordCannotBePrinted() throws IOException {
    Path file = createUserFile();
    StringWriter errorOutput = new StringWriter();
    try (FileOutputStream fullDevice = new FileOutputStream("/dev/full")) {
      int exitStatus =
          SluiceMain.createCommandLine(Map.of())
              .setOut(CheckedOutputStream.createWriter(fullDevice))
              .setErr(new PrintWriter(errorOutput))
              .execute("security", "set-user", "acme", getOption());
      assertThat(exitStatus).isOne();
    }
    assertThat(errorOutput.toString()).contains("cannot write to standard output");
    assertThat(file).hasContent("{}");
  }
}
