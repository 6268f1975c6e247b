package io.sluice.sql.binder;

import com.google.errorprone.annotations.FormatMethod;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.function.Supplier;

/** Creates errors that point into the statement text. */
final class BindErrors {
  private BindErrors() {}

  @FormatMethod
  static QueryException createError(SqlState state, int position, String format, Object... values) {
    return new QueryException(state, format.formatted(values)).withPosition(position);
  }

  static QueryException createUnsupported(String featureName, int position) {
    return QueryException.createUnsupported(featureName).withPosition(position);
  }

  /** Runs {@code action} and gives {@code position} to an error that has none. */
  static <T> T runAtPosition(int position, Supplier<T> action) {
    try {
      return action.get();
    } catch (QueryException e) {
      throw e.withPosition(position);
    }
  }
}
