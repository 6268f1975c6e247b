package io.sluice.execution.reuse;

import io.sluice.storage.scan.RowRun;
import io.sluice.storage.scan.TableScan;
import io.sluice.storage.segment.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows {@code [startRow, endRow)} of a run. A span starts at a multiple of its level's size,
 * and has that size unless the segment ends first.
 */
record Span(RowRun run, StateKey.Rows rows) {
  /** The size of each level of spans over that of the level below. */
  static final int LEVEL_RATIO = 4;

  /** Adds the largest spans within {@code run}, if it is ordered by {@code timePosition}. */
  static void divideRun(RowRun run, int timePosition, long minRowCount, List<Span> spans) {
    if (run.getRowCount() < minRowCount / 2
        || run.getSortColumnPosition() != timePosition
        || !(run.getIdentity() instanceof Object identity)) {
      return;
    }
    long domainsHash = run.hashDomains();
    int endRow = run.getInnerRows().end();
    long lastEndRow = endRow == run.getSegmentRowCount() ? Long.MAX_VALUE : endRow;
    long startRow = Math.ceilDiv(run.getInnerRows().start(), minRowCount) * minRowCount;
    while (startRow + minRowCount <= lastEndRow && startRow + minRowCount / 2 <= endRow) {
      long size = minRowCount;
      while (startRow + size < endRow
          && startRow % (size * LEVEL_RATIO) == 0
          && startRow + size * LEVEL_RATIO <= lastEndRow) {
        size *= LEVEL_RATIO;
      }
      int row = (int) Math.min(startRow + size, endRow);
      spans.add(new Span(run, new StateKey.Rows(identity, domainsHash, (int) startRow, row)));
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
      children.add(
          new Span(
              run,
              new StateKey.Rows(rows.runIdentity(), rows.domainsHash(), (int) startRow, endRow)));
    }
    return children;
  }
}
