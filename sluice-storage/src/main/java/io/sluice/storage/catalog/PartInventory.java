package io.sluice.storage.catalog;

import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.RowGroupIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows the file parts of a catalog from one snapshot to the next, so that workers can be told
 * what to cache and what to delete. Not thread-safe.
 */
public final class PartInventory {
  /**
   * A removed part stays cached for this long: queries and other coordinators may still read it.
   */
  public static final Duration RETENTION_TIME = Duration.ofSeconds(15);

  /** The last readable snapshot of each table. */
  private Map<String, TableSnapshot> tables = Map.of();

  /** The first snapshot is no change. */
  private boolean hasSnapshot;

  /** The time at which each retained part was removed, the earliest first. */
  private final SequencedMap<Long, Long> removalNanos = new LinkedHashMap<>();

  /** By part id, the current versions of the parts that have got other delete files. */
  private Map<Long, Long> changedVersionIds = new HashMap<>();

  /**
   * Takes over {@code snapshot}. An unreadable table keeps its previous parts only if it
   * {@linkplain TableSnapshot#mayRecover may recover}.
   */
  public void updateSnapshot(CatalogSnapshot snapshot, long nanos) {
    Map<String, TableSnapshot> current = new HashMap<>();
    for (TableSnapshot table : snapshot.listTables()) {
      if (table.isReadable()) {
        current.put(table.getName(), table);
      } else if (table.mayRecover()) {
        current.computeIfAbsent(table.getName(), tables::get);
      }
    }
    Stream.concat(tables.keySet().stream(), current.keySet().stream())
        .distinct()
        .forEach(name -> {
          if (hasSnapshot && tables.get(name) != current.get(name)) {
            ManifestTree.Difference difference =
                TableSnapshot.compareManifests(tables.get(name), current.get(name));
            compareManifests(
                indexManifests(difference.removed().stream()),
                indexManifests(difference.added().stream()),
                nanos);
          }
        });
    tables = current;
    hasSnapshot = true;
  }

  /**
   * Makes the removed parts of {@code manifests} obsolete again, because a query has read them.
   * Parts that have got other delete files since count as changed again.
   */
  public void addLateManifests(List<Manifest> manifests, long nanos) {
    if (manifests.isEmpty()) {
      return;
    }
    List<Manifest> currentManifests =
        tables.values().stream()
            .flatMap(TableSnapshot::streamManifests)
            .map(ManifestSummary::getManifest)
            .toList();
    Map<Long, Manifest> currentByKey = new HashMap<>();
    currentManifests.forEach(each -> currentByKey.put(each.key(), each));
    Set<Long> partIds = new HashSet<>();
    Map<Long, Long> lateVersionIds = new HashMap<>();
    for (Manifest sharded : manifests) {
      Manifest manifest = sharded.selectShard(null);
      Manifest current = currentByKey.get(manifest.key());
      if (current == null || current.id() != manifest.id()) {
        manifest.parts().forEach(part -> partIds.add(part.id()));
        Stream.ofNullable(current).forEach(each -> subtractParts(partIds, each));
        if (current == null || current.parts().stream().anyMatch(FilePart::hasDeletes)) {
          manifest.parts().forEach(part -> lateVersionIds.put(part.id(), part.versionId()));
        }
      }
    }
    if (!lateVersionIds.isEmpty()) {
      currentManifests.stream()
          .flatMap(manifest -> manifest.parts().stream())
          .filter(part ->
              part.hasDeletes()
                  && lateVersionIds.getOrDefault(part.id(), part.versionId()) != part.versionId())
          .forEach(part -> changedVersionIds.put(part.id(), part.versionId()));
    }
    partIds.removeIf(removalNanos::containsKey);
    // A part rarely moves to another manifest, so only the rest needs a search of all.
    if (!partIds.isEmpty()) {
      currentManifests.forEach(each -> subtractParts(partIds, each));
      partIds.forEach(partId -> removalNanos.putLast(partId, nanos));
    }
  }

  private static void subtractParts(Set<Long> partIds, Manifest manifest) {
    manifest.parts().forEach(part -> partIds.remove(part.id()));
  }

  /** Returns and forgets the parts whose retention has ended. */
  public long[] takeObsoleteIds(long nanos) {
    long[] partIds =
        removalNanos.entrySet().stream()
            .takeWhile(entry -> nanos - entry.getValue() >= RETENTION_TIME.toNanos())
            .mapToLong(Map.Entry::getKey)
            .sorted()
            .toArray();
    Arrays.stream(partIds).forEach(removalNanos::remove);
    return partIds;
  }

  /** Returns and forgets the versions of the parts that have got other delete files, by part id. */
  public Map<Long, Long> takeChangedVersionIds() {
    Map<Long, Long> versionIds = changedVersionIds;
    changedVersionIds = new HashMap<>();
    return versionIds;
  }

  /** Returns the versions of all parts that have delete files, by part id. */
  public Map<Long, Long> listVersionIds() {
    Map<Long, Long> versionIds = new HashMap<>();
    streamParts()
        .filter(FilePart::hasDeletes)
        .forEach(part -> versionIds.put(part.id(), part.versionId()));
    return versionIds;
  }

  /** Returns the sorted ids of all parts that are not obsolete. */
  public long[] listLiveIds() {
    return Stream.concat(streamParts().map(FilePart::id), removalNanos.keySet().stream())
        .mapToLong(Long::longValue)
        .sorted()
        .toArray();
  }

  /**
   * Returns the newest manifests of a table with tenants, until their {@code columns} have {@code
   * capacityBytes} or their parts' descriptors {@code descriptorBytes}.
   */
  public static List<Manifest> selectNewestManifests(
      TableSnapshot table, BitSet columns, long capacityBytes, long descriptorBytes) {
    int[] columnIndexes = columns.stream().toArray();
    List<Manifest> selected = new ArrayList<>();
    for (ManifestSummary summary : table.iterateNewestManifests()) {
      RowGroupIndex index = summary.getIndex();
      if (capacityBytes <= 0 || descriptorBytes <= 0 || index.getLayout().tenantColumnIndex() < 0) {
        break;
      }
      selected.add(summary.getManifest());
      capacityBytes -= index.getRowCount() * index.estimateRowBytes(columnIndexes);
      descriptorBytes -= summary.getManifest().estimateRetainedBytes();
    }
    return selected;
  }

  private void compareManifests(
      Map<Long, Manifest> previous, Map<Long, Manifest> next, long nanos) {
    listOwnParts(previous, next).forEach(part -> removalNanos.putLast(part.id(), nanos));
    listOwnParts(next, previous).forEach(part -> removalNanos.remove(part.id()));
    Set<Long> previousVersionIds =
        listOwnParts(previous, next)
            .filter(FilePart::hasDeletes)
            .map(FilePart::versionId)
            .collect(Collectors.toSet());
    listOwnParts(next, previous)
        .filter(part -> part.hasDeletes() && !previousVersionIds.contains(part.versionId()))
        .forEach(part -> changedVersionIds.put(part.id(), part.versionId()));
  }

  /** Returns the parts of those {@code manifests} that {@code others} lacks. */
  private static Stream<FilePart> listOwnParts(
      Map<Long, Manifest> manifests, Map<Long, Manifest> others) {
    return manifests.values().stream()
        .filter(manifest -> !others.containsKey(manifest.id()))
        .flatMap(manifest -> manifest.parts().stream());
  }

  private Stream<FilePart> streamParts() {
    return tables.values().stream()
        .flatMap(TableSnapshot::streamManifests)
        .flatMap(summary -> summary.getManifest().parts().stream());
  }

  private static Map<Long, Manifest> indexManifests(Stream<ManifestSummary> summaries) {
    return summaries
        .map(ManifestSummary::getManifest)
        .collect(Collectors.toMap(Manifest::id, manifest -> manifest));
  }
}
