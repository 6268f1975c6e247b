package io.sluice.bench.client;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.ds.PGSimpleDataSource;

/** A HikariCP pool with the lifetime that docs/maintenance.md recommends to applications. */
final class ConnectionPool implements AutoCloseable {
  private static final Duration MAX_LIFETIME = Duration.ofSeconds(30);

  private final HikariDataSource connections = new HikariDataSource();

  @SuppressWarnings("serial") // The data source is never serialized.
  ConnectionPool(
      JdbcQueryClient.Connector connector, int connectionCount, ClientSettings settings) {
    connections.setMaximumPoolSize(connectionCount);
    connections.setMaxLifetime(MAX_LIFETIME.toMillis());
    connections.setDataSource(
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            Connection connection = connector.openConnection();
            try {
              JdbcQueryClient.applySettings(connection, true, settings);
              return connection;
            } catch (SQLException failure) {
              connection.close();
              throw failure;
            }
          }
        });
  }

  Connection borrowConnection() throws SQLException {
    return connections.getConnection();
  }

  @Override
  public void close() {
    connections.close();
  }
}
