package io.sluice.storage.segmentstore.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The location of each column of a section. A column that it lacks is NULL, or is the section's
 * only tenant.
 *
 * <p>It is stored as the format version, the length of all heads, and for each column: its id, its
 * dictionary's id and entry count, its rows per page, and the length and checksum of its head and
 * of each page. All heads follow in the same order, and then all bodies.
 */
public record SectionDirectory(List<ColumnEntry> columns) {
  /** Changes with this layout, the column encodings, decoded values and the manifests' forms. */
  public static final int FORMAT_VERSION = 3;

  /** The id of the hidden bigint column of {@linkplain Section#rowIds row ids}. */
  public static final long ROW_ID_COLUMN = 0;

  public static final long NO_DICTIONARY = 0;

  /**
   * One column.
   *
   * @param dictionaryId the shared dictionary of the codes, or {@link #NO_DICTIONARY}
   * @param dictionaryEntryCount all codes are below it
   * @param pageRowCount a power of two, and at least a block
   * @param head the input of {@code SegmentCodec.decodeHead}
   * @param pages the adjacent pieces of the body. Each is what {@code ColumnHead.locateRows} gives
   *     for its rows
   */
  public record ColumnEntry(
      long columnId,
      long dictionaryId,
      int dictionaryEntryCount,
      int pageRowCount,
      Extent head,
      List<Extent> pages) {}

  /** Verifies and decodes the remaining {@code bytes}, which are those of {@code extent}. */
  public static SectionDirectory decode(Extent extent, ByteBuffer bytes) {
    extent.verifyBytes(bytes);
    ByteBuf input = Unpooled.wrappedBuffer(bytes.slice());
    int version = input.readInt();
    if (version != FORMAT_VERSION) {
      throw new QueryException(
          SqlState.INDEX_CORRUPTED,
          "object %016x of the segment store has format version %d, expected %d"
              .formatted(extent.objectId(), version, FORMAT_VERSION));
    }
    long headsOffset = extent.offset() + extent.length();
    ExtentReader heads = new ExtentReader(input, extent.objectId(), headsOffset);
    ExtentReader pages = new ExtentReader(input, extent.objectId(), headsOffset + input.readInt());
    List<ColumnEntry> columns = new ArrayList<>();
    while (input.isReadable()) {
      columns.add(
          new ColumnEntry(
              input.readLong(),
              input.readLong(),
              input.readInt(),
              input.readInt(),
              heads.readExtent(),
              WirePrimitives.readList(input, pages::readExtent)));
    }
    return new SectionDirectory(columns);
  }

  public @Nullable ColumnEntry findColumn(long columnId) {
    for (ColumnEntry column : columns) {
      if (column.columnId() == columnId) {
        return column;
      }
    }
    return null;
  }

  /** Writes the directory. Only the lengths and checksums of its extents are stored. */
  void encode(ByteBuf output) {
    output.writeInt(FORMAT_VERSION);
    output.writeInt(columns.stream().mapToInt(column -> column.head().length()).sum());
    for (ColumnEntry column : columns) {
      output.writeLong(column.columnId()).writeLong(column.dictionaryId());
      output.writeInt(column.dictionaryEntryCount()).writeInt(column.pageRowCount());
      output.writeInt(column.head().length()).writeLong(column.head().checksum());
      WirePrimitives.writeList(
          output,
          column.pages(),
          page -> output.writeInt(page.length()).writeLong(page.checksum()));
    }
  }

  /** Reads the lengths and checksums of adjacent extents. */
  private static final class ExtentReader {
    private final ByteBuf input;
    private final long objectId;
    private long offset;

    ExtentReader(ByteBuf input, long objectId, long offset) {
      this.input = input;
      this.objectId = objectId;
      this.offset = offset;
    }

    Extent readExtent() {
      Extent extent = new Extent(objectId, offset, input.readInt(), input.readLong());
      offset += extent.length();
      return extent;
    }
  }
}
