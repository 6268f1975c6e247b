package io.sluice.function.jsonpath;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/**
 * An error of an item, which makes a condition unknown and which a silent call suppresses. It is
 * frequent, so it has no stack trace.
 */
final class ItemException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SqlState state;

  ItemException(SqlState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  QueryException createQueryException() {
    return new QueryException(state, "jsonpath: " + getMessage());
  }
}
