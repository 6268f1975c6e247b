package io.sluice.cluster.placement;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.WorkerRing;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Places the attempts whose results nobody reads, which may therefore cover only some splits. */
public final class ShadowPlacer {
  private ShadowPlacer() {}

  /**
   * Returns one instance that scans what {@code worker} would scan of {@code query} as a member of
   * {@code ring}, or null if it would not take part.
   */
  public static @Nullable Placement placeShadow(PrunedQuery query, WorkerRing ring, Member worker) {
    Predicate<Split> isOwned =
        split -> ring.getWorker(ring.findOwners(split.placementKey()).firstIndex()) == worker;
    List<List<Split>> splits = new ArrayList<>(query.splits());
    if (query.spansShards()) {
      query.keyedScanIds().stream()
          .forEach(
              scanId -> splits.set(scanId, splits.get(scanId).stream().filter(isOwned).toList()));
      if (query.keyedScanIds().stream().mapToObj(splits::get).allMatch(List::isEmpty)) {
        return null;
      }
    } else if (query.anchorSplit() == null || !isOwned.test(query.anchorSplit())) {
      return null;
    }
    long rowCount = splits.stream().mapToLong(ScanAssignment::countRows).sum();
    return QueryPlacer.createSingleInstance(query, new Placement.Share(worker, splits, rowCount));
  }
}
