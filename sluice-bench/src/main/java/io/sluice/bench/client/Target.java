package io.sluice.bench.client;

import io.sluice.bench.duckdb.DuckDb;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The engine under test: one or more URLs, assigned to clients round robin. */
public final class Target implements AutoCloseable {
  /** The URL that selects the embedded database. */
  public static final String EMBEDDED_DUCKDB_URL = "duckdb";

  private static final int STREAMING_FETCH_SIZE = 10_000;

  private final List<String> urls;
  private final @Nullable DuckDb embedded;
  private final ClientSettings settings;
  private @Nullable ConnectionPool pool;

  /** Takes ownership of {@code embedded}, which serves {@link #EMBEDDED_DUCKDB_URL}. */
  public Target(List<String> urls, @Nullable DuckDb embedded, ClientSettings settings) {
    this.urls = List.copyOf(urls);
    this.embedded = embedded;
    this.settings = settings;
  }

  /** Returns a target whose clients of the configured user share a pool of connections. */
  public static Target openPool(String postgresUrl, int connectionCount, ClientSettings settings) {
    var target = new Target(List.of(postgresUrl), null, settings);
    target.pool =
        new ConnectionPool(() -> openConnection(postgresUrl, settings), connectionCount, settings);
    return target;
  }

  /** Creates a client for {@code user}, or for the configured user if it is null. */
  public QueryClient createClient(int clientIndex, @Nullable String user) {
    return createClient(clientIndex, user, settings);
  }

  /**
   * Creates a client that fetches results in parts. A result of millions of rows would otherwise
   * cause collector pauses in this process, which other clients would record as latency.
   */
  public QueryClient createStreamingClient(int clientIndex, @Nullable String user) {
    return createClient(
        clientIndex,
        user,
        settings.fetchSize() > 0 ? settings : settings.replaceFetchSize(STREAMING_FETCH_SIZE));
  }

  private QueryClient createClient(
      int clientIndex, @Nullable String user, ClientSettings baseSettings) {
    String url = urls.get(clientIndex % urls.size());
    ClientSettings clientSettings = user == null ? baseSettings : baseSettings.replaceUser(user);
    if (embedded != null && url.equals(EMBEDDED_DUCKDB_URL)) {
      return new JdbcQueryClient(embedded::openPostgresCompatibleConnection, false, clientSettings);
    }
    if (url.matches("https?://.*")) {
      return new HttpQueryClient(URI.create(url), clientSettings);
    }
    if (pool != null && user == null) {
      return new JdbcQueryClient(pool::borrowConnection, true, true, clientSettings);
    }
    return new JdbcQueryClient(
        () -> openConnection(url, clientSettings), isPostgres(url), clientSettings);
  }

  private static boolean isPostgres(String url) {
    return url.startsWith("jdbc:postgresql:");
  }

  private static Connection openConnection(String url, ClientSettings settings)
      throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", settings.user());
    if (isPostgres(url)) {
      properties.setProperty("socketTimeout", Long.toString(settings.timeout().toSeconds()));
      properties.setProperty("tcpKeepAlive", "true");
      // The checksum covers the text format.
      properties.setProperty("binaryTransfer", "false");
    }
    try {
      settings.credentials().addDriverProperties(properties, settings.user());
    } catch (IOException e) {
      throw new SQLException("cannot read the password of user=" + settings.user() + ": " + e, e);
    }
    return DriverManager.getConnection(url, properties);
  }

  @Override
  public void close() throws SQLException {
    if (pool != null) {
      pool.close();
    }
    if (embedded != null) {
      embedded.close();
    }
  }
}
