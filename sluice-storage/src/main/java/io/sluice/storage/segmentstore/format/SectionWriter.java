package io.sluice.storage.segmentstore.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.storage.segment.ColumnRows;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects the columns of one section, until it is appended to an {@link ObjectWriter}. */
public final class SectionWriter {
  private static final int MAX_PAGE_ROW_COUNT = 1 << 18;

  /** The mean size of a column's pages, unless its blocks are larger. */
  private static final int MAX_MEAN_PAGE_BYTES = 512 << 10;

  private static final int OVERHEAD_BYTES_PER_COLUMN = 320;

  private final int rowCount;
  private final MemoryBudget budget;
  private final List<ColumnEntry> entries = new ArrayList<>();
  private final List<ByteBuffer> heads = new ArrayList<>();
  private final List<ByteBuffer> bodies = new ArrayList<>();
  private long maxStringBytes;

  /** Creates a writer that reserves the columns in {@code budget}. */
  public SectionWriter(int rowCount, MemoryBudget budget) {
    this.rowCount = rowCount;
    this.budget = budget;
  }

  /** Adds a column that has a dictionary of its own, or none. */
  public void addColumn(long columnId, EncodedColumn column) {
    addColumn(columnId, column, SectionDirectory.NO_DICTIONARY, 0);
  }

  /** Adds a column whose codes are below {@code entryCount} in a shared dictionary. */
  public void addColumn(long columnId, EncodedColumn column, long dictionaryId, int entryCount) {
    ByteBuffer head = ByteBuffer.wrap(SegmentCodec.encodeHead(column, budget));
    ByteBuffer body = SegmentCodec.wrapBody(column, new Interval(0, rowCount));
    budget.reserve((long) OVERHEAD_BYTES_PER_COLUMN + head.capacity() + body.capacity());
    long fittingRowCount = (long) rowCount * MAX_MEAN_PAGE_BYTES / Math.max(1, body.remaining());
    int pageRowCount =
        Integer.highestOneBit(
            Math.clamp(fittingRowCount, EncodedColumn.BLOCK_ROW_COUNT, MAX_PAGE_ROW_COUNT));
    List<Extent> pages = new ArrayList<>();
    for (int row = 0; row < rowCount; row += pageRowCount) {
      Interval rows = new Interval(row, Math.min(rowCount, row + pageRowCount));
      pages.add(Extent.describeBytes(0, 0, SegmentCodec.wrapBody(column, rows)));
    }
    entries.add(
        new ColumnEntry(
            columnId,
            dictionaryId,
            entryCount,
            pageRowCount,
            Extent.describeBytes(0, 0, head),
            pages));
    maxStringBytes = Math.max(maxStringBytes, ColumnRows.estimateStringBytes(column, rowCount));
    heads.add(head);
    bodies.add(body);
  }

  /** See {@link Section#maxStringBytes}. */
  public long getMaxStringBytes() {
    return maxStringBytes;
  }

  /** Appends the section to {@code object}, and returns the extent of its directory. */
  public Extent appendSection(ObjectWriter object) {
    ByteBuf output = Unpooled.buffer();
    new SectionDirectory(entries).encode(output);
    Extent directory = object.appendExtent(ByteBuffer.wrap(ByteBufUtil.getBytes(output)));
    heads.forEach(object::appendBytes);
    bodies.forEach(object::appendBytes);
    return directory;
  }
}
