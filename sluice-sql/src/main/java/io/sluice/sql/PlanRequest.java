package io.sluice.sql;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.plan.catalog.CatalogMetadata;
import io.sluice.sql.session.SessionContext;
import java.util.List;

/**
 * One execution of a query or EXPLAIN.
 *
 * @param placeholderTypes the types of {@code $1..$n}; never UNKNOWN
 * @param nowMicros the value of {@code now()}, in microseconds since 1970
 */
public record PlanRequest<C extends CatalogMetadata>(
    String sql,
    List<DataType> placeholderTypes,
    List<Value> placeholderValues,
    SessionContext session,
    C snapshot,
    long nowMicros) {}
