package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.DataType;
import io.sluice.storage.segment.ColumnHead;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.page.PageDecoder;
import io.sluice.storage.segmentstore.page.PageRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The head and the pages of one column of a section. Thread-safe. */
final class ColumnPages {
  /** The objects of a page or a head, apart from its bytes. */
  static final int OVERHEAD_BYTES = 128;

  private record Body(byte[] bytes, int offset) {}

  private record Head(ColumnHead head, int length) {}

  private static final PageDecoder<Body> BODY_DECODER =
      new PageDecoder<>() {
        @Override
        public Body decodePage(byte[] bytes, int offset, int length) {
          return new Body(bytes, offset);
        }

        @Override
        public boolean retainsBytes() {
          return true;
        }

        @Override
        public long estimateRetainedBytes(Body value) {
          return 0;
        }
      };

  private final ColumnEntry entry;
  private final int rowCount;
  private final PageSlot<Head> head;
  private final List<PageSlot<Body>> bodies;

  ColumnPages(ColumnEntry entry, DataType type, int rowCount) {
    this.entry = entry;
    this.rowCount = rowCount;
    this.head =
        new PageSlot<>(
            new PageRequest<>(entry.head().toPageKey(), new HeadDecoder(type, rowCount)));
    this.bodies =
        entry.pages().stream()
            .map(page -> new PageSlot<>(new PageRequest<>(page.toPageKey(), BODY_DECODER)))
            .toList();
  }

  ColumnEntry getEntry() {
    return entry;
  }

  /** Returns the column, or null after a miss. {@code domain} is that of its codes, if any. */
  @Nullable OpenColumn tryOpenColumn(PinSet pins, @Nullable DictionaryDomain domain) {
    return pins.tryPinValue(head) instanceof Head found
        ? new PagedColumn(found.head(), domain)
        : null;
  }

  /** Like {@link #tryOpenColumn}, for a reader that does not cache the pages. */
  ColumnDeriver.@Nullable Documents tryOpenDocuments(
      PinSet pins, @Nullable DictionaryDomain domain) {
    return pins.tryPinValue(head) instanceof Head found
        ? new ColumnDeriver.Documents(entry, found.head(), domain, rowCount)
        : null;
  }

  private final class PagedColumn implements OpenColumn {
    private final ColumnHead columnHead;
    private final @Nullable DictionaryDomain domain;

    PagedColumn(ColumnHead columnHead, @Nullable DictionaryDomain domain) {
      this.columnHead = columnHead;
      this.domain = domain;
    }

    @Override
    public int getPageRowCount() {
      return entry.pageRowCount();
    }

    @Override
    public EncodedColumn createBounds() {
      return bindDomain(columnHead.wrapNoRows());
    }

    @Override
    public long countPageBytes(int row) {
      return entry.pages().get(row / entry.pageRowCount()).length();
    }

    @Override
    public @Nullable EncodedColumn tryPinRows(PinSet pins, int row) {
      int index = row / entry.pageRowCount();
      Body body = pins.tryPinValue(bodies.get(index));
      if (body == null) {
        return null;
      }
      int firstRow = index * entry.pageRowCount();
      Interval rows =
          new Interval(firstRow, firstRow + Math.min(entry.pageRowCount(), rowCount - firstRow));
      return bindDomain(columnHead.wrapBody(body.bytes(), body.offset(), rows));
    }

    @Override
    public void releaseRows(EncodedColumn column) {
      column.detachBody();
    }

    private EncodedColumn bindDomain(EncodedColumn column) {
      return domain == null ? column : domain.bindColumn(column);
    }
  }

  /** A cached head refers to no dictionary, so that each is evicted by itself. */
  private record HeadDecoder(DataType type, int rowCount) implements PageDecoder<Head> {
    @Override
    public Head decodePage(byte[] bytes, int offset, int length) {
      ByteBuffer input = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
      return new Head(
          SegmentCodec.decodeHead(input, type, rowCount, DictionaryDomain.UNBOUND), length);
    }

    @Override
    public boolean retainsBytes() {
      return false;
    }

    @Override
    public long estimateRetainedBytes(Head value) {
      return OVERHEAD_BYTES
          + Math.max(value.length(), value.head().wrapNoRows().getRetainedBytes());
    }
  }
}
