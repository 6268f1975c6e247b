package io.sluice.storage.cache;

import io.sluice.storage.store.MemoryBudget;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One segment on disk: a sequence of records, each a part number, a length, a CRC-32C and that many
 * bytes. The checksum also covers the file's name and the part number. Nothing is synced, because a
 * torn or damaged record only causes its part to be read from Parquet again.
 */
final class SegmentFile {
  /** The part number of the source rows. A column's is its position in the table. */
  static final int SOURCE_ROWS_PART = -1;

  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** The JDK keeps a direct buffer of the largest transfer size for each thread. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  private SegmentFile() {}

  /** Returns whether the file lists all of {@code parts}, without verifying their content. */
  static boolean hasParts(Path path, int[] parts) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      for (int part : parts) {
        if (findRecord(channel, part) == null) {
          return false;
        }
      }
      return true;
    }
  }

  /** Returns the verified content of {@code part}, or null if the file lacks it. */
  static @Nullable ByteBuffer readPart(Path path, int part, MemoryBudget budget)
      throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      RecordHeader header = findRecord(channel, part);
      if (header == null) {
        return null;
      }
      budget.reserve(header.length());
      ByteBuffer content = readFully(channel, header.contentPosition(), header.length());
      if (computeChecksum(path, part, content) != header.checksum()) {
        throw new IOException("part=" + part + " has a wrong checksum");
      }
      return content;
    }
  }

  /** Appends a record and returns the new size of the file. */
  static long appendPart(Path path, int part, ByteBuffer content) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(part).putInt(content.remaining()).putInt(computeChecksum(path, part, content));
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (ByteBuffer buffer : List.of(header.flip(), content)) {
        while (buffer.hasRemaining()) {
          buffer.position(buffer.position() + channel.write(sliceTransfer(buffer)));
        }
      }
      return channel.size();
    }
  }

  private record RecordHeader(long contentPosition, int length, int checksum) {}

  private static @Nullable RecordHeader findRecord(FileChannel channel, int expectedPart)
      throws IOException {
    long size = channel.size();
    for (long position = 0; position < size; ) {
      ByteBuffer header = readFully(channel, position, HEADER_BYTES);
      int part = header.getInt();
      int length = header.getInt();
      position += HEADER_BYTES;
      if (length < 0 || length > size - position) {
        throw new IOException("record with length=" + length + " ends after size=" + size);
      } else if (part == expectedPart) {
        return new RecordHeader(position, length, header.getInt());
      }
      position += length;
    }
    return null;
  }

  private static ByteBuffer readFully(FileChannel channel, long position, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      int byteCount = channel.read(sliceTransfer(buffer), position + buffer.position());
      if (byteCount < 0) {
        throw new EOFException("file ends within length=" + length + " at position=" + position);
      }
      buffer.position(buffer.position() + byteCount);
    }
    return buffer.flip();
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  private static int computeChecksum(Path path, int part, ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update((path.getFileName() + "/" + part).getBytes(StandardCharsets.UTF_8));
    checksum.update(content.duplicate());
    return (int) checksum.getValue();
  }
}
