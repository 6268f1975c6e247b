package io.sluice.storage.cache.group;

import io.sluice.columnar.VectorHasher;
import io.sluice.storage.segment.RowMask;
import io.sluice.storage.segment.SourceRows;
import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.SourceData;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of a file group that belong to one manifest, or to several of one snapshot. Immutable.
 */
public final class GroupView {
  private static final int MAX_UNITED_VIEW_COUNT = 8;

  private final FileGroup group;
  private final Manifest manifest;
  private final Map<Long, DeletedRows> ownDeletes = new HashMap<>();

  /** The indexes of the group's parts that the manifest lacks, or takes from another group. */
  private final BitSet absentParts = new BitSet();

  private final RoaringBitmap excludedRows = new RoaringBitmap();

  /** The deleted rows, numbered as if the absent parts were not in the group. */
  private final RoaringBitmap deletedRows = new RoaringBitmap();

  private final long maskId;

  /** The files of the view's parts, and the rows to omit from them. */
  public record OpenFiles(SourceData data, RoaringBitmap deletedRows) {}

  /**
   * Creates the view of the parts in {@code partIds}, without their rows in {@code deletesById}.
   */
  GroupView(
      FileGroup group,
      Manifest manifest,
      LongPredicate partIds,
      Map<Long, DeletedRows> deletesById) {
    this.group = group;
    this.manifest = manifest;
    long hash = 0;
    int presentRowCount = 0;
    for (int index = 0; index < group.getParts().size(); index++) {
      FilePart part = group.getParts().get(index);
      if (!partIds.test(part.id())) {
        absentParts.set(index);
        excludedRows.add((long) group.getFirstRow(index), group.getFirstRow(index + 1));
        hash = VectorHasher.hashWords(hash, part.id());
        continue;
      }
      DeletedRows deletes = deletesById.get(part.id());
      if (deletes != null && !deletes.rows().isEmpty()) {
        ownDeletes.put(part.id(), deletes);
        excludedRows.or(RoaringBitmap.addOffset(deletes.rows(), group.getFirstRow(index)));
        deletedRows.or(RoaringBitmap.addOffset(deletes.rows(), presentRowCount));
        hash = VectorHasher.hashWords(hash, deletes.part().versionId());
      }
      presentRowCount += part.rowCount();
    }
    this.maskId = hash;
  }

  /**
   * Returns the rows of one snapshot's {@code views} with one view for each group. Coordinators
   * that started at different times draw other boundaries, so a group may serve many manifests.
   */
  public static List<GroupView> uniteViews(List<GroupView> views) {
    int partialCount = 0;
    for (GroupView view : views) {
      partialCount += view.hasAbsentParts() ? 1 : 0;
    }
    if (partialCount < 2) {
      return views;
    }
    return views.stream()
        .collect(
            Collectors.groupingBy(GroupView::getGroup, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(same -> same.size() == 1 ? same.getFirst() : findUnion(same))
        .toList();
  }

  public FileGroup getGroup() {
    return group;
  }

  /** Opens only the manifest's files, because the group's others may no longer exist. Blocks. */
  public OpenFiles openFiles() {
    return new OpenFiles(
        absentParts.isEmpty() ? group.openData() : group.getTable().openParts(listParts(false)),
        deletedRows);
  }

  /** Opens only {@code parts}, which are among those of the view. Blocks. */
  public OpenFiles openFiles(List<FilePart> parts) {
    Set<Long> partIds = parts.stream().map(FilePart::id).collect(Collectors.toSet());
    return new GroupView(group, manifest, partIds::contains, ownDeletes).openFiles();
  }

  /** Returns the mask of those of the group's {@code rows} that the view excludes, if any. */
  public @Nullable RowMask maskRows(SourceRows rows) {
    return excludedRows.isEmpty() ? null : RowMask.maskRows(rows, excludedRows);
  }

  public boolean hasAbsentParts() {
    return !absentParts.isEmpty();
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Returns the group's parts that are absent from the view, or else the others. */
  public List<FilePart> listParts(boolean isAbsent) {
    return IntStream.range(0, group.getParts().size())
        .filter(index -> absentParts.get(index) == isAbsent)
        .mapToObj(group.getParts()::get)
        .toList();
  }

  /** Returns the group's rows that are in absent parts or deleted. Nobody may modify them. */
  public RoaringBitmap getExcludedRows() {
    return excludedRows;
  }

  /** Returns a hash that is equal for views of the group that exclude the same rows. */
  public long getMaskId() {
    return maskId;
  }

  private static GroupView findUnion(List<GroupView> views) {
    Map<Long, GroupView> unions = views.getFirst().group.unitedViews;
    if (unions.size() > MAX_UNITED_VIEW_COUNT) {
      unions.clear();
    }
    return unions.computeIfAbsent(
        views.stream().mapToLong(GroupView::getMaskId).reduce(0, VectorHasher::hashWords),
        _ -> createUnion(views));
  }

  private static GroupView createUnion(List<GroupView> views) {
    Set<Long> partIds = new HashSet<>();
    Map<Long, DeletedRows> deletes = new HashMap<>();
    for (GroupView view : views) {
      view.listParts(false).forEach(part -> partIds.add(part.id()));
      deletes.putAll(view.ownDeletes);
    }
    return new GroupView(
        views.getFirst().group, views.getFirst().manifest, partIds::contains, deletes);
  }
}
