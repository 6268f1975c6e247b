package io.sluice.server.postgres;

import static io.sluice.server.node.TestServer.waitUntil;
import static io.sluice.server.postgres.WireClient.NONE;
import static io.sluice.server.postgres.WireClient.VERSION_3_0;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.server.config.ByteSize;
import io.sluice.server.node.TestServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WireProtocolTest {
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  @AutoClose private final TestServer server = new TestServer(_ -> {});
  @AutoClose private WireClient client;

  @BeforeEach
  void openSession() throws IOException {
    client = WireClient.openSession(server.getPgPort());
  }

  @Test
  void sendsEndMarkerDirectlyBeforeCommandComplete() throws IOException {
    assertThat(client.runQuery("SELECT rows(2)"))
        .containsExactly("T", "D 0", "D 1", "N end of result: row_count=2", "C SELECT 2", "Z I");
    assertThat(client.runQuery("SELECT rows(0)"))
        .containsExactly("T", "N end of result: row_count=0", "C SELECT 0", "Z I");
  }

  @Test
  void failsResultThatDiffersFromItsEndMarker() throws IOException {
    assertThat(client.runQuery("SELECT corrupt")).containsExactly("E XX001", "Z I");
  }

  @Test
  void answersEmptyAndCommentOnlyQueries() throws IOException {
    assertThat(client.runQuery("")).containsExactly("I", "Z I");
    assertThat(client.runQuery("-- ping")).containsExactly("I", "Z I");
    client.bindPortal("", "");
    client.sendMessage('D', 'P', "");
    client.sendMessage('E', "", 0);
    assertThat(client.synchronize()).containsExactly("1", "2", "n", "I", "Z I");
  }

  @Test
  void rollsBackSettingsOfFailedSimpleQuery() throws IOException {
    assertThat(client.runQuery("SET TIME ZONE 'Asia/Tokyo';SELECT unknown; SELECT rows(1)"))
        .containsExactly("C SET", "E 42601 35", "Z I");
    assertThat(client.runQuery("SHOW timezone")).containsExactly("T", "D UTC", "C SHOW", "Z I");
    assertThat(client.runQuery("SET timezone = 'asia/tokyo'"))
        .containsExactly("C SET", "S TimeZone Asia/Tokyo", "Z I");
  }

  @Test
  void discardsMessagesUntilSyncAfterError() throws IOException {
    client.bindPortal("", "SELECT unknown");
    client.sendMessage('E', "", 0);
    client.sendMessage('Q', "SELECT rows(1)");
    assertThat(client.synchronize()).containsExactly("E 42601 8", "Z I");
    assertThat(client.synchronize()).containsExactly("Z I");
    assertThat(server.service.getStartedCount()).isZero();
  }

  @Test
  void resumesSeveralSuspendedPortalsWithoutRestarting() throws IOException {
    client.runQuery("BEGIN");
    client.bindPortal("first", "SELECT rows(3)");
    client.bindPortal("second", "SELECT rows(100000)");
    client.sendMessage('E', "first", 2);
    client.sendMessage('E', "second", 1);
    assertThat(client.synchronize())
        .containsExactly("1", "2", "1", "2", "D 0", "D 1", "s", "D 0", "s", "Z T");
    client.sendMessage('E', "first", 2);
    client.sendMessage('H');
    assertThat(client.readUntil('C'))
        .containsExactly("D 2", "N end of result: row_count=3", "C SELECT 1");
    client.sendMessage('E', "second", 0);
    assertThat(client.synchronize())
        .hasSize(100_002)
        .endsWith("D 99999", "N end of result: row_count=100000", "C SELECT 99999", "Z T");
    assertThat(server.service.getStartedCount()).isEqualTo(2);
  }

  @Test
  void cancelsSuspendedPortalWhenItsTransactionEnds() throws Exception {
    client.bindPortal("", "SELECT rows(100000000)");
    client.sendMessage('E', "", 1);
    assertThat(client.synchronize()).endsWith("s", "Z I");
    waitUntil(() -> server.service.getRunningCount() == 0);
  }

  @Test
  void tracksTransactionStatusAndSavepoints() throws IOException {
    assertThat(client.runQuery("BEGIN; SET LOCAL sluice.tenant = 7; SAVEPOINT first"))
        .containsExactly("C BEGIN", "C SET", "C SAVEPOINT", "Z T");
    assertThat(client.runQuery("SET sluice.partition_count = -1"))
        .containsExactly("E 22023", "Z E");
    assertThat(client.runQuery("SELECT rows(1)")).containsExactly("E 25P02", "Z E");
    assertThat(client.runQuery("ROLLBACK TO first; SHOW sluice.tenant")).contains("D 7", "Z T");
    assertThat(client.runQuery("COMMIT; SHOW sluice.tenant")).contains("C COMMIT", "D ", "Z I");
    client.runQuery("BEGIN; SELECT unknown");
    assertThat(client.runQuery("COMMIT")).containsExactly("C ROLLBACK", "Z I");
  }

  @Test
  void fetchesFromCursors() throws IOException {
    assertThat(client.runQuery("DECLARE numbers CURSOR FOR SELECT rows(5)"))
        .containsExactly("E 25P01", "Z I");
    client.runQuery("BEGIN; DECLARE numbers CURSOR WITH HOLD FOR SELECT rows(5); COMMIT");
    assertThat(client.runQuery("MOVE 2 IN numbers; FETCH 1 FROM numbers"))
        .containsExactly("C MOVE 2", "T", "D 2", "C FETCH 1", "Z I");
    assertThat(client.runQuery("FETCH ALL FROM numbers"))
        .containsExactly("T", "D 3", "D 4", "N end of result: row_count=5", "C FETCH 2", "Z I");
    assertThat(client.runQuery("DISCARD ALL")).containsExactly("C DISCARD ALL", "Z I");
    assertThat(client.runQuery("FETCH numbers")).containsExactly("E 34000", "Z I");
  }

  @Test
  void managesNamedStatements() throws IOException {
    client.sendMessage('P', "named", "SELECT echo $1", (short) 1, 705);
    client.sendMessage('D', 'S', "named");
    client.sendMessage('P', "named", "SELECT rows(1)", NONE);
    assertThat(client.synchronize()).containsExactly("1", "t", "T", "E 42P05", "Z I");
    client.sendMessage('B', "", "named", NONE, NONE, NONE);
    assertThat(client.synchronize()).containsExactly("E 08P01", "Z I");
    assertThat(client.runQuery("DEALLOCATE ALL")).containsExactly("C DEALLOCATE ALL", "Z I");
    client.sendMessage('D', 'S', "named");
    assertThat(client.synchronize()).containsExactly("E 26000", "Z I");
  }

  @Test
  void negotiatesEncryptionRequestsAndProtocolVersion() throws IOException {
    try (WireClient other = new WireClient(server.getPgPort())) {
      other.sendPacket(GSS_REQUEST);
      assertThat(other.readByte()).isEqualTo('N');
      other.sendPacket(SSL_REQUEST);
      assertThat(other.readByte()).isEqualTo('N');
      other.sendPacket(
          VERSION_3_0 + 9999,
          "user",
          "a",
          "_pq_.test",
          "",
          "options",
          "-c application_name=x\\ y",
          "");
      assertThat(other.readUntil('Z'))
          .startsWith("v 2 _pq_.test", "R")
          .contains("S application_name x y");
      assertThat(other.getBackendKey()).hasSize(4 + 32);
      assertThat(client.getBackendKey()).hasSize(4 + 4);
    }
  }

  @Test
  void cancelsOnlyWithMatchingKey() throws Exception {
    client.sendMessage('Q', "SELECT wait");
    waitUntil(() -> server.service.getRunningCount() == 1);
    byte[] wrongKey = client.getBackendKey().clone();
    wrongKey[7]++;
    sendCancelRequest(wrongKey);
    assertThat(server.service.getRunningCount()).isOne();
    sendCancelRequest(client.getBackendKey());
    assertThat(client.readUntil('Z')).containsExactly("E 57014", "Z I");
    assertThat(client.runQuery("SELECT rows(1)")).contains("C SELECT 1");
  }

  private void sendCancelRequest(byte[] backendKey) throws IOException {
    try (WireClient canceler = new WireClient(server.getPgPort())) {
      canceler.sendPacket(CANCEL_REQUEST, backendKey);
      assertThat(canceler.readByte()).isEqualTo(-1);
    }
  }

  @Test
  void cancelsQueryOnDisconnect() throws Exception {
    client.sendMessage('Q', "SELECT wait");
    waitUntil(() -> server.service.getRunningCount() == 1);
    client.close();
    waitUntil(() -> server.service.getRunningCount() + server.service.getBackendCount() == 0);
  }

  @Test
  void cancelsQueryWhoseClientStopsReading() throws Exception {
    try (TestServer strict =
            new TestServer(o -> o.common.clientReadTimeout = Duration.ofMillis(50));
        WireClient slow = WireClient.openSession(strict.getPgPort())) {
      slow.sendMessage('Q', "SELECT rows(999999999)");
      waitUntil(() -> strict.service.getStartedCount() == 1);
      waitUntil(() -> strict.service.getRunningCount() == 0);
      assertThat(slow.readUntil('Z')).endsWith("E 57014", "Z I");
    }
  }

  @Test
  void enforcesLimits() throws IOException {
    try (TestServer limited =
            new TestServer(options -> {
              options.common.maxConnections = 1;
              options.common.maxMessageSize = ByteSize.parseSize("100kB");
            });
        WireClient first = WireClient.openSession(limited.getPgPort());
        WireClient second = new WireClient(limited.getPgPort())) {
      second.sendPacket(VERSION_3_0, "user", "sluice", "");
      assertThat(second.readUntil('Z')).containsExactly("E 53300");
      assertThat(first.runQuery("SELECT rows(1)" + " ".repeat(100_000))).contains("C SELECT 1");
      first.sendBytes(new byte[] {'Q', 0, 2, 0, 0});
      assertThat(first.readUntil('Z')).containsExactly("E 54000", "Z I");
      first.sendBytes(new byte[(2 << 16) - Integer.BYTES]);
      first.bindPortal("", " ".repeat(8_000_000));
      assertThat(first.synchronize()).containsExactly("E 54000", "Z I");
      assertThat(first.runQuery("SELECT rows(1)")).contains("C SELECT 1");
    }
  }

  @Test
  void rejectsInvalidUtf8() throws IOException {
    client.sendMessage('Q', new byte[] {(byte) 0xC3, '(', 0}, new byte[0]);
    assertThat(client.readUntil('Z')).containsExactly("E 22021", "Z I");
  }

  @Test
  void runsNoPipelinedQueryWithoutItsTenant() throws IOException {
    client.bindPortal("", "SET LOCAL sluice.tenant = 7");
    client.sendMessage('E', "", 0);
    client.bindPortal("", "SELECT rows(1)");
    client.sendMessage('E', "", 0);
    assertThat(client.synchronize()).endsWith("E 25P01", "Z I");

    client.bindPortal("early", "SELECT rows(1)");
    client.bindPortal("", "SET sluice.tenant = 7");
    client.sendMessage('E', "", 0);
    client.sendMessage('E', "early", 0);
    assertThat(client.synchronize()).endsWith("E 42501", "Z I");
    assertThat(server.service.getStartedCount()).isZero();
  }

  /** Mutated message sequences may fail in any way except with an internal error or a leak. */
  @Test
  void survivesMutatedMessages() throws Exception {
    Random random = new Random(1);
    int[] oids = {16, 17, 20, 23, 25, 114, 701, 1082, 1114, 1186, 1700, 2950, 3802, 1007, 1231};
    for (int iteration = 0; iteration < 2000; iteration++) {
      byte[] value = new byte[random.nextInt(30)];
      for (int index = 0; index < value.length; index++) {
        value[index] = (byte) (random.nextBoolean() ? random.nextInt(2) : random.nextInt(256));
      }
      short format = (short) random.nextInt(2);
      ByteArrayOutputStream messageSequence = new ByteArrayOutputStream();
      for (byte[] message :
          List.of(
              WireClient.encodePacket(VERSION_3_0, "user", "a", "options", "-c jit=on", ""),
              WireClient.encodeMessage('Q', "BEGIN; SET TIME ZONE -7"),
              WireClient.encodeMessage(
                  'P', "s", "SELECT echo $1", (short) 1, oids[random.nextInt(oids.length)]),
              WireClient.encodeMessage(
                  'B',
                  "p",
                  "s",
                  (short) 1,
                  format,
                  (short) 1,
                  value.length,
                  value,
                  (short) 1,
                  format),
              WireClient.encodeMessage('D', 'P', "p"),
              WireClient.encodeMessage('E', "p", 1),
              WireClient.encodeMessage('C', 'S', "s"),
              WireClient.encodeMessage('S'))) {
        messageSequence.write(message);
      }
      byte[] bytes = messageSequence.toByteArray();
      for (int mutation = random.nextInt(3); mutation > 0; mutation--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      }
      try (WireClient fuzzer = new WireClient(server.getPgPort())) {
        fuzzer.sendBytes(bytes);
        assertThat(fuzzer.shutdownOutputAndRead())
            .as("iteration=%d", iteration)
            .noneMatch(message -> message.startsWith("E XX000"));
      } catch (SocketException _) {
        // The server closed the connection with input unread.
      }
    }
    waitUntil(() -> server.service.getRunningCount() == 0 && server.service.getBackendCount() == 1);
    assertThat(client.runQuery("SELECT rows(1)")).contains("C SELECT 1");
  }

  @Test
  void closesCursorsOfRolledBackSavepoint() throws IOException {
    client.runQuery("BEGIN; DECLARE earlier CURSOR FOR SELECT rows(5); SAVEPOINT attempt");
    client.runQuery("DECLARE later CURSOR WITH HOLD FOR SELECT rows(5); ROLLBACK TO attempt");
    assertThat(client.runQuery("FETCH earlier")).contains("D 0");
    assertThat(client.runQuery("FETCH later")).containsExactly("E 34000", "Z E");
  }

  @Test
  void refusesTimeZoneAbbreviations() throws IOException {
    for (String name : List.of("IST", "pst", "CEST", "Z")) {
      assertThat(client.runQuery("SET TIME ZONE '" + name + "'")).as(name).contains("E 22023");
    }
    for (String name : List.of("utc", "GMT", "EST", "CET", "PST8", "PST8PDT")) {
      assertThat(client.runQuery("SET TIME ZONE '" + name + "'")).as(name).contains("C SET");
    }
  }

  @Test
  void showsAllSettingsAfterRollbackOfTenant() throws IOException {
    assertThat(client.runQuery("BEGIN; SET sluice.tenant = 1; ROLLBACK; SHOW ALL"))
        .endsWith("C SHOW", "Z I");
  }

  @Test
  void keepsDiscardAllDespiteLaterErrorInItsPipeline() throws IOException {
    client.runQuery("SET sluice.tenant = 1");
    client.sendMessage('P', "", "DISCARD ALL", NONE);
    client.sendMessage('B', "", "", NONE, NONE, NONE);
    client.sendMessage('E', "", 0);
    client.sendMessage('P', "", "SELCT 1", NONE);
    assertThat(client.synchronize()).endsWith("C DISCARD ALL", "E 42601 1", "Z I");
    assertThat(client.runQuery("SHOW sluice.tenant")).contains("D ");

    client.runQuery("SET sluice.tenant = 1");
    assertThat(client.runQuery("DISCARD ALL; SELECT corrupt")).contains("C DISCARD ALL", "E XX001");
    assertThat(client.runQuery("SHOW sluice.tenant")).contains("D ");
  }

  @Test
  void namesUnsupportedSessionStatements() throws IOException {
    for (String sql :
        List.of(
            "COMMIT AND CHAIN",
            "ROLLBACK WORK AND CHAIN",
            "SET TIME ZONE INTERVAL '+05:30' MINUTE TO SECOND")) {
      assertThat(client.runQuery(sql).getFirst()).as(sql).startsWith("E 0A000");
    }
    assertThat(client.runQuery("BEGIN; COMMIT AND NO CHAIN")).endsWith("C COMMIT", "Z I");
  }

  @Test
  void setsTimeZoneToInterval() throws IOException {
    for (String offset : List.of("+05:20", "-00:30")) {
      client.runQuery("SET TIME ZONE INTERVAL '%s' HOUR TO MINUTE".formatted(offset));
      assertThat(String.join(" ", client.runQuery("SHOW timezone"))).contains("<" + offset + ">");
    }
  }

  @Test
  void readsBinaryIntegersOnlyAtTheirDeclaredWidth() throws IOException {
    int bigintOid = 20;
    int oidOid = 26;
    for (int oid : List.of(bigintOid, oidOid)) {
      client.sendMessage('P', "", "SELECT echo $1", (short) 1, oid);
      client.sendMessage('B', "", "", (short) 1, (short) 1, (short) 1, 4, -1, NONE);
      client.sendMessage('E', "", 0);
      assertThat(client.synchronize()).contains(oid == oidOid ? "D 4294967295" : "E 22P03");
    }
    int bigintArrayOid = 1016;
    client.sendMessage('P', "", "SELECT echo $1", (short) 1, bigintArrayOid);
    client.sendMessage(
        'B', "", "", (short) 1, (short) 1, (short) 1, 28, 1, 0, bigintOid, 1, 1, 4, -1, NONE);
    assertThat(client.synchronize()).contains("E 22P03");
  }

  @ParameterizedTest
  @CsvSource({
    "1042, ' a', 'a '",
    "1014, '{a,NULL,\"\"}', '{a,NULL,\"b \"}'",
    "18, a, ab",
    "19, 012345678901234567890123456789012345678901234567890123456789012, 012345678901234567890123456789012345678901234567890123456789012x"
  })
  void refusesStringThatItsDeclaredTypeWouldShorten(int oid, String accepted, String refused)
      throws IOException {
    for (String value : List.of(accepted, refused)) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      client.sendMessage('P', "", "SELECT echo $1", (short) 1, oid);
      client.sendMessage('B', "", "", NONE, (short) 1, bytes.length, bytes, NONE);
      assertThat(client.synchronize())
          .containsExactly("1", value.equals(accepted) ? "2" : "E 0A000", "Z I");
    }
  }

  @Test
  void closesCancelConnectionOnlyAfterRequestIsApplied() throws Exception {
    server.service.cancelRelease = new CompletableFuture<>();
    try (WireClient canceler = new WireClient(server.getPgPort())) {
      canceler.sendPacket(CANCEL_REQUEST, client.getBackendKey());
      waitUntil(() -> server.service.cancelRelease.getNumberOfDependents() > 0);
      // The server has one network thread, so a close would precede this reply.
      assertThat(client.runQuery("SELECT rows(1)")).contains("C SELECT 1");
      assertThat(canceler.isClosedByServer()).isFalse();
      server.service.cancelRelease.complete(null);
      assertThat(canceler.readByte()).isEqualTo(-1);
    }
    assertThat(client.runQuery("SELECT rows(100000)")).contains("C SELECT 100000");
  }

  @Test
  void cancelsParseByRequestOrTimeout() throws Exception {
    client.bindPortal("", "SELECT unplannable");
    waitUntil(() -> server.service.pendingDescription != null);
    sendCancelRequest(client.getBackendKey());
    assertThat(client.synchronize()).containsExactly("E 57014", "Z I");
    assertThat(server.service.pendingDescription).isCompletedExceptionally();
    client.runQuery("SET statement_timeout = 10");
    client.bindPortal("", "SELECT unplannable");
    assertThat(client.synchronize()).containsExactly("E 57014", "Z I");
  }

  @Test
  void keepsCursorWhoseClientFetchesSlowly() throws Exception {
    try (TestServer strict =
            new TestServer(o -> o.common.clientReadTimeout = Duration.ofSeconds(2));
        WireClient slow = WireClient.openSession(strict.getPgPort())) {
      slow.runQuery("BEGIN; DECLARE numbers CURSOR FOR SELECT rows(10000)");
      for (int index = 0; index < 60; index++) {
        assertThat(slow.runQuery("FETCH numbers")).contains("D " + index);
        Thread.sleep(50);
      }
      assertThat(slow.runQuery("FETCH ALL FROM numbers")).contains("C FETCH 9940");
    }
  }

  @Test
  void reportsOpenCursorAsClientBlockedAndFetchAsProgress() throws Exception {
    client.runQuery("BEGIN; DECLARE numbers CURSOR FOR SELECT rows(10); FETCH numbers");
    assertThat(server.isClientBlocked()).isTrue();
    long progressCount = server.countClientProgress();
    client.runQuery("SELECT rows(1)");
    assertThat(server.countClientProgress()).isEqualTo(progressCount);
    client.runQuery("FETCH numbers");
    assertThat(server.countClientProgress()).isGreaterThan(progressCount);
  }

  @Test
  void staysBusyUntilClientHasTakenEndedResult() throws Exception {
    client.runQuery("BEGIN; DECLARE numbers CURSOR FOR SELECT rows(10); FETCH numbers");
    waitUntil(() -> server.service.getRunningCount() == 0);
    assertThat(server.isIdle()).isFalse();
    client.runQuery("FETCH ALL FROM numbers");
    waitUntil(server::isIdle);
  }
}
