package io.sluice.sql;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.sql.optimizer.SubquerySkipping;
import io.sluice.sql.session.SessionContext;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query or EXPLAIN.
 *
 * @param placeholderTypes the types of {@code $1..$n}; never UNKNOWN
 * @param nowMicros the value of {@code now()}, in microseconds since 1970
 * @param requiredSubqueries the indexes that {@link SubquerySkipping} keeps, or null to skip none
 */
public record PlanRequest<C extends CatalogMetadata>(
    String sql,
    List<DataType> placeholderTypes,
    List<Value> placeholderValues,
    SessionContext session,
    C snapshot,
    long nowMicros,
    @Nullable Set<Integer> requiredSubqueries) {
  public PlanRequest(
      String sql,
      List<DataType> placeholderTypes,
      List<Value> placeholderValues,
      SessionContext session,
      C snapshot,
      long nowMicros) {
    this(sql, placeholderTypes, placeholderValues, session, snapshot, nowMicros, null);
  }
}
