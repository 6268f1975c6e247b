package io.sluice.storage;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.TextParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Writes Parquet files with DuckDB and reads expected rows from it. */
public final class DuckDbFiles implements AutoCloseable {
  private final Path dataDirectory;
  private final Connection connection;

  public DuckDbFiles(Path dataDirectory) throws SQLException {
    this.dataDirectory = dataDirectory;
    this.connection = DriverManager.getConnection("jdbc:duckdb:");
    executeStatement("SET threads = 1; SET TimeZone = 'UTC'");
  }

  public void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Writes the rows of {@code query} to {@code relativePath} and returns the full path. */
  public Path writeFile(String relativePath, String query, String... options)
      throws SQLException, IOException {
    Path path = dataDirectory.resolve(relativePath);
    Files.createDirectories(path.getParent());
    String optionList =
        Arrays.stream(options).map(option -> ", " + option).collect(Collectors.joining());
    executeStatement("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, path, optionList));
    return path;
  }

  /** Returns {@code columns} of {@code relation}, converted through their text form. */
  public List<List<Value>> readRows(String relation, List<Column> columns) throws SQLException {
    String selectList =
        columns.stream()
            .map(column -> "\"%s\"::VARCHAR".formatted(column.name()))
            .collect(Collectors.joining(", "));
    List<List<Value>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT " + selectList + " FROM " + relation)) {
      while (result.next()) {
        List<Value> row = new ArrayList<>();
        for (Column column : columns) {
          String text = result.getString(row.size() + 1);
          row.add(
              text == null
                  ? Values.NULL
                  : TextParser.parseValue(column.type(), text, ZoneOffset.UTC));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
