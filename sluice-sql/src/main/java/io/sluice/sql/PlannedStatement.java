package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.sql.ast.ExplainOptions;
import io.sluice.sql.session.BackendSignal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is ready to run.
 *
 * @param plan the same instance for all executions that share a cached plan
 * @param planBytes the estimated memory of {@code plan}
 * @param parameters the values of the plan's parameters in this execution
 * @param signal what the coordinator sends instead of returning the rows of the plan
 * @param skippableSubqueryCount see {@link PlanRequest#requiredSubqueries}
 */
public record PlannedStatement<P>(
    P plan,
    long planBytes,
    List<Value> parameters,
    @Nullable ExplainOptions explain,
    @Nullable BackendSignal signal,
    int skippableSubqueryCount) {
  /** Returns the columns that the client receives, given the {@code planColumns}. */
  public List<Column> listResultColumns(List<Column> planColumns) {
    return listResultColumns(planColumns, explain, signal != null);
  }

  static List<Column> listResultColumns(
      List<Column> planColumns, @Nullable ExplainOptions explain, boolean sendsSignals) {
    if (explain != null) {
      return List.of(new Column("QUERY PLAN", explain.isJson() ? DataType.JSON : DataType.TEXT));
    }
    return sendsSignals
        ? List.of(new Column(planColumns.getFirst().name(), DataType.BOOLEAN))
        : planColumns;
  }
}
