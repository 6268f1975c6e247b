package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes file locations from errors. A location can name another tenant. */
public final class LocationRedactor {
  /** Every storage error quotes a location after one of these words. A cause may repeat it. */
  private static final Pattern LOCATION =
      Pattern.compile(
          "(?s)\\b(file|read|table|lists|in|location) \"(/|file:|[a-z0-9]+://).*\"([^:\"]*)(:.*)?");

  private LocationRedactor() {}

  public static QueryException redactFailure(QueryException failure) {
    Matcher matcher = LOCATION.matcher(failure.getMessage());
    return matcher.find()
        ? new QueryException(failure.getSqlState(), matcher.replaceFirst("$1 (location hidden)$3"))
        : failure;
  }
}
