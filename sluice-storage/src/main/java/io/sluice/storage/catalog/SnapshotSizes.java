package io.sluice.storage.catalog;

import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Estimates what an outdated snapshot retains. Snapshots share whatever has not changed. */
public final class SnapshotSizes {
  private static final int BYTES_PER_TABLE = 128;

  /** The statistics of one column in a table, a manifest or a branch of a {@link ManifestTree}. */
  private static final int BYTES_PER_SUMMARY = 512;

  /** The bounds of one column of one child of a branch. */
  private static final int BYTES_PER_TREE_BOUND = 48;

  /** A manifest without its parts and summaries, but with its row count for each bucket. */
  private static final int BYTES_PER_MANIFEST = 1280;

  /** A part's reference, and its bounds in a manifest's index. */
  private static final int BYTES_PER_PART_ENTRY = 48;

  private SnapshotSizes() {}

  /** Counts the manifests of splits that a snapshot lacks, each manifest and part once. */
  public static final class SplitCounter {
    /** Lists of manifests, lists of parts, and parts. */
    private final Set<Object> counted = Collections.newSetFromMap(new IdentityHashMap<>());

    public SplitCounter(CatalogSnapshot latest) {
      latest.listTables().stream()
          .flatMap(TableSnapshot::streamManifests)
          .forEach(summary -> counted.add(summary.getManifest().parts()));
    }

    /**
     * Counts {@code splitsByScan} if {@code acceptsBytes} accepts the bytes that they add, and
     * returns whether it did. A changed manifest counts with all of its parts.
     */
    public boolean tryAddSplits(List<List<Split>> splitsByScan, LongPredicate acceptsBytes) {
      Set<Object> added = Collections.newSetFromMap(new IdentityHashMap<>());
      Predicate<Object> isNew = item -> !counted.contains(item) && added.add(item);
      long bytes =
          splitsByScan.stream()
              .flatMap(List::stream)
              .map(Split::manifests)
              .filter(isNew)
              .flatMap(List::stream)
              .map(Manifest::parts)
              .filter(isNew)
              .flatMap(List::stream)
              .mapToLong(part -> Long.BYTES + (isNew.test(part) ? part.estimateRetainedBytes() : 0))
              .sum();
      boolean isAccepted = acceptsBytes.test(bytes);
      if (isAccepted) {
        counted.addAll(added);
      }
      return isAccepted;
    }
  }

  /** Returns the bytes that {@code older} retains and {@code newer} does not. */
  public static long estimateOutdatedBytes(CatalogSnapshot older, CatalogSnapshot newer) {
    if (older == newer) {
      return 0;
    }
    Map<String, TableSnapshot> newerTables =
        newer.listTables().stream()
            .collect(Collectors.toMap(TableSnapshot::getName, table -> table));
    return older.listTables().stream()
        .mapToLong(table ->
            BYTES_PER_TABLE + estimateOutdatedBytes(table, newerTables.get(table.getName())))
        .sum();
  }

  private static long estimateOutdatedBytes(TableSnapshot older, @Nullable TableSnapshot newer) {
    if (older == newer) {
      return 0;
    }
    ManifestTree.Difference difference = TableSnapshot.compareManifests(older, newer);
    List<FilePart> oldParts = listParts(difference.removed());
    List<FilePart> newParts = listParts(difference.added());
    long columnBytes =
        BYTES_PER_SUMMARY * (1L + difference.removedBranchCount())
            + (long) BYTES_PER_TREE_BOUND * difference.removedEntryCount();
    long bytes = columnBytes * older.getColumns().size();
    for (ManifestSummary manifest : difference.removed()) {
      int columnCount = manifest.getIndex().getLayout().columns().size();
      bytes += BYTES_PER_MANIFEST + (long) BYTES_PER_SUMMARY * columnCount;
    }
    return bytes
        + (long) BYTES_PER_PART_ENTRY * oldParts.size()
        + subtractItems(oldParts, newParts).stream()
            .mapToLong(FilePart::estimateRetainedBytes)
            .sum();
  }

  private static List<FilePart> listParts(List<ManifestSummary> manifests) {
    return manifests.stream().flatMap(summary -> summary.getManifest().parts().stream()).toList();
  }

  /** Compares by identity, because an equal copy takes memory of its own. */
  private static <T> List<T> subtractItems(List<T> items, List<T> excludedItems) {
    Set<T> excluded = Collections.newSetFromMap(new IdentityHashMap<>(excludedItems.size()));
    excluded.addAll(excludedItems);
    return items.stream().filter(item -> !excluded.contains(item)).toList();
  }
}
