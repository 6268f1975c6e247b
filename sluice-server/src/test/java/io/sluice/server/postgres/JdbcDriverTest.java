package io.sluice.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.node.TestServer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** pgjdbc switches to binary formats after five executions, so each value is sent more often. */
class JdbcDriverTest {
  private static final int EXECUTION_COUNT = 8;

  @AutoClose private final TestServer server = new TestServer(_ -> {});
  @AutoClose private Connection connection;

  @BeforeEach
  void openConnection() throws SQLException {
    connection = DriverManager.getConnection(server.getJdbcUrl(), "sluice", "");
  }

  @Test
  void echoesEveryTypeInTextAndBinary() throws SQLException {
    for (Object value :
        List.of(
            true,
            (short) -7,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            0.1f,
            -1e-300,
            Double.NaN,
            "quote \" é 😀",
            new byte[] {0, -1, 92},
            UUID.fromString("f81d4fae-7dec-11d0-a765-00a0c91e6bf6"),
            LocalDate.of(1969, 12, 31),
            LocalTime.of(23, 59, 59, 999_999_000),
            LocalDateTime.of(1999, 12, 31, 23, 59, 59, 1000),
            OffsetDateTime.parse("2026-03-29T01:30:00.5Z"))) {
      assertEchoes(value);
    }
  }

  @Test
  void echoesDecimalsWithTheirScale() throws SQLException {
    Random random = new Random(1);
    assertEchoes(new BigDecimal("0.000"));
    assertEchoes(new BigDecimal("10000"));
    for (int index = 0; index < 200; index++) {
      BigInteger digits = new BigInteger(random.nextInt(120), random);
      assertEchoes(new BigDecimal(index % 2 == 0 ? digits : digits.negate(), random.nextInt(30)));
    }
  }

  private void assertEchoes(Object value) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT echo ?")) {
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        statement.setObject(1, value);
        try (ResultSet rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          Object actual =
              value instanceof byte[] ? rows.getBytes(1) : rows.getObject(1, value.getClass());
          assertThat(actual).as("execution=%d", execution).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void echoesArraysNullsAndInferredTimestampsWithOneChecksum() throws SQLException {
    Timestamp timestamp = Timestamp.valueOf("2026-01-02 03:04:05.678");
    Long[] numbers = {1L, null, -3L};
    String firstChecksum = null;
    try (PreparedStatement statement = connection.prepareStatement("SELECT echo ?, ?, ?")) {
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        statement.setArray(1, connection.createArrayOf("int8", numbers));
        statement.setNull(2, Types.INTEGER);
        statement.setTimestamp(3, timestamp);
        try (ResultSet rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getArray(1).getArray()).isEqualTo(numbers);
          assertThat(rows.getObject(2)).isNull();
          assertThat(rows.getTimestamp(3)).isEqualTo(timestamp);
        }
        String checksum = statement.getWarnings().getMessage().replaceAll(".*checksum=", "");
        firstChecksum = execution == 0 ? checksum : firstChecksum;
        assertThat(checksum).hasSize(16).isEqualTo(firstChecksum);
      }
    }
  }

  @Test
  void streamsWithFetchSize() throws SQLException {
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(777);
      ResultSet rows = statement.executeQuery("SELECT rows(20000)");
      int rowCount = 0;
      while (rows.next()) {
        assertThat(rows.getLong(1)).isEqualTo(rowCount++);
      }
      assertThat(rowCount).isEqualTo(20_000);
      assertThat(rows.getWarnings().getMessage()).contains("row_count=20000");
    }
    connection.commit();
    assertThat(connection.isValid(60)).isTrue();
  }

  @Test
  void passesSettingsToQueries() throws SQLException {
    assertThatThrownBy(
            () -> connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE))
        .hasMessageContaining("isolation level serializable is not supported");
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
    assertThat(connection.getTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_READ_UNCOMMITTED);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = '2s'; SET sluice.partition_count TO 64");
      statement.execute("SET TIME ZONE -7; SELECT rows(1)");
      assertThatThrownBy(() -> statement.execute("SET sluice.partitions = 1"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("42704"));
    }
    var session = server.service.getLastRequest().session();
    assertThat(session.statementTimeoutMillis()).isEqualTo(2000);
    assertThat(session.partitionCount()).isEqualTo(64);
    assertThat(session.timeZone().getId()).isEqualTo("-07:00");
  }
}
