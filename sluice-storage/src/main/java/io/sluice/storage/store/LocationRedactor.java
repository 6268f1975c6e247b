package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import java.util.regex.Pattern;

/** Removes file locations from errors. A location can name another tenant. */
public final class LocationRedactor {
  /** Every storage error quotes a location after one of these words. A cause may repeat it. */
  private static final Pattern LOCATION =
      Pattern.compile(
          "(?s)\\b(file|read|table|lists|in|location) \"(/|file:|[a-z0-9]+://).*\"([^:\"]*)(:.*)?");

  /** A catalog's own reason can name any location, role or host. */
  private static final Pattern CATALOG_REASON =
      Pattern.compile("(?s)(the Iceberg catalog refuses table \".*?\"): .*");

  private LocationRedactor() {}

  public static QueryException redactFailure(QueryException failure) {
    String message = CATALOG_REASON.matcher(failure.getMessage()).replaceFirst("$1");
    message = LOCATION.matcher(message).replaceFirst("$1 (location hidden)$3");
    return message.equals(failure.getMessage())
        ? failure
        : new QueryException(failure.getSqlState(), message);
  }
}
