package io.sluice.server.cli;

import io.sluice.runtime.io.Clock;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.index.IndexPlanner;
import io.sluice.storage.segmentstore.manifest.Level0Batch;
import io.sluice.storage.segmentstore.manifest.PartitionManifest;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.FilePart;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;

/** Shows how much of a catalog a store has: as a bar on a terminal, and otherwise as rare lines. */
final class IndexProgress {
  private static final Duration TERMINAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final int BAR_WIDTH = 20;

  /** The share of a row's time that precedes its compaction. */
  private static final double INDEXING_SHARE = 0.6;

  private final StoreRoot root;
  private final CatalogSnapshot catalog;
  private final PrintWriter output;
  private final boolean isTerminal;
  private final Clock clock;
  private final long startNanos;
  private long shownNanos;

  private record RowCounts(long total, long indexed, long compacted) {}

  IndexProgress(
      StoreRoot root,
      CatalogSnapshot catalog,
      PrintWriter output,
      boolean isTerminal,
      Clock clock) {
    this.root = root;
    this.catalog = catalog;
    this.output = output;
    this.isTerminal = isTerminal;
    this.clock = clock;
    this.startNanos = clock.getNanos();
    this.shownNanos = startNanos;
  }

  void showIfDue() {
    if (clock.getNanos() - shownNanos
        >= (isTerminal ? TERMINAL_INTERVAL : LOG_INTERVAL).toNanos()) {
      shownNanos = clock.getNanos();
      showCounts(countRows(), isTerminal ? "" : "\n");
    }
  }

  /** Shows the final line, and returns whether all readable tables are compacted. */
  boolean showResult() {
    RowCounts counts = countRows();
    showCounts(counts, "\n");
    return counts.compacted() == counts.total();
  }

  private void showCounts(RowCounts counts, String lineEnd) {
    double fraction =
        counts.compacted() == counts.total()
            ? 1
            : (INDEXING_SHARE * (double) counts.indexed()
                    + (1 - INDEXING_SHARE) * (double) counts.compacted())
                / (double) counts.total();
    int filledWidth = (int) (BAR_WIDTH * fraction);
    output.print(isTerminal ? ProgressDisplay.CLEAR_LINE : "");
    output.printf(
        Locale.ROOT,
        "[%s%s] %3d%%  %,d of %,d rows indexed  %d s%s",
        "#".repeat(filledWidth),
        "-".repeat(BAR_WIDTH - filledWidth),
        (int) (100 * fraction),
        counts.indexed(),
        counts.total(),
        Duration.ofNanos(clock.getNanos() - startNanos).toSeconds(),
        lineEnd);
    output.flush();
  }

  private RowCounts countRows() {
    StoreGeneration generation = Objects.requireNonNull(root.findCurrent());
    long total = 0;
    long indexed = 0;
    long pending = 0;
    for (TableSnapshot table : catalog.listTables()) {
      if (table.getRowCount() > 0 && table.getFailure() == null) {
        long tableId = IndexPlanner.describeTable(catalog, table).computeTableId();
        TableManifest log = generation.getTableLog(tableId).getCached().state();
        for (FilePart part : table.findChangesSince(null).addedParts()) {
          total += part.rowCount();
          indexed += log.parts().findPart(part.id()) == null ? 0 : part.rowCount();
        }
        pending += countUncompactedRows(generation, tableId, log);
      }
    }
    return new RowCounts(total, indexed, Math.max(0, indexed - pending));
  }

  private static long countUncompactedRows(
      StoreGeneration generation, long tableId, TableManifest log) {
    long rowCount = 0;
    for (Level0Batch batch : log.level0()) {
      for (Section section : batch.sections()) {
        PartitionManifest owner =
            generation.getPartitionLog(section.partition()).getCached().state();
        rowCount +=
            owner.getTable(tableId).consumedRowId() > batch.firstRowId() ? 0 : section.rowCount();
      }
    }
    return rowCount;
  }
}
