package io.sluice.server.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeSettings;
import io.sluice.server.cli.SluiceMain;
import io.sluice.server.config.ByteSize;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.node.SluiceNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import picocli.CommandLine;

/** A node in this process that serves the tables of {@code logic/tables.sql}. */
final class LogicTestNode implements AutoCloseable {
  static final Path FILE_DIRECTORY = Path.of("src/test/resources/logic");

  private static final int FILES_PER_TABLE = 2;

  private final SluiceNode node;

  LogicTestNode(Path temporaryDirectory) throws IOException, SQLException {
    this(temporaryDirectory, NodeSettings.DEFAULT_ROWS_PER_PARTITION);
  }

  LogicTestNode(Path temporaryDirectory, long rowsPerPartition) throws IOException, SQLException {
    this(temporaryDirectory, rowsPerPartition, "");
  }

  /** Also serves the tables that the DuckDB script {@code addedTablesSql} creates. */
  LogicTestNode(
      Path temporaryDirectory, long rowsPerPartition, String addedTablesSql, String... flags)
      throws IOException, SQLException {
    this(temporaryDirectory, rowsPerPartition, addedTablesSql, UnaryOperator.identity(), flags);
  }

  /**
   * {@code renamer} gives the stored name of each table and column. A segment store in {@code
   * flags} is built first.
   */
  LogicTestNode(
      Path temporaryDirectory,
      long rowsPerPartition,
      String addedTablesSql,
      UnaryOperator<String> renamer,
      String... flags)
      throws IOException, SQLException {
    Path dataDirectory = temporaryDirectory.resolve("data");
    writeTables(dataDirectory, addedTablesSql, renamer);
    for (String flag : flags) {
      if (flag.startsWith("--segment-store=")) {
        assertThat(
                SluiceMain.createCommandLine(Map.of())
                    .execute(
                        "index", "--data=" + dataDirectory, flag, "--threads=1", "--memory=512MB"))
            .isZero();
      }
    }
    NodeOptions options = new NodeOptions();
    new CommandLine(options)
        .registerConverter(ByteSize.class, ByteSize::parseSize)
        .parseArgs(flags);
    options.common.dataLocation = dataDirectory.toString();
    options.stateDirectory = temporaryDirectory.resolve("state");
    options.common.rowsPerPartition = rowsPerPartition;
    options.common.sharedTables = List.of(renamer.apply("cities"));
    options.common.tenantColumn = renamer.apply(options.common.tenantColumn);
    options.pgPort = 0;
    options.httpPort = 0;
    options.internalPort = 0;
    options.threadCount = 2;
    options.memoryCap = ByteSize.parseSize("2GB");
    node = SluiceNode.startNode(options);
  }

  /** Connects with the pgjdbc {@code preferQueryMode} {@code queryMode}. */
  Connection openConnection(String queryMode) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/sluice?user=sluice&preferQueryMode=%s"
            .formatted(node.getPorts().getPgPort(), queryMode));
  }

  int getHttpPort() {
    return node.getPorts().getHttpPort();
  }

  @Override
  public void close() {
    node.close();
  }

  private static void writeTables(
      Path dataDirectory, String addedTablesSql, UnaryOperator<String> renamer)
      throws IOException, SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(Files.readString(FILE_DIRECTORY.resolve("tables.sql")) + addedTablesSql);
      for (String tableName : readNames(statement, "SHOW TABLES")) {
        Path directory = Files.createDirectories(dataDirectory.resolve(renamer.apply(tableName)));
        String items =
            readNames(statement, "DESCRIBE \"%s\"".formatted(tableName)).stream()
                .map(name -> "\"%s\" AS \"%s\"".formatted(name, renamer.apply(name)))
                .collect(Collectors.joining(", "));
        for (int index = 0; index < FILES_PER_TABLE; index++) {
          statement.execute(
              "COPY (SELECT %s FROM \"%s\" WHERE rowid %% %d = %d) TO '%s'"
                  .formatted(
                      items,
                      tableName,
                      FILES_PER_TABLE,
                      index,
                      directory.resolve("part_" + index + ".parquet")));
        }
      }
    }
  }

  private static List<String> readNames(Statement statement, String sql) throws SQLException {
    List<String> names = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        names.add(rows.getString(1));
      }
    }
    return names;
  }
}
