package io.sluice.server.postgres;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.server.node.TestNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a session observes when a table's files change. */
@Timeout(120)
class ChangingTableTest {
  private static final String ROW_COUNT = "SELECT count(*) FROM events";

  @TempDir private Path directory;
  @AutoClose private TestNode node;
  @AutoClose private Connection connection;

  @BeforeEach
  void startNode() throws Exception {
    TestNode.writeFile(directory, "events/1.parquet", "SELECT 1 AS id");
    node = new TestNode(directory, _ -> {});
    connection = node.openConnection("prepareThreshold=1");
  }

  @Test
  void preparesAgainAfterNewColumn() throws Exception {
    try (var statement = connection.prepareStatement("SELECT * FROM events")) {
      assertThat(statement.executeQuery().getMetaData().getColumnCount()).isEqualTo(1);
      appendRow(2, "SELECT 2 AS id, 'a' AS label");
      assertThat(statement.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
    }
  }

  @Test
  void pinsSnapshotUnderRepeatableRead() throws Exception {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    runStatement(connection, "RESET ALL");
    String startTime = runStatement(connection, "SELECT now()");
    appendRow(2, "SELECT 2 AS id, 'a' AS label");

    assertThat(runStatement(connection, ROW_COUNT)).isEqualTo("1");
    assertThat(runStatement(connection, "SELECT * FROM events")).isEqualTo("1");
    assertThat(runStatement(connection, "SELECT now() WHERE statement_timestamp() > now()"))
        .isEqualTo(startTime);
    connection.commit();
    assertThat(runStatement(connection, ROW_COUNT)).isEqualTo("2");
  }

  @Test
  void keepsPinnedSnapshotForCursorThatOutlastsItsTransaction() throws Exception {
    runStatement(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
    runStatement(connection, "DECLARE held CURSOR WITH HOLD FOR " + ROW_COUNT);
    runStatement(connection, "COMMIT");
    appendRow(2, "SELECT 2 AS id");
    assertThat(runStatement(connection, "FETCH held")).isEqualTo("1");
  }

  @Test
  void failsPinnedSnapshotWhoseFileWasDeleted() throws Exception {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    runStatement(connection, "SELECT 1");
    TestNode.writeFile(directory, "events/1.parquet", "SELECT 1000 AS id");
    assertThatThrownBy(() -> runStatement(connection, "SELECT id FROM events"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    connection.rollback();
    assertThat(runStatement(connection, "SELECT id FROM events")).isEqualTo("1000");
  }

  @Test
  void readsNewFilesUnderReadCommitted() throws Exception {
    connection.setAutoCommit(false);
    assertThat(runStatement(connection, ROW_COUNT)).isEqualTo("1");
    appendRow(2, "SELECT 2 AS id");
    assertThat(runStatement(connection, ROW_COUNT)).isEqualTo("2");
    assertThatThrownBy(
            () -> runStatement(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"))
        .hasMessageContaining("before any query");
  }

  /** Adds a file with one row, and waits until the table has {@code rowCount} rows. */
  private void appendRow(int rowCount, String query) throws Exception {
    TestNode.writeFile(directory, "events/" + rowCount + ".parquet", query);
    try (Connection observer = node.openConnection("")) {
      while (Integer.parseInt(runStatement(observer, ROW_COUNT)) != rowCount) {
        Thread.sleep(20);
      }
    }
  }
}
