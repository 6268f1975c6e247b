package io.sluice.storage.segmentstore.read;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segmentstore.format.Section;
import io.sluice.storage.segmentstore.format.SectionDirectory;
import io.sluice.storage.segmentstore.format.SectionDirectory.ColumnEntry;
import io.sluice.storage.segmentstore.page.PageDecoder;
import io.sluice.storage.segmentstore.page.PageRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The decoded directory of a section, as the page cache holds it. Thread-safe. */
final class SectionPages {
  private final int rowCount;
  private final ColumnEntry[] entries;
  private final long[] columnIds;

  /** Those that a scan has needed. */
  private final AtomicReferenceArray<@Nullable ColumnPages> columns;

  private volatile @Nullable EncodedColumn tenantColumn;

  private SectionPages(SectionDirectory directory, int rowCount) {
    this.rowCount = rowCount;
    this.entries = directory.columns().toArray(ColumnEntry[]::new);
    this.columnIds = Arrays.stream(entries).mapToLong(ColumnEntry::columnId).toArray();
    this.columns = new AtomicReferenceArray<>(entries.length);
  }

  static PageSlot<SectionPages> createSlot(Section section) {
    return new PageSlot<>(new PageRequest<>(section.directory().toPageKey(), new Decoder(section)));
  }

  /** Returns null if the column was not indexed for any of the section's rows. */
  @Nullable ColumnPages findColumn(long columnId, DataType type) {
    for (int index = 0; index < columnIds.length; index++) {
      if (columnIds[index] == columnId) {
        ColumnPages column = columns.get(index);
        if (column == null) {
          column = new ColumnPages(entries[index], type, rowCount);
          columns.set(index, column);
        }
        return column;
      }
    }
    return null;
  }

  /** Returns the column of a section that has only {@code tenant}, and so does not store it. */
  EncodedColumn getTenantColumn(DataType type, Value tenant) {
    EncodedColumn column = tenantColumn;
    if (column == null) {
      column = SegmentBuilder.buildTenantColumn(type, tenant, rowCount);
      tenantColumn = column;
    }
    return column;
  }

  private record Decoder(Section section) implements PageDecoder<SectionPages> {
    @Override
    public SectionPages decodePage(byte[] bytes, int offset, int length) {
      return new SectionPages(
          SectionDirectory.decode(section.directory(), ByteBuffer.wrap(bytes, offset, length)),
          section.rowCount());
    }

    @Override
    public boolean retainsBytes() {
      return false;
    }

    @Override
    public long estimateRetainedBytes(SectionPages value) {
      return ColumnPages.OVERHEAD_BYTES
          * Arrays.stream(value.entries).mapToLong(entry -> 2L + entry.pages().size()).sum();
    }
  }
}
