package io.sluice.server.security;

import static io.sluice.server.cli.CommandResult.runCommand;
import static io.sluice.server.node.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.sluice.server.cli.CommandResult;
import io.sluice.server.config.LiveConfig;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.config.TokenOptions;
import io.sluice.server.node.TestServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
  private static final String PASSWORD = "pässword\u00A0with spaces";

  @TempDir private static Path directory;
  @AutoClose private TestServer server;

  @BeforeAll
  static void createCertificates() {
    runSecurityCommand("init");
  }

  @BeforeEach
  void startServer() throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("acme.password"), PASSWORD);
    runSecurityCommand("set-user", "acme", "--tenant=7", "--password-file=" + passwordFile);
    server = new TestServer(options -> options.common.securityDirectory = directory);
  }

  private static void runSecurityCommand(String... arguments) {
    var command = new ArrayList<>(List.of(arguments));
    command.addFirst("security");
    command.add("--security-directory=" + directory);
    CommandResult result = runCommand(command.toArray(String[]::new));
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
  }

  private Connection openConnection(String user, String password, String properties)
      throws SQLException {
    String url =
        "%s?sslmode=verify-full&sslrootcert=%s%s"
            .formatted(server.getJdbcUrl(), directory.resolve("ca.crt"), properties);
    return DriverManager.getConnection(url, user, password);
  }

  private CommandResult queryOverHttps(String user, String option) {
    return runCommand(
        "query",
        "--http-port=" + server.getHttpPort(),
        "--security-directory=" + directory,
        "--user=" + user,
        option,
        "SELECT rows(1)");
  }

  private static void assertSqlState(String sqlState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
  }

  @Test
  void authenticatesWithAndWithoutChannelBinding() throws SQLException {
    for (String mode : List.of("require", "disable")) {
      try (Connection connection = openConnection("acme", PASSWORD, "&channelBinding=" + mode)) {
        assertThat(connection.createStatement().executeQuery("SELECT rows(100000)").next())
            .isTrue();
      }
    }
  }

  @Test
  void refusesWrongPasswordsUnknownUsersAndPlaintext() throws IOException {
    assertSqlState("28P01", () -> openConnection("acme", "wrong", ""));
    assertSqlState("28P01", () -> openConnection("nobody", PASSWORD, ""));
    assertSqlState("28000", () -> openConnection("acme", PASSWORD, "&sslmode=disable"));
    assertThat(queryOverHttps("sluice", "--password-file=" + directory.resolve("acme.password")))
        .satisfies(result -> assertThat(result.errorOutput()).contains("28P01"));
    assertThat(runCommand("query", "--http-port=" + server.getHttpPort(), "SELECT rows(1)"))
        .satisfies(result -> assertThat(result.errorOutput()).contains("requires https"));
    assertThat(server.service.getStartedCount()).isZero();
    assertThat(Files.getPosixFilePermissions(directory.resolve("node.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void rejectsPlaintextThatFollowsSslRequest() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPgPort())) {
      socket.getOutputStream().write(ByteBuffer.allocate(12).putInt(8).putInt(80877103).array());
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("E")
          .contains("08P01");
    }
  }

  @Test
  void keepsBoundUserInItsTenant() throws SQLException {
    assertSqlState(
        "42501", () -> openConnection("acme", PASSWORD, "&options=-c%20sluice.tenant=8"));
    assertThat(queryOverHttps("acme", "--set=SLUICE.TENANT=").errorOutput()).contains("42501");
    try (Connection connection = openConnection("acme", PASSWORD, "");
        Statement statement = connection.createStatement()) {
      assertSqlState("42501", () -> statement.execute("SET sluice.tenant = 8"));
      assertSqlState("42501", () -> statement.execute("SET LOCAL \"Sluice.Tenant\" = ''"));
      for (String reset : List.of("RESET sluice.tenant", "RESET ALL", "DISCARD ALL")) {
        statement.execute(reset);
        statement.execute("SELECT rows(1)");
        assertThat(server.service.getLastRequest().session().tenant()).as(reset).isEqualTo("7");
      }
    }
    assertThat(queryOverHttps("sluice", "--set=sluice.tenant=8").exitStatus()).isZero();
    assertThat(server.service.getLastRequest().session().tenant()).isEqualTo("8");
  }

  @Test
  void endsSessionsOfRemovedUser() throws Exception {
    try (Connection connection = openConnection("acme", PASSWORD, "")) {
      assertThat(queryOverHttps("acme", "--format=csv").exitStatus()).isZero();
      runSecurityCommand("remove-user", "acme");
      waitUntil(() -> queryOverHttps("acme", "--format=csv").exitStatus() == 1);
      assertSqlState("28000", () -> connection.createStatement().execute("SELECT rows(1)"));
    }
  }

  @Test
  void endsSessionsOfUserWhoIsRemovedAndAddedAgain() throws Exception {
    String passwordOption = "--password-file=" + directory.resolve("acme.password");
    try (Connection connection = openConnection("acme", PASSWORD, "")) {
      runSecurityCommand("set-user", "acme", "--tenant=7", passwordOption);
      waitForReload("first", passwordOption);
      connection.createStatement().execute("SELECT rows(1)");
      runSecurityCommand("remove-user", "acme");
      runSecurityCommand("set-user", "acme", "--tenant=7", passwordOption);
      waitForReload("second", passwordOption);
      assertSqlState("28000", () -> connection.createStatement().execute("SELECT rows(1)"));
    }
  }

  private void waitForReload(String newUser, String passwordOption) throws InterruptedException {
    runSecurityCommand("set-user", newUser, passwordOption);
    waitUntil(() -> queryOverHttps(newUser, passwordOption).exitStatus() == 0);
  }

  @Test
  void authenticatesUserWithColonOverHttp() throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("colon.password"), "pass:word");
    String passwordOption = "--password-file=" + passwordFile;
    for (String name : List.of("acme:eu", "acme:eu:west", ":")) {
      waitForReload(name, passwordOption);
      assertThat(server.service.getLastRequest().session().user()).isEqualTo(name);
    }
    assertThat(queryOverHttps("acme", passwordOption).errorOutput()).contains("28P01");
    assertThat(queryOverHttps("acme:us", passwordOption).errorOutput()).contains("28P01");
  }

  @Test
  void acceptsPasswordThatNormalizationRemoves() throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("hyphen.password"), "\u00AD");
    String passwordOption = "--password-file=" + passwordFile;
    assertThat(queryOverHttps("acme", passwordOption).errorOutput()).contains("28P01");
    waitForReload("hyphen", passwordOption);
    Files.writeString(passwordFile, "\u200B");
    assertThat(queryOverHttps("hyphen", passwordOption).errorOutput()).contains("28P01");
  }

  @Test
  void runsHandshakeOnAnotherThread() throws Exception {
    SecurityDirectory files = new SecurityDirectory(directory);
    NodeCertificates certificates = NodeCertificates.loadCertificates(files);
    NodeOptions options = new NodeOptions();
    options.common.securityDirectory = files.directory();
    try (ClusterSecurity security =
        ClusterSecurity.loadSecurity(
            Objects.requireNonNull(new LiveConfig(options).users),
            new TokenOptions(),
            options.common.maxCredentialStaleness,
            () -> certificates,
            1,
            1)) {
      EmbeddedChannel client =
          new EmbeddedChannel(new SslHandler(createClientEngine(files.createTrustingContext())));
      EmbeddedChannel accepted =
          new EmbeddedChannel(security.createTlsHandler(certificates, ByteBufAllocator.DEFAULT));
      CountDownLatch isOccupied = new CountDownLatch(1);
      security
          .handshakeExecutor()
          .submit(() -> {
            isOccupied.countDown();
            Thread.sleep(Long.MAX_VALUE);
            return null;
          });
      isOccupied.await();
      accepted.writeInbound(client.<Object>readOutbound());
      assertThat(accepted.outboundMessages()).isEmpty();
      assertThat(security.handshakeExecutor().shutdownNow()).hasSize(1);
    }
  }

  private static SSLEngine createClientEngine(SSLContext context) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    return engine;
  }

  @Test
  void refusesUnauthenticatedRequestBeforeItsBody() throws IOException {
    for (String header : List.of("Content-Length: 4000000", "Transfer-Encoding: chunked")) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getHttpPort())) {
        socket.setSoTimeout(30_000);
        String head = "POST /v1/query HTTP/1.1\r\n" + header + "\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .startsWith("HTTP/1.1 403");
      }
    }
  }

  @Test
  void acceptsLargeBodyOfAuthenticatedUser() {
    String port = "--http-port=" + server.getHttpPort();
    String sql = "SELECT rows(1)" + " ".repeat(1_000_000);
    assertThat(runCommand("query", port, "--security-directory=" + directory, sql).errorOutput())
        .isEmpty();
  }

  @Test
  void refusesKeyOfAnotherCertificate(@TempDir Path other) throws IOException {
    assertThat(runCommand("security", "init", "--security-directory=" + other).exitStatus())
        .isZero();
    Files.copy(directory.resolve("node.crt"), other.resolve("server.crt"));
    Files.copy(other.resolve("node.key"), other.resolve("server.key"));
    SecurityDirectory files = new SecurityDirectory(other);
    assertThatThrownBy(files::createClientPortContext)
        .hasMessageContaining("server.key is not the key of");
    Files.copy(
        directory.resolve("node.key"),
        other.resolve("server.key"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(files.createClientPortContext().isServer()).isTrue();
  }
}
