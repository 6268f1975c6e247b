package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.segment.ColumnBuffer;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.RowOrder;
import io.sluice.storage.segment.RowSelection;
import io.sluice.storage.segment.RunEncoder;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segmentstore.format.Extent;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.page.PageCache;
import io.sluice.storage.source.JsonPartReader;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import io.sluice.storage.store.TaskBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes a section's derived column from its stored documents. Those are streamed past the cache,
 * so only the path's values take its memory, and only for the sections that queries read.
 */
record ColumnDeriver(PageCache cache, MemoryPool pool) {
  private static final int PAGES_PER_READ = 8;

  /** A stored column. {@code domain} is that of its codes, if any, and is pinned. */
  record Documents(
      ColumnEntry entry, ColumnHead head, @Nullable DictionaryDomain domain, int rowCount) {}

  /** Returns all rows of {@code column}. Blocks. */
  EncodedColumn deriveColumn(Documents documents, Column column) {
    int rowCount = documents.rowCount();
    try (TaskBudget budget = new TaskBudget(pool);
        ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnCursor parts =
          JsonPartReader.createCursor(new PageCursor(documents, column, scratch), column, scratch);
      ColumnRows rows = new ColumnRows(column.type(), RowOrder.keepOrder(rowCount), 0, scratch);
      while (rows.getRowCount() < rowCount) {
        rows.appendVector(parts.readRows(rowCount - rows.getRowCount()));
      }
      return rows.createEncoder(rowCount, scratch)
          .encodeRun(0, rowCount, RunEncoder.DictionaryUse.IF_REPEATED, false, true);
    }
  }

  /** Returns {@code rowCount} rows of {@code column} whose base column has {@code document}. */
  static EncodedColumn deriveConstant(Value document, Column column, int rowCount) {
    FlatVector documents = column.findBaseColumn().type().createVector();
    documents.appendValue(document);
    Value part =
        JsonPartReader.createCursor(_ -> documents, column, MemoryBudget.UNLIMITED)
            .readRows(1)
            .getValue(0);
    return SegmentBuilder.buildTenantColumn(column.type(), part, rowCount);
  }

  private final class PageCursor implements ColumnCursor {
    /** Few rows at a time bound the decoded bytes of long documents. */
    private static final int MAX_DOCUMENT_COUNT = 256;

    private final Documents documents;
    private final ScopedBudget pageBudget;
    private final ColumnBuffer buffer;
    private final RowSelection selection = new RowSelection();
    private List<byte[]> pages = List.of();
    private @Nullable EncodedColumn page;
    private int nextRow;

    PageCursor(Documents documents, Column column, MemoryBudget budget) {
      this.documents = documents;
      this.pageBudget = new ScopedBudget(budget);
      this.buffer = new ColumnBuffer(column.findBaseColumn().type().getLayout());
      budget.reserveGrowth(buffer.getFlatVector());
    }

    @Override
    public ColumnVector readRows(int maxRowCount) {
      if (nextRow % documents.entry().pageRowCount() == 0) {
        openPage(nextRow / documents.entry().pageRowCount());
      }
      int count = Math.min(maxRowCount, MAX_DOCUMENT_COUNT - nextRow % MAX_DOCUMENT_COUNT);
      selection.resetToRange(nextRow, count);
      nextRow += count;
      return requireNonNull(page).readRows(selection, buffer);
    }

    private void openPage(int index) {
      List<Extent> extents = documents.entry().pages();
      if (index % PAGES_PER_READ == 0) {
        List<Extent> batch =
            extents.subList(index, Math.min(extents.size(), index + PAGES_PER_READ));
        pageBudget.reserveAtLeast(batch.stream().mapToLong(Extent::length).sum());
        pages = cache.readBytes(batch.stream().map(Extent::toPageKey).toList());
      }
      int endRow = Math.min(documents.rowCount(), nextRow + documents.entry().pageRowCount());
      page =
          documents
              .head()
              .wrapBody(pages.get(index % PAGES_PER_READ), 0, new Interval(nextRow, endRow));
      if (documents.domain() instanceof DictionaryDomain domain) {
        page = domain.bindColumn(page);
      }
    }
  }
}
