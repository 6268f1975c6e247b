package io.sluice.bench.client;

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

  ClientSettings replaceFetchSize(int newFetchSize) {
    return new ClientSettings(
        user, sessionSettings, timeout, newFetchSize, endMarkerRequired, credentials);
  }

  ClientSettings replaceUser(String newUser) {
    return new ClientSettings(
        newUser, sessionSettings, timeout, fetchSize, endMarkerRequired, credentials);
  }
}
