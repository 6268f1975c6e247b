package io.sluice.bench.client;

import io.sluice.cluster.api.SessionState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/**
 * Configuration of a client.
 *
 * @param fetchSize JDBC fetch size, or 0 to fetch whole results
 * @param endMarkerRequired whether a result over the PostgreSQL protocol must have an end marker
 */
public record ClientSettings(
    String user,
    Map<String, String> sessionSettings,
    Duration timeout,
    int fetchSize,
    boolean endMarkerRequired,
    Credentials credentials) {
  /** The user that needs no credentials on a local cluster. */
  public static final String DEFAULT_USER = "sluice";

  /** Returns whether the server is a release that cannot reuse partial results. */
  static boolean lacksReuseSetting(SQLException exception) {
    return "42704".equals(exception.getSQLState())
        && String.valueOf(exception.getMessage()).contains(SessionState.REUSE_SETTING);
  }

  ClientSettings replaceFetchSize(int newFetchSize) {
    return new ClientSettings(
        user, sessionSettings, timeout, newFetchSize, endMarkerRequired, credentials);
  }

  ClientSettings replaceUser(String newUser) {
    return new ClientSettings(
        newUser, sessionSettings, timeout, fetchSize, endMarkerRequired, credentials);
  }
}
