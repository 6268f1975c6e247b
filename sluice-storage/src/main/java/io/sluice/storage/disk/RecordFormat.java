package io.sluice.storage.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a record in the disk tier's log. Its header is a CRC-32C of the rest of the header,
 * the record's length, its group, its dictionary tag, the length of its name, the name, and a
 * CRC-32C of each page of the content. So any pages can be read and verified without the others.
 */
final class RecordFormat {
  static final int LENGTH_OFFSET = Integer.BYTES;

  /** The bytes that precede the name. */
  static final int FIXED_BYTES = 4 * Integer.BYTES + Long.BYTES;

  static final int PAGE_BYTES = 8 * 1024;

  private RecordFormat() {}

  /** Returns the header of a record whose content is {@code content} up to its limit. */
  static ByteBuffer createHeader(RecordKey key, int dictionaryTag, ByteBuffer content) {
    int pageCount = Math.ceilDiv(content.limit(), PAGE_BYTES);
    int headerBytes = FIXED_BYTES + key.name().length + Integer.BYTES * pageCount;
    ByteBuffer header =
        ByteBuffer.allocate(headerBytes)
            .putInt(0)
            .put(encodeIdentity(key, dictionaryTag, headerBytes + content.limit()));
    for (int page = 0; page < pageCount; page++) {
      header.putInt(computePageChecksum(content, page));
    }
    return header.putInt(0, computeHeaderChecksum(header, headerBytes)).flip();
  }

  /** Returns the header of a record of {@code length} bytes, without checksums of its pages. */
  static ByteBuffer createBlankHeader(RecordKey key, int length) {
    int headerBytes = computeHeaderBytes(length, key.name().length);
    ByteBuffer header =
        ByteBuffer.allocate(headerBytes)
            .putInt(0)
            .put(encodeIdentity(key, DiskTier.NO_DICTIONARY, length));
    return header.putInt(0, computeHeaderChecksum(header, headerBytes)).clear();
  }

  /** Returns the header from the record's length to its name. */
  static ByteBuffer encodeIdentity(RecordKey key, int dictionaryTag, int length) {
    return ByteBuffer.allocate(FIXED_BYTES - LENGTH_OFFSET + key.name().length)
        .putInt(length)
        .putLong(key.groupId())
        .putInt(dictionaryTag)
        .putInt(key.name().length)
        .put(key.name())
        .flip();
  }

  /** Returns the size of the header of a record of {@code length} bytes. */
  static int computeHeaderBytes(int length, int nameLength) {
    int checksumOffset = FIXED_BYTES + nameLength;
    int pageCount = Math.ceilDiv(Math.max(0, length - checksumOffset), PAGE_BYTES + Integer.BYTES);
    return checksumOffset + Integer.BYTES * pageCount;
  }

  static int computeHeaderChecksum(ByteBuffer record, int headerBytes) {
    return computeChecksum(record, LENGTH_OFFSET, headerBytes);
  }

  static int computePageChecksum(ByteBuffer content, int page) {
    return computeChecksum(
        content, page * PAGE_BYTES, Math.min(content.limit(), (page + 1) * PAGE_BYTES));
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, end - start));
    return (int) checksum.getValue();
  }
}
