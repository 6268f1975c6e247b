package io.sluice.execution.reuse;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the entries of a {@link StateCache} by fragment and tenant. */
final class UsageSummary {

  private record Key(FragmentDefinition definition, String tenant) {}

  private static final class Totals {
    int entryCount;
    long sizeBytes;
    long hitCount;
    long reusedRowCount;
    double savedMillis;

    FragmentUsage createUsage(Key key) {
      return new FragmentUsage(
          key.tenant(),
          key.definition().describeOperators(),
          entryCount,
          sizeBytes,
          hitCount,
          reusedRowCount,
          savedMillis);
    }
  }

  private final Map<Key, Totals> totalsByKey = new HashMap<>();

  void addEntry(
      FragmentDefinition definition,
      String tenant,
      CachedResult result,
      long sizeBytes,
      long hitCount) {
    Totals totals = totalsByKey.computeIfAbsent(new Key(definition, tenant), _ -> new Totals());
    totals.entryCount++;
    totals.sizeBytes += sizeBytes;
    if (!result.isRejected()) {
      totals.hitCount += hitCount;
      totals.reusedRowCount += hitCount * result.getSourceRowCount();
      totals.savedMillis +=
          result instanceof PartialState state ? state.getSourceNanos() / 1e6 * hitCount : 0;
    }
  }

  /** Returns the fragments with the most bytes. */
  List<FragmentUsage> listLargestFragments(int maxCount) {
    return totalsByKey.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().sizeBytes))
        .limit(maxCount)
        .map(entry -> entry.getValue().createUsage(entry.getKey()))
        .toList();
  }
}
