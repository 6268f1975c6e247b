package io.sluice.runtime.error;

import org.jspecify.annotations.Nullable;

/**
 * Tells a coordinator that a row needs a subquery which the plan has skipped. No expression may
 * turn it into a value, and no client receives it.
 */
public record SkippedSubqueryError(int subqueryIndex) {
  private static final String MESSAGE_PREFIX = "a row needs the skipped subquery_index=";

  /** Returns what {@code exception} reports, or null if it is another error. */
  public static @Nullable SkippedSubqueryError parseException(QueryException exception) {
    String message = exception.getMessage();
    return exception.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
            && message.startsWith(MESSAGE_PREFIX)
        ? new SkippedSubqueryError(Integer.parseInt(message.substring(MESSAGE_PREFIX.length())))
        : null;
  }

  public QueryException createException() {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, MESSAGE_PREFIX + subqueryIndex);
  }
}
