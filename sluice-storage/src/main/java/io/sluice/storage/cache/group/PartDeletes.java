package io.sluice.storage.cache.group;

import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that delete files remove from a table's cached parts. Each part's group reserves their
 * memory. Thread-safe.
 */
public final class PartDeletes {
  /** Two versions are kept here, two for erasure, and two in the groups of each manifest view. */
  private static final int BITMAP_COPY_COUNT = 4 + 2 * CachedTable.VIEWS_PER_MANIFEST;

  /** Returns the deleted rows of each part. Blocks. */
  @FunctionalInterface
  public interface Reader {
    List<RoaringBitmap> findDeletedRows(TableDefinition table, List<FilePart> parts);
  }

  private final TableDefinition table;

  private final Map<Long, Entry> entriesByPart = new ConcurrentHashMap<>();

  /** The version {@code part} has the delete files of {@code known} and of {@code unread}. */
  record PendingRead(FilePart part, DeleteLayers known, FilePart unread) {}

  /** The unread delete files of {@code request} remove {@code addedRows}. */
  record CompletedRead(PendingRead request, RoaringBitmap addedRows, DeletedRows result) {}

  /**
   * The deletes of one part.
   *
   * @param versions the one that was read last and the one before it, which queries need until the
   *     new snapshot is published
   */
  private record Entry(List<DeletedRows> versions, DeleteLayers layers) {
    static final Entry EMPTY = new Entry(List.of(), DeleteLayers.EMPTY);

    long estimateBytes() {
      return versions.isEmpty()
          ? 0
          : 2L * versions.getFirst().part().estimateRetainedBytes()
              + BITMAP_COPY_COUNT * versions.getFirst().rows().getLongSizeInBytes()
              + layers.estimateRetainedBytes();
    }
  }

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
        getEntry(part).versions().stream()
            .filter(known -> known.part().versionId() == part.versionId())
            .findAny()
            .ifPresentOrElse(known -> deletesById.put(part.id(), known), () -> unknown.add(part));
      }
    }
    return unknown;
  }

  /** Like {@link #collectKnown}, but returns what remains to be read of the other parts. */
  List<PendingRead> planReads(List<FilePart> parts, Map<Long, DeletedRows> deletesById) {
    return collectKnown(parts, deletesById).stream().map(this::planRead).toList();
  }

  private PendingRead planRead(FilePart part) {
    DeleteLayers known = getEntry(part).layers().selectLayers(table.listDeleteIds(part));
    return new PendingRead(
        part,
        known,
        table.subtractDeletes(part, known.streamDeleteIds().boxed().collect(Collectors.toSet())));
  }

  /** Completes {@code reads}. Blocks if any of them has an unread delete file. */
  List<CompletedRead> readDeletes(List<PendingRead> reads, Reader reader) {
    List<FilePart> unread =
        reads.stream().map(PendingRead::unread).filter(FilePart::hasDeletes).toList();
    Iterator<RoaringBitmap> readRows =
        (unread.isEmpty() ? List.<RoaringBitmap>of() : reader.findDeletedRows(table, unread))
            .iterator();
    List<CompletedRead> completed = new ArrayList<>();
    for (PendingRead read : reads) {
      RoaringBitmap addedRows = read.unread().hasDeletes() ? readRows.next() : new RoaringBitmap();
      addedRows.runOptimize();
      RoaringBitmap rows = RoaringBitmap.or(read.known().uniteRows(), addedRows);
      rows.runOptimize();
      completed.add(new CompletedRead(read, addedRows, new DeletedRows(read.part(), rows)));
    }
    return completed;
  }

  /**
   * Keeps what {@code read} has found in files, if its part's {@code group} can reserve the memory.
   */
  void retainDeletes(CompletedRead read, FileGroup group) {
    PendingRead request = read.request();
    if (!request.unread().hasDeletes()) {
      return;
    }
    Entry previous = getEntry(request.part());
    Entry next =
        new Entry(
            Stream.concat(Stream.of(read.result()), previous.versions().stream().limit(1)).toList(),
            previous
                .layers()
                .addLayer(
                    new DeleteLayers.Layer(table.listDeleteIds(request.unread()), read.addedRows()),
                    request.known()));
    if (group.tryReserveBytes(Math.max(0, next.estimateBytes() - previous.estimateBytes()))) {
      entriesByPart.put(request.part().id(), next);
    }
  }

  /** Reserves the deletes of the parts of {@code merged} in that group, or else forgets them. */
  void moveDeletes(FileGroup merged) {
    if (!merged.tryReserveBytes(
        merged.getParts().stream().mapToLong(part -> getEntry(part).estimateBytes()).sum())) {
      merged.getParts().forEach(this::removeDeletes);
    }
  }

  boolean hasVersion(long partId, long versionId) {
    return entriesByPart.getOrDefault(partId, Entry.EMPTY).versions().stream()
        .anyMatch(known -> known.part().versionId() == versionId);
  }

  void removeDeletes(FilePart part) {
    entriesByPart.remove(part.id());
  }

  private Entry getEntry(FilePart part) {
    return entriesByPart.getOrDefault(part.id(), Entry.EMPTY);
  }
}
