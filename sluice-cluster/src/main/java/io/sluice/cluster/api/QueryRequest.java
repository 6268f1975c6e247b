package io.sluice.cluster.api;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.result.ResultFormat;
import java.util.List;

/**
 * One execution of a statement.
 *
 * @param sql one query, without an EXPLAIN prefix; error positions count its characters
 * @param parameterTypes the type of each parameter; never {@link DataType#UNKNOWN}
 * @param parameters the value of each parameter, in its type's layout
 */
public record QueryRequest(
    SessionState session,
    String sql,
    Mode mode,
    List<DataType> parameterTypes,
    List<Value> parameters,
    ResultFormat format) {

  /** The only column of an EXPLAIN result, which has one row per line. */
  public static final List<Column> EXPLAIN_COLUMNS =
      List.of(new Column("QUERY PLAN", DataType.TEXT));

  /** What the result holds. */
  public enum Mode {
    ROWS,
    EXPLAIN,
    EXPLAIN_ANALYZE
  }
}
