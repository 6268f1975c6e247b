package io.sluice.server.security;

import static io.sluice.server.node.TestNode.runStatement;
import static io.sluice.server.node.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.balance.PlacementMapFile;
import io.sluice.server.cli.CommandResult;
import io.sluice.server.cli.SluiceMain;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.launcher.LocalCluster;
import io.sluice.server.launcher.NodeProcess;
import io.sluice.server.node.SluiceNode;
import io.sluice.server.node.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that installations of the earlier releases have. */
class UpgradeTest {
  private static final Path RESOURCES = Path.of("src/test/resources");

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"release-0.1.0", "release-ab44bb69"})
  void acceptsEveryConfigurationKey(String release) throws IOException {
    List<String> arguments = listNodeArguments(release);
    arguments.add("--print-jvm-options");
    CommandResult result = CommandResult.runCommand(arguments.toArray(String[]::new));
    assertThat(result.errorOutput()).isEmpty();
    assertThat(result.exitStatus()).isZero();
  }

  /** The certificates are generated, because the releases create them as this one does. */
  @ParameterizedTest
  @CsvSource({
    "release-0.1.0, 0123456789abcdef.segment",
    "release-ab44bb69, v5-0000000000000000.segment"
  })
  void servesUsersFromEarlierDirectories(String release, String cacheFileName) throws Exception {
    Path secrets = directory.resolve("secrets");
    String securityOption = "--security-directory=" + secrets;
    assertThat(CommandResult.runCommand("security", "init", securityOption).exitStatus()).isZero();
    Files.delete(secrets.resolve(".users.json.lock"));
    Files.copy(
        RESOURCES.resolve(release).resolve("users.json"),
        secrets.resolve("users.json"),
        StandardCopyOption.REPLACE_EXISTING);
    Path state = directory.resolve("state");
    Path cacheFile = Files.createDirectories(state.resolve("cache")).resolve(cacheFileName);
    Files.write(cacheFile, new byte[4096]);
    Files.createFile(state.resolve("lock"));
    if (release.equals("release-ab44bb69")) {
      Files.copy(
          RESOURCES.resolve(release).resolve("placement-map"), state.resolve("placement-map"));
    }
    TestNode.writeFile(
        directory,
        "events/0.parquet",
        "SELECT *, DATE '2026-01-01' AS event_time FROM (VALUES (1779, 10), (2, 20)) t(tenant_id, amount)");

    NodeOptions options =
        (NodeOptions)
            SluiceMain.createCommandLine(Map.of())
                .parseArgs(listNodeArguments(release).toArray(String[]::new))
                .subcommand()
                .commandSpec()
                .mixins()
                .get("options")
                .userObject();
    options.common.dataLocation = directory.resolve("data").toString();
    options.common.securityDirectory = secrets;
    options.common.hasQueryLog = false;
    options.coordinatorAddresses = List.of();
    options.stateDirectory = state;
    try (SluiceNode node = SluiceNode.startNode(options)) {
      assertThat(querySum(node, "acme", "release-password")).isEqualTo("10");
      // SASLprep changes this password.
      assertThat(querySum(node, "backend", "p\u00E4ss\u00A0\uFB01")).isEqualTo("30");
      waitUntil(() -> Files.notExists(cacheFile));
    }

    assertThat(CommandResult.runCommand("security", "set-user", "new", securityOption).exitStatus())
        .isZero();
    assertThat(Files.readAllLines(secrets.resolve("users.json")))
        .containsAll(Files.readAllLines(RESOURCES.resolve(release).resolve("users.json")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"release-0.1.0", "release-ab44bb69"})
  void readsClusterDefinition(String release) {
    assertThat(new LocalCluster(RESOURCES.resolve(release)).listNodes())
        .extracting(NodeProcess::getDefinition)
        .allSatisfy(node -> assertThat(node.arguments()).contains("--node-id=" + node.nodeId()))
        .extracting(node -> node.nodeId() + ":" + node.httpPort())
        .containsExactly("coordinator-1:16005", "worker-1:16015");
  }

  @Test
  void readsPlacementMap() {
    var map = new PlacementMapFile(RESOURCES.resolve("release-ab44bb69/placement-map")).readMap();
    assertThat(map.getWorkerHashes()).hasSize(1);
    assertThat(map.getEntries()).hasSize(256);
  }

  /** Flags replace the file's relative paths that a node checks. */
  private List<String> listNodeArguments(String release) throws IOException {
    Path files = RESOURCES.resolve(release);
    var arguments = new ArrayList<>(List.of("node", "--config=" + files.resolve("sluice.conf")));
    if (release.equals("release-ab44bb69")) {
      arguments.add("--tenant-limits=" + files.resolve("tenant-limits.json"));
      arguments.add("--views=" + Files.createDirectory(directory.resolve("views")));
    }
    return arguments;
  }

  private String querySum(SluiceNode node, String user, String password) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/sluice?sslmode=verify-full&sslrootcert=%s"
            .formatted(node.getPorts().getPgPort(), directory.resolve("secrets/ca.crt"));
    try (Connection connection = DriverManager.getConnection(url, user, password)) {
      return runStatement(connection, "SELECT sum(amount) FROM events");
    }
  }
}
