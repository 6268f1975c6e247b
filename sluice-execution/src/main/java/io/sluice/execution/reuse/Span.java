package io.sluice.execution.reuse;

import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.Int64Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The rows {@code [startRow, endRow)} of a run. A span starts at a multiple of its level's size,
 * and has that size unless the segment ends first.
 */
record Span(RowRun run, StateKey.Rows rows) {
  /** The size of each level of spans over that of the level below. */
  static final int LEVEL_RATIO = 4;

  /**
   * Adds the largest spans within {@code run} in ascending order, if it is ordered by {@code
   * timePosition}. None has a time within one of the {@link TimeConditions#computeCuts cuts}.
   */
  static void divideRun(
      RowRun run, int timePosition, List<Int64Range> cuts, long minRowCount, List<Span> spans) {
    if (run.getRowCount() < minRowCount / 2
        || run.getSortColumnPosition() != timePosition
        || !(run.getIdentity() instanceof RowRun.Identity identity)) {
      return;
    }
    Interval inner = run.getInnerRows();
    List<StateKey.Rows> regions =
        List.of(new StateKey.Rows(identity, run.hashDomains(), inner.start(), inner.end()));
    for (int index = 0; index < cuts.size(); index++) {
      regions = cutRegions(regions, run.getColumns()[timePosition], cuts.get(index), 1L << index);
    }
    for (StateKey.Rows region : regions) {
      divideRegion(run, region, minRowCount, spans);
    }
  }

  private static List<StateKey.Rows> cutRegions(
      List<StateKey.Rows> regions, EncodedColumn times, Int64Range cut, long sideBit) {
    List<StateKey.Rows> parts = new ArrayList<>();
    for (StateKey.Rows region : regions) {
      int earlierEnd = findFirstRow(region, row -> times.getUpperBound(row, row) >= cut.low());
      int laterStart = findFirstRow(region, row -> times.getLowerBound(row, row) > cut.high());
      if (earlierEnd > region.startRow()) {
        parts.add(region.withRows(region.startRow(), earlierEnd));
      }
      if (laterStart < region.endRow()) {
        parts.add(
            new StateKey.Rows(
                region.runIdentity(),
                region.domainsHash(),
                region.sides() | sideBit,
                laterStart,
                region.endRow()));
      }
    }
    return parts;
  }

  /**
   * Returns a row that passes {@code test} or ends the region, and whose predecessor in the region
   * fails it. Only the bounds of blocks are searched, because a located run has no values.
   */
  private static int findFirstRow(StateKey.Rows region, IntPredicate test) {
    int low = region.startRow();
    int high = region.endRow();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static void divideRegion(
      RowRun run, StateKey.Rows region, long minRowCount, List<Span> spans) {
    int endRow = region.endRow();
    long lastEndRow = endRow == run.getSegmentRowCount() ? Long.MAX_VALUE : endRow;
    long startRow = Math.ceilDiv(region.startRow(), minRowCount) * minRowCount;
    while (startRow + minRowCount <= lastEndRow && startRow + minRowCount / 2 <= endRow) {
      long size = minRowCount;
      while (startRow + size < endRow
          && startRow % (size * LEVEL_RATIO) == 0
          && startRow + size * LEVEL_RATIO <= lastEndRow) {
        size *= LEVEL_RATIO;
      }
      int row = (int) Math.min(startRow + size, endRow);
      spans.add(new Span(run, region.withRows((int) startRow, row)));
      startRow = row;
    }
  }

  static long countRows(List<Span> spans) {
    long rowCount = 0;
    for (Span span : spans) {
      rowCount += span.getRowCount();
    }
    return rowCount;
  }

  /** Returns those of {@code spans} whose segments are within a level's size of the smallest. */
  static List<Span> listSmallestSegmentSpans(List<Span> spans) {
    long minRowCount = Long.MAX_VALUE;
    for (Span span : spans) {
      minRowCount = Math.min(minRowCount, span.run().getSegmentRowCount());
    }
    long limitRowCount = LEVEL_RATIO * Long.highestOneBit(minRowCount);
    List<Span> selected = new ArrayList<>(spans);
    selected.removeIf(span -> span.run().getSegmentRowCount() >= limitRowCount);
    return selected;
  }

  /**
   * Returns the smallest of the {@code spans} that have fewer than {@code limitRowCount} rows and
   * do not end their segment. Only an edge of the window makes those so small.
   */
  static List<Span> listSmallestEdgeSpans(List<Span> spans, long limitRowCount) {
    List<Span> selected = new ArrayList<>();
    long minRowCount = limitRowCount - 1;
    for (Span span : spans) {
      if (span.rows().endRow() < span.run().getSegmentRowCount()
          && span.getRowCount() <= minRowCount) {
        if (span.getRowCount() < minRowCount) {
          selected.clear();
          minRowCount = span.getRowCount();
        }
        selected.add(span);
      }
    }
    return selected;
  }

  /** Returns all rows of the segments of {@code spans}, which are grouped by run. */
  static long countSegmentRows(List<Span> spans) {
    long rowCount = 0;
    RowRun previous = null;
    for (Span span : spans) {
      rowCount += span.run() == previous ? 0 : span.run().getSegmentRowCount();
      previous = span.run();
    }
    return rowCount;
  }

  /** Returns the rows of the disjoint {@code intervals} as maximal ones, in ascending order. */
  static List<Interval> uniteIntervals(List<Interval> intervals) {
    List<Interval> united = new ArrayList<>(intervals);
    united.removeIf(interval -> interval.getLength() == 0);
    united.sort(Comparator.comparingInt(Interval::start));
    for (int index = united.size() - 1; index > 0; index--) {
      Interval previous = united.get(index - 1);
      if (previous.end() == united.get(index).start()) {
        united.set(index - 1, new Interval(previous.start(), united.remove(index).end()));
      }
    }
    return united;
  }

  /** Creates a scan of {@code spans}, whose runs {@code scan} has taken. */
  static TableScan createScan(List<Span> spans, TableScan scan) {
    Map<RowRun, List<Interval>> rangesByRun = new LinkedHashMap<>();
    for (Span span : spans) {
      rangesByRun.computeIfAbsent(span.run(), _ -> new ArrayList<>()).add(span.getInterval());
    }
    rangesByRun.replaceAll((_, ranges) -> uniteIntervals(ranges));
    return scan.createRangeScan(rangesByRun);
  }

  int getRowCount() {
    return rows.endRow() - rows.startRow();
  }

  Interval getInterval() {
    return new Interval(rows.startRow(), rows.endRow());
  }

  /**
   * Returns the spans of the next lower level, for a span of more than {@code minRowCount} rows.
   */
  List<Span> listChildren(long minRowCount) {
    long size = minRowCount;
    while (size * LEVEL_RATIO < getRowCount()) {
      size *= LEVEL_RATIO;
    }
    List<Span> children = new ArrayList<>(LEVEL_RATIO);
    for (long startRow = rows.startRow(); startRow < rows.endRow(); startRow += size) {
      int endRow = (int) Math.min(startRow + size, rows.endRow());
      children.add(new Span(run, rows.withRows((int) startRow, endRow)));
    }
    return children;
  }
}
