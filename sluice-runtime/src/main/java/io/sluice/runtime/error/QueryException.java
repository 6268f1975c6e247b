package io.sluice.runtime.error;

import org.jspecify.annotations.Nullable;

/** A failure of one statement, reported to its client with a SQLSTATE. */
public final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message may quote a value of many megabytes, and is kept in the history of queries. */
  private static final int MAX_MESSAGE_LENGTH = 8192;

  private final SqlState sqlState;
  private final int position;

  public QueryException(SqlState sqlState, String message) {
    this(sqlState, message, 0, null);
  }

  public QueryException(SqlState sqlState, String message, @Nullable Throwable cause) {
    this(sqlState, message, 0, cause);
  }

  private QueryException(
      SqlState sqlState, String message, int position, @Nullable Throwable cause) {
    super(
        message.length() > MAX_MESSAGE_LENGTH
            ? message.substring(0, message.offsetByCodePoints(MAX_MESSAGE_LENGTH, -1)) + "..."
            : message,
        cause);
    this.sqlState = sqlState;
    this.position = position;
  }

  /** Creates the 0A000 error for {@code featureName}. */
  public static QueryException createUnsupported(String featureName) {
    return new QueryException(SqlState.FEATURE_NOT_SUPPORTED, featureName + " is not supported");
  }

  /** Returns {@code failure} if it is a query exception, and otherwise wraps it as XX000. */
  public static QueryException wrapFailure(Throwable failure) {
    return failure instanceof QueryException exception
        ? exception
        : new QueryException(SqlState.INTERNAL_ERROR, "internal error: " + failure, failure);
  }

  /** Returns this error at the one-based character {@code position}, unless it already has one. */
  public QueryException withPosition(int position) {
    return this.position > 0
        ? this
        : new QueryException(sqlState, getMessage(), position, getCause());
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  /** Returns the one-based character position in the statement text, or 0 if there is none. */
  public int getPosition() {
    return position;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
