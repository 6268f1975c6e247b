package io.sluice.storage.segmentstore.format;

import io.sluice.columnar.DataType;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and verifies single extents and columns, into the arrays of {@code budget}. Blocks. */
public record ColumnLoader(SegmentStore store, MemoryBudget budget) {
  /** Returns the bytes of {@code extent}, in little-endian order. */
  public ByteBuffer readExtent(Extent extent) {
    ByteBuffer bytes = ByteBuffer.wrap(budget.allocateBytes(extent.length()), 0, extent.length());
    store.readRange(extent.createObjectKey(), extent.offset(), List.of(bytes));
    extent.verifyBytes(bytes);
    return bytes.order(ByteOrder.LITTLE_ENDIAN);
  }

  public SectionDirectory readDirectory(Section section) {
    return SectionDirectory.decode(section.directory(), readExtent(section.directory()));
  }

  /** Reads all {@code rowCount} rows. {@code domain} is required if the column has one. */
  public EncodedColumn readColumn(
      ColumnEntry column, DataType type, int rowCount, @Nullable DictionaryDomain domain) {
    Extent first = column.pages().getFirst();
    int length = column.pages().stream().mapToInt(Extent::length).sum();
    byte[] body = budget.allocateBytes(length + ColumnHead.PADDING_BYTES);
    store.readRange(
        first.createObjectKey(), first.offset(), List.of(ByteBuffer.wrap(body, 0, length)));
    for (Extent page : column.pages()) {
      page.verifyBytes(
          ByteBuffer.wrap(body, (int) (page.offset() - first.offset()), page.length()));
    }
    return SegmentCodec.decodeHead(readExtent(column.head()), type, rowCount, domain)
        .wrapBody(body, 0, new Interval(0, rowCount));
  }
}
