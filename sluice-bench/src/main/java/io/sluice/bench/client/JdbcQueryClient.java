package io.sluice.bench.client;

import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.result.EndMarker;
import io.sluice.bench.result.JdbcRows;
import io.sluice.bench.result.QueryResult;
import io.sluice.bench.result.ResultBuilder;
import io.sluice.cluster.api.SessionState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends queries through a JDBC driver. */
final class JdbcQueryClient implements QueryClient {
  /** Opens a connection to the target. */
  interface Connector {
    Connection openConnection() throws SQLException;
  }

  private final Connector connector;
  private final boolean isPostgres;
  private final boolean isPooled;
  private final ClientSettings settings;
  private @Nullable Connection connection;
  private volatile @Nullable Statement lastStatement;

  JdbcQueryClient(Connector connector, boolean isPostgres, ClientSettings settings) {
    this(connector, isPostgres, false, settings);
  }

  /** With {@code isPooled}, each query borrows a connection that already has its settings. */
  JdbcQueryClient(
      Connector connector, boolean isPostgres, boolean isPooled, ClientSettings settings) {
    this.connector = connector;
    this.isPooled = isPooled;
    this.isPostgres = isPostgres;
    this.settings = settings;
  }

  @Override
  public QueryResult executeQuery(String sql, ResultBuilder builder) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      lastStatement = statement;
      statement.setEscapeProcessing(false);
      statement.setFetchSize(settings.fetchSize());
      try (ResultSet rows = statement.executeQuery(sql)) {

        int columnCount = rows.getMetaData().getColumnCount();
        if (!isPostgres) {
          JdbcRows.convertValues(rows, builder);
          return builder.buildResult(columnCount, null, false);
        }
        JdbcRows.copyWireText(rows, builder);
        // The driver attaches the notices of later fetches to the result set.
        EndMarker marker = EndMarker.findInNotices(statement.getWarnings());
        return builder.buildResult(
            columnCount,
            marker != null ? marker : EndMarker.findInNotices(rows.getWarnings()),
            settings.endMarkerRequired());
      }
    } catch (SQLException exception) {
      // The session may be in an aborted transaction or lack its settings.
      close();
      throw exception;
    } finally {
      if (isPooled) {
        close();
      }
    }
  }

  @Override
  public void cancelQuery() {
    Statement statement = lastStatement;
    try {
      if (statement != null) {
        statement.cancel();
      }
    } catch (SQLException _) {
      // The statement has ended, or the driver cannot cancel it and it runs to its end.
    }
  }

  @Override
  public void openSession() throws SQLException {
    try {
      getConnection();
    } catch (SQLException exception) {
      close();
      throw exception;
    }
  }

  private Connection getConnection() throws SQLException {
    if (connection == null) {
      connection = connector.openConnection();
      if (!isPooled) {
        applySettings(connection, isPostgres, settings);
      }
      if (isPostgres && settings.fetchSize() > 0) {
        // The driver ignores the fetch size in autocommit mode.
        connection.setAutoCommit(false);
      }
    }
    return connection;
  }

  static void applySettings(Connection connection, boolean isPostgres, ClientSettings settings)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (isPostgres && settings.endMarkerRequired()) {
        disableReuse(statement);
      }
      for (Map.Entry<String, String> setting : settings.sessionSettings().entrySet()) {
        statement.execute(
            "SET " + setting.getKey() + " = " + DuckDb.quoteLiteral(setting.getValue()));
      }
    }
  }

  /** Benchmarks measure the scans unless their settings turn reuse on again. */
  private static void disableReuse(Statement statement) throws SQLException {
    try {
      statement.execute("SET " + SessionState.REUSE_SETTING + " = off");
    } catch (SQLException exception) {
      if (!ClientSettings.lacksReuseSetting(exception)) {
        throw exception;
      }
    }
  }

  @Override
  public void close() throws SQLException {
    Connection openConnection = connection;
    connection = null;
    if (openConnection != null) {
      openConnection.close();
    }
  }
}
