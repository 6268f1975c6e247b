package io.sluice.sql.logical;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression.ColumnReference;

/** Allocates the columns and spools of one query. */
public final class ColumnAllocator {
  private int columnCount;
  private int spoolCount;

  public ColumnReference allocateColumn(DataType type) {
    return new ColumnReference(columnCount++, type);
  }

  public int allocateSpoolId() {
    return spoolCount++;
  }
}
