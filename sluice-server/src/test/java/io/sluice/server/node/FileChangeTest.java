package io.sluice.server.node;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileChangeTest {
  @TempDir Path directory;

  @Test
  void retriesQueryOnReplacedFileWithoutWaitingForRefreshInterval() throws Exception {
    TestNode.writeFile(directory, "ledger/a.parquet", "SELECT 1 AS debit, 1 AS credit");
    try (TestNode node =
            new TestNode(
                directory, options -> options.common.refreshInterval = Duration.ofHours(1));
        Connection connection = node.openConnection("")) {
      assertThat(runStatement(connection, "SELECT debit FROM ledger")).isEqualTo("1");
      TestNode.writeFile(directory, "ledger/a.parquet", "SELECT 2 AS debit, 2 AS credit");
      assertThat(runStatement(connection, "SELECT debit || '/' || credit FROM ledger"))
          .isEqualTo("2/2");
    }
  }

  @Test
  void showsLocationOfCorruptFileOnlyToUnrestrictedSessions() throws Exception {
    TestNode.writeFile(directory, "events/tenant_id=1/a.parquet", "SELECT 7 AS id");
    Files.writeString(
        directory.resolve("data/events/other-tenant.parquet"), "PAR1 damaged footer PAR1");
    try (TestNode node = new TestNode(directory, _ -> {});
        Connection connection = node.openConnection("")) {
      assertThatThrownBy(() -> runStatement(connection, "SELECT id FROM events"))
          .hasMessageContaining("other-tenant");
      runStatement(connection, "SET sluice.tenant = '1'");
      assertThatThrownBy(() -> runStatement(connection, "SELECT id FROM events"))
          .hasMessageContaining("is corrupt")
          .hasMessageNotContaining("other-tenant");
    }
  }
}
