package io.sluice.storage.catalog;

import io.sluice.columnar.Column;
import io.sluice.storage.source.ColumnConstraint;
import java.util.List;

/** Selects the splits of a scan; see {@link CatalogSnapshot#selectSplits}. */
@FunctionalInterface
public interface SplitSelector {
  /** Reads every row from its file. */
  SplitSelector FILES = CatalogSnapshot::selectSplits;

  List<Split> selectSplits(
      CatalogSnapshot snapshot,
      String tableName,
      List<Column> columns,
      List<ColumnConstraint> constraints);
}
