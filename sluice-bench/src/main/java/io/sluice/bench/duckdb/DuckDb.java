package io.sluice.bench.duckdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;

/** An embedded DuckDB database with bounded memory and spill space. Thread-safe. */
public final class DuckDb implements AutoCloseable {
  private static final int SORTED_ROWS_PER_INSERTION = 16_000_000;

  /** Resource limits. The sizes are in DuckDB's syntax, such as {@code 8GB}. */
  public record Limits(int threadCount, String memoryLimit, String temporarySizeLimit) {}

  private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

  private final DuckDBConnection rootConnection;

  private DuckDb(String location, boolean readOnly, Limits limits) throws SQLException {
    var properties = new Properties();
    properties.setProperty("duckdb.read_only", Boolean.toString(readOnly));
    properties.setProperty("jdbc_stream_results", "true");
    rootConnection =
        DriverManager.getConnection("jdbc:duckdb:" + location, properties)
            .unwrap(DuckDBConnection.class);
    // DuckDB creates this directory when it first spills, and deletes it on close.
    Path spillDirectory =
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "sluice-duckdb-%d-%d"
                .formatted(ProcessHandle.current().pid(), INSTANCE_COUNT.incrementAndGet()));
    executeScript(
        "SET threads = %d; SET memory_limit = %s; SET max_temp_directory_size = %s; SET GLOBAL parquet_metadata_cache = true"
            .formatted(
                limits.threadCount(),
                quoteLiteral(limits.memoryLimit()),
                quoteLiteral(limits.temporarySizeLimit())));
    executeScript("SET temp_directory = " + quoteLiteral(spillDirectory.toString()));
  }

  public static DuckDb openInMemory(Limits limits) throws SQLException {
    return new DuckDb("", false, limits);
  }

  public static DuckDb openWritable(Path file, Limits limits) throws SQLException {
    return new DuckDb(file.toString(), false, limits);
  }

  /** Opens a database with one view per subdirectory of {@code dataDirectory}. */
  public static DuckDb openParquetViews(Path dataDirectory, Limits limits)
      throws IOException, SQLException {
    List<Path> tables = listTableDirectories(dataDirectory);
    DuckDb database = openInMemory(limits);
    for (Path table : tables) {
      database.executeScript("CREATE VIEW " + formatTableDefinition(table));
    }
    return database;
  }

  /**
   * Copies the tables into memory, where numbers have no dictionaries. DuckDB 2.0 can crash in a
   * grouped sum over a Parquet dictionary (journal/bugs/duckdb-dictionary-sum-crashes.md).
   */
  public static DuckDb openMemoryTables(Path dataDirectory, Limits limits)
      throws IOException, SQLException {
    List<Path> tables = listTableDirectories(dataDirectory);
    DuckDb database = openInMemory(limits);
    for (Path table : tables) {
      database.executeScript("CREATE TABLE " + formatTableDefinition(table));
    }
    return database;
  }

  /**
   * Opens DuckDB's own copy of the tables, read-only, and creates {@code file} if it is missing. A
   * table with {@code tenant_id} and a timestamp column is sorted by both; others keep their order.
   */
  public static DuckDb openSortedTables(Path dataDirectory, Path file, Limits limits)
      throws IOException, SQLException {
    if (!Files.exists(file)) {
      Path partialFile = Path.of(file + "." + ProcessHandle.current().pid());
      var loadLimits =
          new Limits(
              Runtime.getRuntime().availableProcessors(),
              limits.memoryLimit(),
              limits.temporarySizeLimit());
      try (var database = new DuckDb(partialFile.toString(), false, loadLimits)) {
        for (Path table : listTableDirectories(dataDirectory)) {
          database.copyTable(table);
        }
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return new DuckDb(file.toString(), true, limits);
  }

  /** Sorts one range of tenants at a time, which bounds the temporary space. */
  private void copyTable(Path table) throws SQLException {
    String sortOrder = chooseSortOrder(table);
    executeScript(
        "CREATE TABLE " + formatTableDefinition(table) + (sortOrder.isEmpty() ? "" : " LIMIT 0"));
    if (sortOrder.isEmpty()) {
      return;
    }
    String insertion =
        "INSERT INTO %s %s WHERE ".formatted(quoteTableName(table), formatScan(table));
    String rangeQuery =
        """
        SELECT min(tenant_id), max(tenant_id)
        FROM (SELECT tenant_id, sum(count(*)) OVER (ORDER BY tenant_id) AS end_row
              FROM (%s) WHERE tenant_id IS NOT NULL GROUP BY tenant_id)
        GROUP BY floor(end_row / %d) ORDER BY 1
        """
            .formatted(formatScan(table), SORTED_ROWS_PER_INSERTION);
    try (Connection reader = openConnection();
        Connection writer = openConnection();
        PreparedStatement query = reader.prepareStatement(rangeQuery);
        PreparedStatement statement =
            writer.prepareStatement(insertion + "tenant_id BETWEEN ? AND ?" + sortOrder);
        ResultSet ranges = query.executeQuery()) {
      while (ranges.next()) {
        statement.setObject(1, ranges.getObject(1));
        statement.setObject(2, ranges.getObject(2));
        statement.execute();
      }
    }
    executeScript(insertion + "tenant_id IS NULL" + sortOrder);
  }

  private String chooseSortOrder(Path table) throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement statement = connection.prepareStatement(formatScan(table))) {
      ResultSetMetaData metadata = statement.getMetaData();
      boolean hasTenantColumn = false;
      String timeKey = "";
      for (int column = metadata.getColumnCount(); column >= 1; column--) {
        hasTenantColumn |= metadata.getColumnLabel(column).equals("tenant_id");
        if (metadata.getColumnType(column) == Types.TIMESTAMP) {
          timeKey = ", " + column;
        }
      }
      return hasTenantColumn && !timeKey.isEmpty() ? " ORDER BY tenant_id" + timeKey : "";
    }
  }

  public static List<Path> listTableDirectories(Path dataDirectory) throws IOException {
    try (Stream<Path> entries = Files.list(dataDirectory)) {
      return entries
          .filter(
              path -> Files.isDirectory(path) && !path.getFileName().toString().matches("[_.].*"))
          .toList();
    }
  }

  private static String formatTableDefinition(Path table) {
    return quoteTableName(table) + " AS " + formatScan(table);
  }

  private static String quoteTableName(Path table) {
    return '"' + table.getFileName().toString().replace("\"", "\"\"") + '"';
  }

  private static String formatScan(Path table) {
    return "SELECT * FROM read_parquet(%s)"
        .formatted(quoteLiteral(table.toAbsolutePath() + "/**/*.parquet"));
  }

  /** Returns the relation of the stored columns of Parquet {@code files}. */
  public static String formatFiles(List<Path> files) {
    return "read_parquet(%s, hive_partitioning = false)"
        .formatted(files.stream().map(file -> quoteLiteral(file.toString())).toList());
  }

  /** Returns the rows of {@code query}, which has no NULLs, as text. */
  public List<List<String>> queryRows(String query) throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement statement = connection.prepareStatement(query);
        ResultSet result = statement.executeQuery()) {
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          rows.getLast().add(result.getString(column));
        }
      }
      return rows;
    }
  }

  public static String quoteLiteral(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  public String getCatalogName() throws SQLException {
    return rootConnection.getCatalog();
  }

  /** Runs statements in order on one connection, with DuckDB's own semantics. */
  public void executeScript(String script) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }

  /** Opens a connection with DuckDB's own semantics. */
  public DuckDBConnection openConnection() throws SQLException {
    return rootConnection.duplicate();
  }

  /** Opens a connection with PostgreSQL's integer division and NULL order, in time zone UTC. */
  public Connection openPostgresCompatibleConnection() throws SQLException {
    Connection connection = openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET integer_division = true; SET TimeZone = 'UTC'; SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
    }
    return connection;
  }

  @Override
  public void close() throws SQLException {
    rootConnection.close();
  }
}
