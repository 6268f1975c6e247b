package io.sluice.server.postgres;

import static io.sluice.server.node.TestServer.waitUntil;
import static io.sluice.server.postgres.WireClient.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.server.node.TestServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One tenant's connections are refused before they hold 40 MB, and another tenant's still work. */
class ClientMemoryTest {
  private static final int TEXT_OID = 25;
  private static final int JSONB_OID = 3802;
  private static final int JSONB_ARRAY_OID = 3807;
  private static final String MEGABYTE = "x".repeat(1_000_000);

  @AutoClose private final TestServer server = new TestServer(_ -> {});
  private final List<WireClient> clients = new ArrayList<>();

  @FunctionalInterface
  private interface Request {
    List<String> sendRequest(WireClient client) throws IOException;
  }

  @AfterEach
  void checkOtherTenantAndRelease() throws Exception {
    WireClient other = openSession("other");
    other.sendMessage('P', "named", "SELECT rows(1000)", NONE);
    other.sendMessage('B', "portal", "named", NONE, NONE, NONE);
    other.sendMessage('E', "portal", 0);
    assertThat(other.synchronize()).contains("C SELECT 1000");
    for (WireClient client : clients) {
      client.close();
    }
    waitUntil(() -> server.pool.getQueryBytes() == 0);
  }

  private WireClient openSession(String tenant) throws IOException {
    WireClient client = WireClient.openSession(server.getPgPort());
    clients.add(client);
    client.runQuery("SET sluice.tenant = '" + tenant + "'; BEGIN");
    return client;
  }

  private void assertRefusedWithin(int connectionCount, Request request) throws IOException {
    List<String> replies = List.of();
    for (int index = 0; index < connectionCount && !replies.contains("E 53200"); index++) {
      replies = request.sendRequest(openSession("greedy"));
    }
    assertThat(replies).contains("E 53200");
  }

  private static void bindParameter(WireClient client, int oid, String value) throws IOException {
    byte[] bytes = value.getBytes(UTF_8);
    client.sendMessage('P', "", "SELECT echo $1", (short) 1, oid);
    client.sendMessage('B', "", "", NONE, (short) 1, bytes.length, bytes, NONE);
  }

  @Test
  void reservesStatementUntilItsPlanningHasEnded() throws Exception {
    WireClient client = openSession("greedy");
    client.sendMessage('P', "", "SELECT unplannable", NONE);
    client.sendMessage('H');
    waitUntil(() -> server.service.pendingDescription != null);
    assertThat(server.pool.getQueryBytes()).isPositive();
    server.service.pendingDescription.cancel(false);
  }

  @Test
  void reservesUnreadRowsOfEndedQueries() throws IOException {
    assertRefusedWithin(
        1,
        client -> {
          List<String> replies = List.of();
          for (int index = 0; index < 500 && !replies.contains("E 53200"); index++) {
            replies =
                client.runQuery(
                    "DECLARE c%d CURSOR FOR SELECT rows(5000); FETCH c%1$d".formatted(index));
          }
          return replies;
        });
  }

  @Test
  void reservesRowsUntilTheSocketHasTakenThem() throws Exception {
    WireClient client = openSession("slow");
    String value = MEGABYTE.repeat(3);
    bindParameter(client, TEXT_OID, value);
    client.sendMessage('E', "", 0);
    // The portal holds the parameter, and the socket the row.
    waitUntil(() -> server.service.getStartedCount() == 1 && server.service.getRunningCount() == 0);
    waitUntil(() -> server.pool.getQueryBytes() >= 2L * value.length());
    assertThat(client.synchronize()).contains("D " + value);
    client.runQuery("COMMIT");
    waitUntil(() -> server.pool.getQueryBytes() == 0);
  }

  @Test
  void keepsAConnectionWithBufferedInputWhileThePoolIsFull() throws IOException {
    // Together their buffers exceed what the coordinator has reserved ahead.
    for (int index = 0; index < 100; index++) {
      openSession("innocent");
    }
    MemoryAccount query = fillPool();
    byte[] message = WireClient.encodeMessage('C', 'S', "x".repeat(10_000));
    for (WireClient client : clients) {
      client.sendBytes(
          ByteBuffer.allocate(9005)
              .put(WireClient.encodeMessage('S'))
              .put(message, 0, 9000)
              .array());
      client.readUntil('Z');
    }
    for (WireClient client : clients) {
      client.sendBytes(Arrays.copyOfRange(message, 9000, message.length));
      client.synchronize();
    }
    query.releaseAll();
    for (WireClient client : clients) {
      assertThat(client.runQuery("ROLLBACK; SELECT rows(1)")).contains("C SELECT 1");
    }
  }

  @Test
  void keepsAConnectionWithUnsentOutputWhileThePoolIsFull() throws Exception {
    WireClient client = openSession("innocent");
    MemoryAccount query = fillPool();
    // The replies have 5 bytes each, and exceed the kernel's buffers.
    int messageCount = 2_000_000;
    byte[] message = WireClient.encodeMessage('C', 'S', "");
    ByteBuffer messages = ByteBuffer.allocate(messageCount * message.length);
    while (messages.hasRemaining()) {
      messages.put(message);
    }
    FutureTask<Void> sender =
        new FutureTask<>(() -> {
          client.sendBytes(messages.array());
          client.sendMessage('S');
          return null;
        });
    Thread.startVirtualThread(sender);
    waitUntil(() -> !server.isIdle() || sender.isDone());
    assertThat(client.readUntil('Z')).hasSize(messageCount + 1);
    sender.get();
    query.releaseAll();
  }

  private MemoryAccount fillPool() {
    MemoryAccount account = server.pool.createQueryMemory().createAccount();
    account.reserve(server.pool.getCapacityBytes() - server.pool.getUsedBytes());
    return account;
  }

  @Test
  void reservesUnnamedStatements() throws IOException {
    assertRefusedWithin(
        40,
        client -> {
          client.sendMessage('P', "", "SELECT rows(1)" + " ".repeat(1_000_000), NONE);
          return client.synchronize();
        });
  }

  @Test
  void reservesUnnamedPortals() throws IOException {
    assertRefusedWithin(
        40,
        client -> {
          bindParameter(client, TEXT_OID, MEGABYTE);
          return client.synchronize();
        });
  }

  @Test
  void reservesSavepoints() throws IOException {
    assertRefusedWithin(40, client -> client.runQuery("SAVEPOINT " + MEGABYTE));
  }

  @Test
  void reservesSettings() throws IOException {
    StringBuilder statements = new StringBuilder();
    for (int index = 0; index < 80; index++) {
      statements.append("SET app.key%d = '%s';".formatted(index, "\u20ac".repeat(1000)));
    }
    assertRefusedWithin(250, client -> client.runQuery(statements.toString()));
  }

  @Test
  void reservesExpansionOfJsonNumbers() throws IOException {
    for (int oid : List.of(JSONB_OID, JSONB_ARRAY_OID)) {
      String value =
          oid == JSONB_OID
              ? "[" + "1e1000,".repeat(40_000) + "1]"
              : "{" + "1e\\1000,".repeat(40_000) + "1}";
      assertRefusedWithin(
          1,
          client -> {
            bindParameter(client, oid, value);
            return client.synchronize();
          });
    }
  }
}
