package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.plan.SortKey;
import java.util.List;

/** An ORDER BY item whose expression is bound but not yet a column. */
record BoundSortItem(Expression expression, boolean descending, boolean nullsFirst) {
  static List<BoundSortItem> convertKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new BoundSortItem(key.column(), key.descending(), key.nullsFirst()))
        .toList();
  }
}
