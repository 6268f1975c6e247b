package io.sluice.sql.ast;

import io.sluice.runtime.error.QueryException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement of a client's text: a query, or a command that acts on the session. */
public sealed interface Statement {
  /**
   * A query or EXPLAIN that has not been parsed yet, because the plan cache may make parsing
   * unnecessary.
   *
   * @param offset the number of characters that precede {@code sql} in the client's text
   */
  record QueryText(String sql, int offset) implements Statement {
    /** Converts the position of {@code error} in {@code sql} to one in the client's text. */
    public QueryException relocateError(QueryException error) {
      return offset == 0 || error.getPosition() == 0
          ? error
          : new QueryException(error.getSqlState(), error.getMessage(), error.getCause())
              .withPosition(error.getPosition() + offset);
    }
  }

  /**
   * SET, with {@code name} in lower case. {@code SET TIME ZONE} has the name {@code timezone}.
   *
   * @param value the values joined by a comma and a space, or null for DEFAULT
   */
  record SetSetting(String name, @Nullable String value, boolean local) implements Statement {}

  /** SHOW, with {@code name} in lower case, or null for ALL. */
  record ShowSetting(@Nullable String name) implements Statement {}

  /** RESET, with {@code name} in lower case, or null for ALL. */
  record ResetSetting(@Nullable String name) implements Statement {}

  /** The modes that a statement names; {@code isolationLevel} is lower case, as SHOW reports it. */
  record TransactionModes(@Nullable String isolationLevel, @Nullable Boolean readOnly) {}

  /** BEGIN, or START TRANSACTION if {@code spelledStart}; their command tags differ. */
  record Begin(TransactionModes modes, boolean spelledStart) implements Statement {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code sessionDefault}. */
  record SetTransaction(TransactionModes modes, boolean sessionDefault) implements Statement {}

  record Commit() implements Statement {}

  record Rollback() implements Statement {}

  record Savepoint(String name) implements Statement {}

  record ReleaseSavepoint(String name) implements Statement {}

  record RollbackToSavepoint(String name) implements Statement {}

  /** DISCARD; {@code target} is ALL, PLANS, SEQUENCES or TEMP, as in the command tag. */
  record Discard(String target) implements Statement {}

  /** DEALLOCATE; {@code name} is null for ALL. */
  record Deallocate(@Nullable String name) implements Statement {}

  record DeclareCursor(String name, QueryText query, boolean binary, boolean withHold)
      implements Statement {}

  /** A forward FETCH, or MOVE if {@code move}; {@code rowCount} is Long.MAX_VALUE for ALL. */
  record FetchCursor(String name, long rowCount, boolean move) implements Statement {}

  /** {@code COPY ... TO STDOUT}. */
  record CopyOut(QueryText query, CopyOptions options) implements Statement {}

  /**
   * {@code COPY ... FROM STDIN}.
   *
   * @param tableName the name after its qualifiers
   * @param columnNames empty for all columns
   */
  record CopyIn(
      List<String> tableName,
      List<String> columnNames,
      CopyOptions options,
      @Nullable String idempotencyKey)
      implements Statement {}

  /** UNLISTEN, which connection pools send. No session can listen, so it has no effect. */
  record Unlisten() implements Statement {}

  /** CLOSE; {@code name} is null for ALL. */
  record CloseCursor(@Nullable String name) implements Statement {}
}
