package io.sluice.storage.cache;

import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that delete files remove from a table's cached parts. Each part's group reserves their
 * memory. Thread-safe.
 */
final class PartDeletes {
  /** Two versions are kept here, and the views of each cover hold two further copies. */
  private static final int BITMAP_COPY_COUNT = 2 + 2 * CachedTable.COVERS_PER_MANIFEST;

  /** Returns the deleted rows of each part. Blocks. */
  @FunctionalInterface
  interface Reader {
    List<RoaringBitmap> findDeletedRows(TableDefinition table, List<FilePart> parts);
  }

  private final TableDefinition table;

  /**
   * By part, the version that was read last and the one before it. Queries need that one until the
   * new snapshot is published.
   */
  private final Map<Long, List<DeletedRows>> versionsByPart = new ConcurrentHashMap<>();

  PartDeletes(TableDefinition table) {
    this.table = table;
  }

  /**
   * Adds the known deletes of {@code parts} to {@code deletesById}, and returns the other parts.
   */
  List<FilePart> collectKnown(List<FilePart> parts, Map<Long, DeletedRows> deletesById) {
    List<FilePart> unknown = new ArrayList<>();
    for (FilePart part : parts) {
      if (part.hasDeletes()) {
        listVersions(part).stream()
            .filter(known -> known.part().versionId() == part.versionId())
            .findAny()
            .ifPresentOrElse(known -> deletesById.put(part.id(), known), () -> unknown.add(part));
      }
    }
    return unknown;
  }

  /**
   * Returns the deletes of {@code parts}. Reads only delete files that are new for a part. Blocks.
   */
  List<DeletedRows> readDeletes(List<FilePart> parts, Reader reader) {
    List<FilePart> unread = new ArrayList<>();
    List<RoaringBitmap> knownRows = new ArrayList<>();
    for (FilePart part : parts) {
      List<DeletedRows> versions = listVersions(part);
      FilePart added =
          versions.isEmpty() ? null : table.subtractDeletes(part, versions.getFirst().part());
      unread.add(added == null ? part : added);
      knownRows.add(added == null ? new RoaringBitmap() : versions.getFirst().rows());
    }
    List<RoaringBitmap> readRows =
        unread.isEmpty() ? List.of() : reader.findDeletedRows(table, unread);
    List<DeletedRows> deletes = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      RoaringBitmap rows = RoaringBitmap.or(knownRows.get(index), readRows.get(index));
      rows.runOptimize();
      deletes.add(new DeletedRows(parts.get(index), rows));
    }
    return deletes;
  }

  /** Keeps {@code deletes} if their part's {@code group} can reserve the memory. */
  void retainDeletes(DeletedRows deletes, FileGroup group) {
    List<DeletedRows> versions = listVersions(deletes.part());
    if (group.tryReserveBytes(
        Math.max(0, estimateBytes(List.of(deletes)) - estimateBytes(versions)))) {
      versionsByPart.put(
          deletes.part().id(),
          versions.isEmpty() ? List.of(deletes) : List.of(deletes, versions.getFirst()));
    }
  }

  /** Reserves the deletes of the parts of {@code merged} in that group, or else forgets them. */
  void moveDeletes(FileGroup merged) {
    if (!merged.tryReserveBytes(
        merged.getParts().stream().mapToLong(part -> estimateBytes(listVersions(part))).sum())) {
      merged.getParts().forEach(this::removeDeletes);
    }
  }

  void removeDeletes(FilePart part) {
    versionsByPart.remove(part.id());
  }

  private List<DeletedRows> listVersions(FilePart part) {
    return versionsByPart.getOrDefault(part.id(), List.of());
  }

  private static long estimateBytes(List<DeletedRows> versions) {
    return versions.isEmpty()
        ? 0
        : 2L * versions.getFirst().part().estimateRetainedBytes()
            + BITMAP_COPY_COUNT * versions.getFirst().rows().getLongSizeInBytes();
  }
}
