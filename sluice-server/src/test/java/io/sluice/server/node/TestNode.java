package io.sluice.server.node;

import io.sluice.server.config.ByteSize;
import io.sluice.server.config.NodeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;

/** A node with both roles in this process, on Parquet files that a test writes. */
public final class TestNode implements AutoCloseable {
  private final SluiceNode node;

  /** Serves the files that {@link #writeFile} has put under {@code directory}. */
  public TestNode(Path directory, Consumer<NodeOptions> customizer) throws IOException {
    NodeOptions options = new NodeOptions();
    options.common.dataLocation = directory.resolve("data").toString();
    options.stateDirectory = directory.resolve("state");
    options.pgPort = 0;
    options.httpPort = 0;
    options.internalPort = 0;
    options.threadCount = 2;
    options.memoryCap = ByteSize.parseSize("512MB");
    options.common.refreshInterval = Duration.ofMillis(100);
    customizer.accept(options);
    node = SluiceNode.startNode(options);
  }

  /**
   * Writes the result of DuckDB's {@code query} atomically to {@code path} in the data directory.
   */
  public static void writeFile(Path directory, String path, String query)
      throws IOException, SQLException {
    Path temporaryFile = directory.resolve("written.parquet");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      duckDb.createStatement().execute("COPY (%s) TO '%s'".formatted(query, temporaryFile));
    }
    Path file = directory.resolve("data").resolve(path);
    Files.createDirectories(file.getParent());
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Runs {@code sql}, and returns the first value of its last result, or null if it has none. */
  public static String runStatement(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      String value = null;
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (hasRows && statement.getResultSet().next()) {
          value = statement.getResultSet().getString(1);
        }
      }
      return value;
    }
  }

  /** Connects with pgjdbc; {@code urlParameters} is empty or has the form {@code a=1&b=2}. */
  public Connection openConnection(String urlParameters) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/sluice?user=sluice&%s"
            .formatted(getPorts().getPgPort(), urlParameters));
  }

  public ClientPorts getPorts() {
    return node.getPorts();
  }

  @Override
  public void close() {
    node.close();
  }
}
