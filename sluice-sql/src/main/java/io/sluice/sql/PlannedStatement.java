package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.sql.ast.ExplainMode;
import io.sluice.sql.session.BackendSignal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is ready to run.
 *
 * @param plan the same instance for all executions that share a cached plan
 * @param parameters the values of the plan's parameters in this execution
 * @param signal what the coordinator sends before it runs the plan
 */
public record PlannedStatement<P>(
    P plan, List<Value> parameters, ExplainMode explainMode, @Nullable BackendSignal signal) {
  /** The result columns of EXPLAIN. */
  public static final List<Column> EXPLAIN_COLUMNS =
      List.of(new Column("QUERY PLAN", DataType.TEXT));
}
