package io.sluice.cluster.placement;

import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Shard;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a statement on a pinned snapshot. All of its attempts read the same splits.
 *
 * @param splits by scan id
 * @param tenant the value in a {@code tenant_column = value} predicate, or null
 * @param anchorSplit the split whose owner the query prefers, or null if it reads none
 * @param keyedScanIds the scans of tables that have a shard key; nobody may modify the set
 */
public record PrunedQuery(
    CachedQuery statement,
    List<List<Split>> splits,
    @Nullable String tenant,
    long estimatedRowCount,
    @Nullable Split anchorSplit,
    BitSet keyedScanIds) {
  public int countSplits() {
    int splitCount = 0;
    for (List<Split> scanSplits : splits) {
      splitCount += scanSplits.size();
    }
    return splitCount;
  }

  /** Returns what one of the scans reads from the segment store, or null if none reads it. */
  public @Nullable IndexedSnapshot findIndexedSnapshot() {
    return splits.stream()
        .flatMap(List::stream)
        .flatMap(split -> Stream.ofNullable(split.indexed()))
        .map(Split.Indexed::snapshot)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether some scan reads a shard key, which the query itself may not use. */
  public boolean readsShardKeys() {
    return splits.stream()
        .flatMap(List::stream)
        .anyMatch(split -> split.findShard() instanceof Shard.KeyRange);
  }

  /** Returns whether the query reads a shard, and rows of its table that another unit holds. */
  public boolean spansShards() {
    for (List<Split> scanSplits : splits) {
      if (scanSplits.size() > 1
          && scanSplits.stream().anyMatch(split -> split.findShard() != null)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether equal shard keys belong to the same unit, in all scans. */
  boolean readsOneDividedTenant() {
    return anchorSplit != null
        && anchorSplit.findShard() instanceof Shard.KeyRange anchor
        && keyedScanIds.stream()
            .mapToObj(splits::get)
            .flatMap(List::stream)
            .allMatch(split ->
                split.findShard() instanceof Shard.KeyRange range
                    && range.tenant().equals(anchor.tenant()));
  }
}
