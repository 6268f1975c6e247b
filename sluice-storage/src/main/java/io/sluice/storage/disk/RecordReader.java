package io.sluice.storage.disk;

import static io.sluice.storage.disk.RecordFormat.PAGE_BYTES;

import io.sluice.storage.segment.Interval;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Reads and verifies some pages of one record, in at most two reads. Calls block. */
final class RecordReader {
  private final LogFile file;
  private final RecordIndex.Extent extent;
  private final ByteBuffer record;
  private int readBytes;

  /** Creates a reader whose {@code buffer} has room for the whole record. */
  RecordReader(LogFile file, RecordIndex.Extent extent, byte[] buffer) {
    this.file = file;
    this.extent = extent;
    this.record = ByteBuffer.wrap(buffer, 0, extent.length());
  }

  /**
   * Returns the content, of which only the selected bytes are valid, or null if the record has
   * another key.
   */
  @Nullable ByteBuffer readContent(RecordKey key, RecordSelector selector) throws IOException {
    ByteBuffer identity = RecordFormat.encodeIdentity(key, extent.dictionaryTag(), extent.length());
    int checksumOffset = RecordFormat.LENGTH_OFFSET + identity.limit();
    int contentOffset = RecordFormat.computeHeaderBytes(extent.length(), key.name().length);
    if (contentOffset > extent.length()) {
      return null;
    }
    ByteBuffer checksums = record.slice(checksumOffset, contentOffset - checksumOffset);
    ByteBuffer content =
        record.slice(contentOffset, extent.length() - contentOffset).order(ByteOrder.LITTLE_ENDIAN);

    int headPageCount = Math.ceilDiv(selector.countHeadBytes(content.limit()), PAGE_BYTES);
    readRange(0, contentOffset + headPageCount * PAGE_BYTES);
    if (!identity.equals(record.slice(RecordFormat.LENGTH_OFFSET, identity.limit()))) {
      return null;
    }
    verifyChecksum(record.getInt(0), RecordFormat.computeHeaderChecksum(record, contentOffset));
    verifyPages(content, checksums, 0, headPageCount);

    Interval body = selector.locateBody(content);
    int startPage = Math.max(headPageCount, body.start() / PAGE_BYTES);
    int endPage = Math.ceilDiv(body.end(), PAGE_BYTES);
    if (startPage < endPage) {
      readRange(contentOffset + startPage * PAGE_BYTES, contentOffset + endPage * PAGE_BYTES);
      verifyPages(content, checksums, startPage, endPage);
    }
    return content;
  }

  int getReadBytes() {
    return readBytes;
  }

  private void readRange(int start, int end) throws IOException {
    ByteBuffer range = record.slice(0, Math.min(end, extent.length())).position(start);
    readBytes += range.remaining();
    file.readFully(extent.position() - file.getStartPosition(), range);
  }

  private void verifyPages(ByteBuffer content, ByteBuffer checksums, int startPage, int endPage)
      throws IOException {
    for (int page = startPage; page < endPage; page++) {
      verifyChecksum(
          checksums.getInt(Integer.BYTES * page), RecordFormat.computePageChecksum(content, page));
    }
  }

  private void verifyChecksum(int stored, int computed) throws IOException {
    if (stored != computed) {
      throw new IOException("record at position=" + extent.position() + " has a wrong checksum");
    }
  }
}
