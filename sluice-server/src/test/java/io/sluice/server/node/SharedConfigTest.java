package io.sluice.server.node;

import static io.sluice.server.node.TestNode.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SharedConfigTest {
  private static final String STATUS_QUERY =
      "SELECT concat(version, ' ', error_message) FROM system.configuration WHERE part = '%s'";

  @TempDir private Path directory;

  @BeforeEach
  void writeInitialFiles() throws Exception {
    TestNode.writeFile(
        directory,
        "events/a.parquet",
        "SELECT range % 2 AS tenant_id, range AS amount FROM range(10)");
    writeFile("views/total.sql", "SELECT sum(amount) AS total FROM events");
    writeFile("views/orphan.sql", "TABLE dropped_table");
  }

  @Test
  void replansPreparedStatementWithinItsTenant() throws Exception {
    try (TestNode node = startNode();
        Connection observer = node.openConnection("");
        Connection tenant = node.openConnection("options=-csluice.tenant=1&prepareThreshold=1");
        PreparedStatement prepared = tenant.prepareStatement("TABLE total")) {
      assertThat(readValue(prepared)).isEqualTo("25");

      applyChange(
          observer, "views", "views/total.sql", "SELECT sum(amount + 100) AS total FROM events");
      assertThat(readValue(prepared)).isEqualTo("525");
      assertThat(runStatement(observer, "TABLE total")).isEqualTo("1045");

      applyChange(observer, "views", "views/total.sql", null);
      assertThatThrownBy(() -> readValue(prepared)).hasMessageContaining("does not exist");
      assertThat(runStatement(tenant, "SELECT count(*) FROM system.configuration")).isEqualTo("0");
    }
  }

  @Test
  void keepsPreviousViewsAfterInvalidChange() throws Exception {
    writeFile("views/doubled.sql", "SELECT 2 * t.total FROM total t");
    try (TestNode node = startNode();
        Connection observer = node.openConnection("")) {
      String validStatus = runStatement(observer, STATUS_QUERY.formatted("views"));
      Map<String, String> errorsBySql =
          Map.of(
              "SELECT 1,\nFROM events", "total.sql:2",
              "SELECT sum(amont) AS total FROM events", "column \"amont\" does not exist",
              "SELECT 1 AS renamed", "in view \"doubled\"");
      for (var change : errorsBySql.entrySet()) {
        assertThat(applyChange(observer, "views", "views/total.sql", change.getKey()))
            .startsWith(validStatus)
            .contains(change.getValue());
        assertThat(runStatement(observer, "TABLE doubled")).isEqualTo("90");
      }

      assertThat(
              applyChange(
                  observer, "tenant_limits", "tenant-limits.json", "{\"1\": {\"weight\": 2}}"))
          .endsWith(" ");
      assertThat(
              applyChange(
                  observer, "views", "views/total.sql", "SELECT sum(amount) AS total FROM events"))
          .isEqualTo(validStatus);
      assertThat(applyChange(observer, "views", "views/events.sql", "SELECT 1"))
          .contains("both a table and a view");
    }
  }

  @Test
  void definesViewWhoseNameStartsWithUnderscore() throws Exception {
    writeFile("views/_base.sql", "SELECT 7");
    try (TestNode node = startNode();
        Connection observer = node.openConnection("")) {
      assertThat(runStatement(observer, "TABLE _base")).isEqualTo("7");
    }
  }

  @Test
  void refusesLocationWithoutFiles() {
    assertThatThrownBy(() ->
            new TestNode(
                directory,
                options -> options.common.sharedConfigLocation = directory + "/unmounted"))
        .hasMessageContaining("the location has no file");
  }

  @Test
  void refusesNewVolume() throws IOException {
    Files.createDirectories(directory.resolve("volume/lost+found"));
    assertThatThrownBy(() ->
            new TestNode(
                directory, options -> options.common.sharedConfigLocation = directory + "/volume"))
        .hasMessageContaining("the location has no file");
  }

  private TestNode startNode() throws IOException {
    return new TestNode(
        directory, options -> options.common.sharedConfigLocation = directory + "/config");
  }

  /**
   * Writes a file, or deletes it if {@code content} is null, and returns the part's next status.
   */
  private @Nullable String applyChange(
      Connection observer, String part, String path, @Nullable String content) throws Exception {
    String previous = runStatement(observer, STATUS_QUERY.formatted(part));
    if (content == null) {
      Files.delete(directory.resolve("config").resolve(path));
    } else {
      writeFile(path, content);
    }
    while (true) {
      String status = runStatement(observer, STATUS_QUERY.formatted(part));
      // A poll that overlaps the change fails to read the file, and is repeated.
      if (!Objects.equals(status, previous)
          && !String.valueOf(status).contains("cannot read --shared-config")) {
        return status;
      }
      Thread.sleep(20);
    }
  }

  private void writeFile(String path, String content) throws IOException {
    Path file = directory.resolve("config").resolve(path);
    Files.createDirectories(file.getParent());
    Files.move(
        Files.writeString(directory.resolve("staged"), content),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static String readValue(PreparedStatement prepared) throws SQLException {
    try (ResultSet rows = prepared.executeQuery()) {
      rows.next();
      return rows.getString(1);
    }
  }
}
