package io.sluice.plan;

import io.sluice.plan.Expression.ColumnReference;

/** One column of a sort order. */
public record SortKey(ColumnReference column, boolean descending, boolean nullsFirst) {
  /** Creates PostgreSQL's default order: ascending, with NULLs last. */
  public static SortKey createAscending(ColumnReference column) {
    return new SortKey(column, false, false);
  }

  public SortKey withColumn(ColumnReference column) {
    return new SortKey(column, descending, nullsFirst);
  }
}
