package io.sluice.bench.oracle;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.result.JdbcRows;
import io.sluice.bench.result.ResultBuilder;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Computes expected results with DuckDB, set to PostgreSQL's semantics. Thread-safe. */
public final class Oracle {
  private final DuckDb database;
  private final String setupSql;

  public Oracle(DuckDb database) {
    this(database, "");
  }

  private Oracle(DuckDb database, String setupSql) {
    this.database = database;
    this.setupSql = setupSql;
  }

  /** Returns an oracle that first runs the statements {@code sql} on each query's connection. */
  public Oracle addSetup(String sql) {
    return new Oracle(database, setupSql + sql);
  }

  /**
   * Runs {@code sql} with ties under ORDER BY broken by the output columns, as Sluice breaks them.
   * Of a result larger than {@code maxRetainedBytes}, only the hashes are kept.
   */
  public ExpectedResult computeExpected(String sql, int maxRetainedBytes) throws SQLException {
    try (Connection connection = database.openPostgresCompatibleConnection()) {
      if (!setupSql.isEmpty()) {
        try (Statement statement = connection.createStatement()) {
          statement.execute(setupSql);
        }
      }
      List<String> columnNames = new ArrayList<>();
      List<ValueComparison> comparisons = new ArrayList<>();
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        ResultSetMetaData metadata = statement.getMetaData();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
          columnNames.add(metadata.getColumnLabel(column));
          comparisons.add(ValueComparison.chooseForType(metadata.getColumnTypeName(column)));
        }
      }
      Ordering ordering = Ordering.analyzeStatement(sql, columnNames);
      var builder = new ResultBuilder(maxRetainedBytes);
      long startNanos = System.nanoTime();
      try (Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(ordering.tieBrokenSql())) {
        JdbcRows.convertValues(rows, builder);
      }
      long elapsedNanos = System.nanoTime() - startNanos;
      return new ExpectedResult(
          builder.buildResult(columnNames.size(), null, false),
          comparisons,
          ordering,
          elapsedNanos);
    }
  }
}
