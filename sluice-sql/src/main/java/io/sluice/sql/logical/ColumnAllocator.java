package io.sluice.sql.logical;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression.ColumnReference;

/** Allocates the columns of one query. */
public final class ColumnAllocator {
  private int columnCount;

  public ColumnReference allocateColumn(DataType type) {
    return new ColumnReference(columnCount++, type);
  }
}
