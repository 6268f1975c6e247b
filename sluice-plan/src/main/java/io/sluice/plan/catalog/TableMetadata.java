package io.sluice.plan.catalog;

import io.sluice.columnar.Column;
import java.util.List;

/** The columns and statistics of a table at one moment. Immutable. */
public interface TableMetadata {
  String getName();

  List<Column> getColumns();

  /** Returns the position of the column that identifies the tenant, or -1. */
  int getTenantColumnIndex();

  long getRowCount();

  ColumnStatistics getStatistics(int columnIndex);
}
