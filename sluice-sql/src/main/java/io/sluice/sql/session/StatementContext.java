package io.sluice.sql.session;

import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Connects one statement to its client's transaction. Thread-safe. */
public interface StatementContext {
  /** The context of a statement without a session, such as an HTTP request. */
  StatementContext STANDALONE = new StatementContext() {};

  /** A cursor or a named portal. */
  record OpenCursor(String name, String sql, boolean isHoldable) {}

  /** Returns the rows of {@code pg_cursors}. */
  default List<OpenCursor> listCursors() {
    return List.of();
  }

  /** Returns the value of {@code now()}, in microseconds since 1970. */
  default long getTransactionStartMicros(long statementStartMicros) {
    return statementStartMicros;
  }

  /** Returns the snapshot that the statement reads, given the catalog's {@code latest}. */
  default CatalogMetadata selectSnapshot(CatalogMetadata latest) {
    return latest;
  }

  /** Returns whether {@link #selectSnapshot} keeps its first result for the whole transaction. */
  default boolean pinsSnapshot() {
    return false;
  }

  /** Sends {@code message} with the statement's result, if its protocol has warnings. */
  default void reportWarning(String message) {}

  /**
   * Validates a call of {@code set_config}, which takes effect if the statement succeeds. Planning
   * may repeat the sequence of a statement's calls.
   *
   * @param value null for the value at the start of the session
   * @return the setting's new value
   */
  default String stageSetting(String key, @Nullable String value, boolean isLocal) {
    throw new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "set_config is not supported over HTTP; pass \"settings\" instead");
  }
}
