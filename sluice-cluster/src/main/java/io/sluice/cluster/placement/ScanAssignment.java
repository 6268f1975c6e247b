package io.sluice.cluster.placement;

import io.sluice.cluster.membership.WorkerRing;
import io.sluice.execution.exchange.ScanPlacement;
import io.sluice.storage.catalog.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The splits of each worker of a parallel attempt.
 *
 * @param scans by scan id
 */
record ScanAssignment(List<Placement.Share> shares, List<ScanPlacement> scans) {
  private static final int CANDIDATES_PER_WORKER = 4;

  /**
   * Completes the {@code scanShares} with workers that get no splits, the least loaded of those
   * from {@code startIndex} on, until there are {@code workerCount}.
   *
   * <p>A small scan that feeds a broadcast is repeated on each consumer instead. It then stays off
   * the network, and shares its dictionaries with the rows that probe it.
   */
  static ScanAssignment completeShares(
      PrunedQuery query,
      PlanVariant variant,
      List<Placement.Share> scanShares,
      WorkerRing ring,
      int startIndex,
      int workerCount) {
    int scanCount = query.splits().size();
    List<Placement.Share> shares = new ArrayList<>(scanShares);
    List<ScanPlacement> scans = new ArrayList<>(scanCount);
    for (int scanId = 0; scanId < scanCount; scanId++) {
      BitSet workerIndexes = new BitSet();
      for (int index = 0; index < shares.size(); index++) {
        workerIndexes.set(index, !shares.get(index).splits().get(scanId).isEmpty());
      }
      scans.add(new ScanPlacement(workerIndexes, false));
    }
    ScanAssignment assignment = new ScanAssignment(shares, scans);
    variant
        .replicableScans()
        .forEach(
            (scanId, drivingScanIds) -> assignment.replicateIfSmall(query, scanId, drivingScanIds));
    int missingCount = workerCount - shares.size();
    IntStream.range(startIndex, startIndex + ring.getWorkerCount())
        .mapToObj(ring::getWorker)
        .filter(worker -> scanShares.stream().noneMatch(share -> share.worker() == worker))
        .limit((long) CANDIDATES_PER_WORKER * missingCount)
        .map(worker -> Map.entry(worker, worker.getWorkPerThread()))
        .sorted(Map.Entry.comparingByValue())
        .limit(missingCount)
        .forEach(entry ->
            shares.add(
                new Placement.Share(entry.getKey(), Collections.nCopies(scanCount, List.of()), 0)));
    return assignment;
  }

  /**
   * Replicates a scan unless it is divided into shards, or its further copies would have more rows
   * than those that probe it.
   */
  private void replicateIfSmall(PrunedQuery query, int scanId, List<Integer> drivingScanIds) {
    BitSet consumerIndexes = new BitSet();
    long probeRowCount = 0;
    for (int drivingScanId : drivingScanIds) {
      consumerIndexes.or(scans.get(drivingScanId).workerIndexes());
      probeRowCount += countRows(query.splits().get(drivingScanId));
    }
    List<Split> splits = query.splits().get(scanId);
    if (consumerIndexes.isEmpty()
        || (query.keyedScanIds().get(scanId) && query.spansShards())
        || countRows(splits) * (consumerIndexes.cardinality() - 1) > probeRowCount) {
      return;
    }
    scans.set(scanId, new ScanPlacement(consumerIndexes, true));
    for (int index = 0; index < shares.size(); index++) {
      Placement.Share share = shares.get(index);
      List<List<Split>> newSplits = new ArrayList<>(share.splits());
      List<Split> replaced = newSplits.set(scanId, consumerIndexes.get(index) ? splits : List.of());
      long rowCount =
          share.estimatedRowCount() - countRows(replaced) + countRows(newSplits.get(scanId));
      shares.set(index, new Placement.Share(share.worker(), newSplits, rowCount));
    }
  }

  static long countRows(List<Split> splits) {
    long rowCount = 0;
    for (Split split : splits) {
      rowCount += split.estimatedRowCount();
    }
    return rowCount;
  }
}
