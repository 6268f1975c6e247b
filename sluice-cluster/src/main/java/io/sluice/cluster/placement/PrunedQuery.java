package io.sluice.cluster.placement;

import io.sluice.storage.catalog.Split;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a statement on a pinned snapshot. All of its attempts read the same splits.
 *
 * @param splits by scan id
 * @param tenant the value in a {@code tenant_column = value} predicate, or null
 * @param anchorSplit the split whose owner the query prefers, or null if it reads none
 */
public record PrunedQuery(
    CachedQuery statement,
    List<List<Split>> splits,
    @Nullable String tenant,
    long estimatedRowCount,
    @Nullable Split anchorSplit) {
  public int countSplits() {
    int splitCount = 0;
    for (List<Split> scanSplits : splits) {
      splitCount += scanSplits.size();
    }
    return splitCount;
  }
}
