package io.sluice.sql.binder;

import io.sluice.plan.Expression;
import io.sluice.sql.optimizer.Plans;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders the windows of a query as PostgreSQL evaluates them. This shows in the result, because a
 * window takes the rows that tie in it in the order of the previous one.
 */
final class WindowSequence {
  /** The position at which the query first sorts by each expression. */
  private final Map<Expression, Integer> firstUses = new HashMap<>();

  private final Comparator<BoundSortItem> keyOrder =
      Comparator.comparingInt((BoundSortItem key) -> numberKey(key.expression()))
          .thenComparing(BoundSortItem::descending)
          .thenComparing(BoundSortItem::nullsFirst);

  private WindowSequence() {}

  static List<WindowCalls.Partitioning> sortWindows(
      Collection<WindowCalls.Partitioning> windows, List<Expression> queryKeys) {
    WindowSequence sequence = new WindowSequence();
    queryKeys.forEach(sequence::numberKey);
    for (WindowCalls.Partitioning window : windows) {
      window.order().forEach(key -> sequence.numberKey(key.expression()));
      window.keys().forEach(sequence::numberKey);
    }
    return windows.stream()
        .sorted((first, second) -> -sequence.compareKeys(listKeys(first), listKeys(second)))
        .toList();
  }

  private int numberKey(Expression key) {
    return firstUses.computeIfAbsent(key, _ -> firstUses.size());
  }

  private int compareKeys(List<BoundSortItem> first, List<BoundSortItem> second) {
    for (int index = 0; index < Math.min(first.size(), second.size()); index++) {
      int order = keyOrder.compare(first.get(index), second.get(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(first.size(), second.size());
  }

  private static List<BoundSortItem> listKeys(WindowCalls.Partitioning window) {
    return Plans.concatenateLists(
        window.keys().stream().map(key -> new BoundSortItem(key, false, false)).toList(),
        window.order());
  }
}
