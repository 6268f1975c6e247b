package io.sluice.storage.disk;

import static io.sluice.storage.disk.RecordFormat.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies pages of the content of one record. One thread at a time uses it. */
public final class RecordReader {
  private final DiskTier tier;
  private final LogFile file;
  private final RecordKey key;
  private final RecordIndex.Extent extent;
  private final int headerBytes;

  /** The offset of the content in the file. */
  private final long contentOffset;

  /** Null until the first read. It ends with the checksums of the pages. */
  private @Nullable ByteBuffer header;

  RecordReader(DiskTier tier, LogFile file, RecordKey key, RecordIndex.Extent extent) {
    this.tier = tier;
    this.file = file;
    this.key = key;
    this.extent = extent;
    this.headerBytes = RecordFormat.computeHeaderBytes(extent.length(), key.name().length);
    this.contentOffset = extent.position() - file.getStartPosition() + headerBytes;
  }

  /** Returns the length of the content. */
  public int getLength() {
    return Math.max(0, extent.length() - headerBytes);
  }

  /**
   * Copies {@code length} bytes from {@code offset} of the content to {@code target[position]}.
   * Returns false, and forgets the record, if it has been deleted or is damaged. Blocks.
   *
   * @param readAheadOffset up to which the thread's next call will probably read
   */
  public boolean tryRead(int offset, int length, int readAheadOffset, byte[] target, int position) {
    int end = offset + length;
    long readEnd =
        contentOffset
            + Math.min(
                getLength(),
                (long) PAGE_BYTES * Math.ceilDiv(Math.max(end, readAheadOffset), PAGE_BYTES));
    TransferBuffer buffer = TransferBuffer.getForCurrentThread();
    try {
      ByteBuffer checksums = readHeader(buffer, offset == 0 ? readEnd : 0);
      for (int next = offset; next < end; ) {
        int page = next / PAGE_BYTES;
        int pageStart = page * PAGE_BYTES;
        ByteBuffer bytes =
            buffer.readBytes(
                this,
                contentOffset + pageStart,
                Math.min(PAGE_BYTES, getLength() - pageStart),
                readEnd);
        verifyChecksum(
            checksums.getInt(RecordFormat.FIXED_BYTES + key.name().length + Integer.BYTES * page),
            RecordFormat.computePageChecksum(bytes, 0));
        int byteCount = Math.min(end - next, pageStart + PAGE_BYTES - next);
        bytes.get(next - pageStart, target, position + next - offset, byteCount);
        next += byteCount;
      }
      return true;
    } catch (IOException failure) {
      tier.discardRecord(key, extent, failure);
      return false;
    }
  }

  void readFile(long offset, ByteBuffer buffer, int minByteCount) throws IOException {
    long startNanos = System.nanoTime();
    file.readAligned(offset, buffer, minByteCount);
    tier.recordRead(buffer.position(), System.nanoTime() - startNanos);
  }

  private ByteBuffer readHeader(TransferBuffer buffer, long readEnd) throws IOException {
    if (header == null) {
      ByteBuffer bytes = ByteBuffer.allocate(headerBytes);
      while (bytes.hasRemaining()) {
        bytes.put(
            buffer.readBytes(
                this,
                contentOffset - bytes.remaining(),
                Math.min(PAGE_BYTES, bytes.remaining()),
                readEnd));
      }
      ByteBuffer identity =
          RecordFormat.encodeIdentity(key, extent.dictionaryTag(), extent.length());
      if (!identity.equals(bytes.slice(RecordFormat.LENGTH_OFFSET, identity.limit()))) {
        throw new IOException("record at position=" + extent.position() + " has another key");
      }
      verifyChecksum(bytes.getInt(0), RecordFormat.computeHeaderChecksum(bytes, headerBytes));
      header = bytes;
    }
    return header;
  }

  private void verifyChecksum(int stored, int computed) throws IOException {
    if (stored != computed) {
      throw new IOException("record at position=" + extent.position() + " has a wrong checksum");
    }
  }
}
