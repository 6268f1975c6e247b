package io.sluice.storage.catalog;

import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the source sets of a catalog from one snapshot to the next, so that workers can be told
 * what to cache and what to delete. Not thread-safe.
 */
public final class SetInventory {
  /** A removed set stays cached for this long: queries and other coordinators may still read it. */
  public static final Duration RETENTION_TIME = Duration.ofSeconds(15);

  /** Bounds the descriptors of the sets that workers load ahead, for each table. */
  private static final long MAX_DESCRIPTOR_BYTES = 4 << 20;

  /** The last readable snapshot of a table, and the sorted ids of its sets. */
  private record Table(TableSnapshot snapshot, long[] setIds, boolean hasUnclusteredSet) {
    boolean containsSet(long setId) {
      return Arrays.binarySearch(setIds, setId) >= 0;
    }
  }

  private Map<String, Table> tables = Map.of();
  private boolean isComplete;

  /** The time at which each retained set was removed. */
  private final Map<Long, Long> removalNanos = new HashMap<>();

  /** Takes over {@code snapshot}. A table that has become unreadable keeps its previous sets. */
  public void updateSnapshot(CatalogSnapshot snapshot, long nanos) {
    Map<String, Table> current = new HashMap<>();
    isComplete = true;
    for (TableSnapshot table : snapshot.listTables()) {
      Table known = tables.get(table.getName());
      if (table.isReadable() && (known == null || known.snapshot() != table)) {
        current.put(table.getName(), describeTable(table));
      } else if (known != null) {
        current.put(table.getName(), known);
      } else {
        isComplete = false;
      }
    }
    tables.forEach((name, previous) -> {
      Table next = current.get(name);
      if (next != previous) {
        Arrays.stream(previous.setIds())
            .filter(setId -> next == null || !next.containsSet(setId))
            .forEach(setId -> removalNanos.put(setId, nanos));
      }
    });
    tables = current;
    removalNanos.keySet().removeIf(setId -> findTable(setId) != null);
  }

  /** Returns and forgets the sets whose retention has ended. */
  public long[] takeObsoleteIds(long nanos) {
    long[] setIds =
        removalNanos.entrySet().stream()
            .filter(entry -> nanos - entry.getValue() >= RETENTION_TIME.toNanos())
            .mapToLong(Map.Entry::getKey)
            .sorted()
            .toArray();
    Arrays.stream(setIds).forEach(removalNanos::remove);
    return setIds;
  }

  /** Returns the sorted ids of all sets that are not obsolete, or null if some are unknown. */
  public long @Nullable [] listLiveIds() {
    return !isComplete
        ? null
        : LongStream.concat(
                tables.values().stream().flatMapToLong(table -> Arrays.stream(table.setIds())),
                removalNanos.keySet().stream().mapToLong(Long::longValue))
            .sorted()
            .toArray();
  }

  /** Returns whether some set has many tenants in each of its row groups. */
  public boolean hasUnclusteredSet() {
    return tables.values().stream().anyMatch(Table::hasUnclusteredSet);
  }

  public @Nullable TableSnapshot findTable(long setId) {
    return tables.values().stream()
        .filter(table -> table.containsSet(setId))
        .map(Table::snapshot)
        .findAny()
        .orElse(null);
  }

  /** Returns the newest sets of a table with tenants whose {@code columns} fit in a capacity. */
  public static List<SourceSet> selectNewestSets(
      TableSnapshot table, BitSet columns, long capacityBytes) {
    int[] columnIndexes = columns.stream().toArray();
    List<SourceSet> selected = new ArrayList<>();
    long segmentBytes = 0;
    long descriptorBytes = 0;
    for (SourceSetSummary set : table.getSourceSets().reversed()) {
      RowGroupIndex index = set.getIndex();
      if (segmentBytes >= capacityBytes
          || descriptorBytes >= MAX_DESCRIPTOR_BYTES
          || index.getLayout().tenantColumnIndex() < 0) {
        break;
      }
      selected.add(set.getSourceSet());
      segmentBytes += index.getRowCount() * index.estimateRowBytes(columnIndexes);
      descriptorBytes += set.getSourceSet().descriptor().length;
    }
    return selected;
  }

  private static Table describeTable(TableSnapshot table) {
    List<SourceSetSummary> sets = table.getSourceSets();
    return new Table(
        table,
        sets.stream().mapToLong(set -> set.getSourceSet().id()).sorted().toArray(),
        sets.stream().anyMatch(set -> !set.getIndex().isClustered()));
  }
}
