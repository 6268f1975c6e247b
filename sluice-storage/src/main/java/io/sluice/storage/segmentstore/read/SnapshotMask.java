package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.VectorHasher;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.IndexedSnapshot.DeletedPart;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/** The row ids of a table's log that are not in one snapshot. Immutable. */
final class SnapshotMask {
  /**
   * The part of the mask within the bounds of one section.
   *
   * @param hash equal for equal selections
   */
  record Selection(
      long snapshotId, List<Int64Range> ranges, List<DeletedPart> deletedParts, long hash) {
    boolean isEmpty() {
      return ranges.isEmpty() && deletedParts.isEmpty();
    }

    boolean coversRange(Int64Range rowIds) {
      return ranges.size() == 1 && ranges.getFirst().equals(rowIds);
    }

    /** Returns the test for masked row ids, given the deleted positions of each deleted part. */
    LongPredicate createTest(List<RoaringBitmap> deletedPositions) {
      return rowId -> {
        int index = countWhile(ranges, range -> range.high() < rowId);
        if (index < ranges.size() && ranges.get(index).low() <= rowId) {
          return true;
        }
        index = countWhile(deletedParts, part -> part.getEndRowId() <= rowId);
        long position =
            index < deletedParts.size() ? rowId - deletedParts.get(index).firstRowId() : -1;
        return position >= 0 && deletedPositions.get(index).contains((int) position);
      };
    }
  }

  private final IndexedSnapshot snapshot;

  /** They ascend, and no two are adjacent. */
  private final List<Int64Range> ranges;

  /** {@code table} is the snapshot's version of the log or a later one. */
  SnapshotMask(IndexedSnapshot snapshot, TableManifest table) {
    this.snapshot = snapshot;
    List<Int64Range> masked = new ArrayList<>(snapshot.getMaskedRowIds());
    masked.add(new Int64Range(snapshot.getLog().rowIdLimit(), Long.MAX_VALUE - 1));
    for (TableManifest.Removal removal : table.removals()) {
      if (removal.version() <= snapshot.getLog().version()) {
        masked.add(removal.part().getRowIds());
      }
    }
    this.ranges = Int64Range.uniteRanges(masked);
  }

  /**
   * Throws if a partition that has purged the removals up to {@code purgedVersion} may lack rows of
   * the snapshot. {@code table} has reached that version.
   */
  void checkPurgedRows(long purgedVersion, TableManifest table) {
    long version = snapshot.getLog().version();
    if (purgedVersion <= version) {
      return;
    }
    boolean lacksRows = table.retiredVersion() > version;
    for (TableManifest.Removal removal : table.removals().reversed()) {
      if (lacksRows || removal.version() <= version) {
        break;
      }
      Int64Range rowIds = removal.part().getRowIds();
      lacksRows = removal.version() <= purgedVersion && !selectRange(rowIds).coversRange(rowIds);
    }
    if (lacksRows) {
      throw StoreErrors.createOutdatedError(version, purgedVersion);
    }
  }

  Selection selectEntry(PartitionView.Entry entry) {
    Selection selection = entry.maskSelection;
    if (selection == null || selection.snapshotId() != snapshot.getId()) {
      selection = selectRange(entry.section.rowIds());
      entry.maskSelection = selection;
    }
    return selection;
  }

  Selection selectRange(Int64Range rowIds) {
    long hash = 0;
    List<Int64Range> selected = new ArrayList<>(0);
    for (Int64Range range :
        ranges.subList(
            countWhile(ranges, each -> each.high() < rowIds.low()),
            countWhile(ranges, each -> each.low() <= rowIds.high()))) {
      Int64Range clipped = range.intersectRange(rowIds);
      selected.add(clipped);
      hash =
          VectorHasher.hashWords(VectorHasher.hashWords(hash + 1, clipped.low()), clipped.high());
    }

    List<DeletedPart> parts = snapshot.getDeletedParts();
    List<DeletedPart> selectedParts =
        parts.subList(
            countWhile(parts, part -> part.getEndRowId() <= rowIds.low()),
            countWhile(parts, part -> part.firstRowId() <= rowIds.high()));
    for (DeletedPart part : selectedParts) {
      hash = VectorHasher.hashWords(hash + part.firstRowId(), part.part().versionId());
    }
    return new Selection(snapshot.getId(), selected, selectedParts, hash);
  }

  /** Returns the length of the prefix that passes {@code test}. No later element passes it. */
  private static <T> int countWhile(List<T> elements, Predicate<T> test) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(elements.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
