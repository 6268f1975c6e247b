package io.sluice.execution.reuse;

import io.sluice.storage.cache.resource.StateStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the entries of a {@link StateCache} and the stored states by fragment and tenant. */
final class UsageSummary {

  private record Key(FragmentDefinition definition, String tenant) {}

  private static final class Totals {
    int entryCount;
    long sizeBytes;
    long hitCount;
    long reusedRowCount;
    double savedMillis;
    long storedStateCount;
    long storedBytes;
    long diskHitCount;

    FragmentUsage createUsage(FragmentLabel label) {
      return new FragmentUsage(
          label.tenant(),
          label.description(),
          entryCount,
          sizeBytes,
          hitCount,
          reusedRowCount,
          savedMillis,
          storedStateCount,
          storedBytes,
          diskHitCount);
    }
  }

  private final Map<Key, FragmentLabel> labels = new HashMap<>();
  private final Map<FragmentLabel, Totals> totalsByLabel = new HashMap<>();

  void addEntry(
      FragmentDefinition definition,
      String tenant,
      CachedResult result,
      long sizeBytes,
      long hitCount) {
    Totals totals =
        getTotals(
            labels.computeIfAbsent(
                new Key(definition, tenant), _ -> FragmentLabel.createLabel(definition, tenant)));
    totals.entryCount++;
    totals.sizeBytes += sizeBytes;
    if (!result.isRejected()) {
      totals.hitCount += hitCount;
      totals.reusedRowCount += hitCount * result.getSourceRowCount();
      totals.savedMillis +=
          result instanceof PartialState state ? state.getSourceNanos() / 1e6 * hitCount : 0;
    }
  }

  void addStoredFragment(StateStore.StoredFragment fragment) {
    Totals totals = getTotals(FragmentLabel.decode(fragment.label()));
    totals.storedStateCount += fragment.stateCount();
    totals.storedBytes += fragment.sizeBytes();
    totals.diskHitCount += fragment.reads().stateCount();
    totals.hitCount += fragment.reads().stateCount();
    totals.reusedRowCount += fragment.reads().sourceRowCount();
    totals.savedMillis += fragment.reads().sourceNanos() / 1e6;
  }

  /** Returns the fragments with the most bytes. */
  List<FragmentUsage> listLargestFragments(int maxCount) {
    return totalsByLabel.entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                entry -> -entry.getValue().sizeBytes - entry.getValue().storedBytes))
        .limit(maxCount)
        .map(entry -> entry.getValue().createUsage(entry.getKey()))
        .toList();
  }

  private Totals getTotals(FragmentLabel label) {
    return totalsByLabel.computeIfAbsent(label, _ -> new Totals());
  }
}
