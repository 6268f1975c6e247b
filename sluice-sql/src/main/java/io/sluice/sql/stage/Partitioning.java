package io.sluice.sql.stage;

import io.sluice.plan.Expression.ColumnReference;
import java.util.Collection;
import java.util.List;

/**
 * How the rows of a fragment are spread over instances.
 *
 * @param parallel false if one instance has all rows
 * @param hashKeys lists of columns whose hash is known to select each row's partition
 */
record Partitioning(boolean parallel, List<List<ColumnReference>> hashKeys) {
  static final Partitioning SINGLE = new Partitioning(false, List.of());
  static final Partitioning ARBITRARY = new Partitioning(true, List.of());

  static Partitioning createHashed(List<ColumnReference> keys) {
    return keys.isEmpty() ? ARBITRARY : new Partitioning(true, List.of(keys));
  }

  /** Returns whether rows that agree on {@code columns} are in one partition. */
  boolean colocates(Collection<ColumnReference> columns) {
    return !parallel || hashKeys.stream().anyMatch(columns::containsAll);
  }
}
