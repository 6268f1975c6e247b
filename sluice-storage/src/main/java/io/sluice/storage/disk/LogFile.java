package io.sluice.storage.disk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One file of the disk tier's log. See {@link RecordFormat}. Nothing is synced, because a torn or
 * damaged record only causes its data to be read from Parquet again. One thread at a time appends;
 * any may read.
 */
final class LogFile {
  /** The JDK keeps a direct buffer of the largest transfer size for each thread. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  private static final int TYPICAL_HEADER_BYTES = 512;

  /** A longer name counts as damage. */
  private static final int MAX_NAME_BYTES = 1 << 20;

  /** The group in the header of an erased record. A group with this id would not be restored. */
  private static final long ERASED_GROUP = -1;

  /** Receives the records of a file. */
  @FunctionalInterface
  interface RecordVisitor {
    void visitRecord(RecordKey key, RecordIndex.Extent extent) throws IOException;
  }

  private record Header(RecordKey key, RecordIndex.Extent extent) {}

  private final Path path;
  private final FileChannel channel;

  /** The same channel, unless reads bypass the kernel's page cache. */
  private final FileChannel readChannel;

  private final long startPosition;
  private final Map<Long, Long> byteCountsByGroup = new ConcurrentHashMap<>();

  /**
   * The dictionaries of which the file has entries, also in replaced records. Only the writer uses
   * it.
   */
  private final Set<Integer> dictionaryIds = new HashSet<>();

  /** The records of dictionaries that are not erased. Only the writer uses it. */
  private int dictionaryRecordCount;

  private final AtomicLong size = new AtomicLong();

  /** Opens or creates the file whose first byte has {@code startPosition} in the log. */
  LogFile(Path path, long startPosition, boolean readsDirectly) throws IOException {
    this.path = path;
    this.startPosition = startPosition;
    this.channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    this.readChannel =
        readsDirectly
            ? FileChannel.open(path, StandardOpenOption.READ, loadDirectOption())
            : channel;
    size.set(channel.size());
  }

  long getStartPosition() {
    return startPosition;
  }

  long getSize() {
    return size.get();
  }

  Set<Long> listGroupIds() {
    return byteCountsByGroup.keySet();
  }

  /** Marks the records of the groups in {@code groupIds} obsolete. */
  void removeGroups(LongPredicate groupIds) {
    byteCountsByGroup
        .keySet()
        .removeIf(groupId -> groupId != RecordKey.NO_GROUP && groupIds.test(groupId));
  }

  void markObsolete(long groupId, RecordIndex.Extent extent) {
    byteCountsByGroup.computeIfPresent(groupId, (_, byteCount) -> byteCount - extent.length());
  }

  /**
   * Returns the dictionaries with records here that pass {@code filter}. The caller erases those.
   */
  int[] removeDictionaryIds(IntPredicate filter) {
    int[] removedIds = dictionaryIds.stream().mapToInt(Integer::intValue).filter(filter).toArray();
    Arrays.stream(removedIds).forEach(dictionaryIds::remove);
    return removedIds;
  }

  int getDictionaryRecordCount() {
    return dictionaryRecordCount;
  }

  long countGroupBytes(long groupId) {
    return byteCountsByGroup.getOrDefault(groupId, 0L);
  }

  long countLiveBytes() {
    return byteCountsByGroup.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Adds the records of a file from an earlier process to {@code index}. The file is cut off at the
   * first torn or damaged header, because no erasure could find the rows behind it.
   */
  void indexRecords(RecordIndex index) throws IOException {
    long intactBytes =
        visitRecords((key, extent) -> {
          index.putExtent(key.computeHash(), extent);
          countRecord(key, extent.dictionaryTag(), extent.length());
        });
    size.set(intactBytes);
    channel.truncate(intactBytes);
  }

  /**
   * Visits the records that are not erased, up to the first whose header is torn or damaged.
   * Returns the offset of that record, or else the size.
   */
  @CanIgnoreReturnValue
  long visitRecords(RecordVisitor visitor) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(TYPICAL_HEADER_BYTES);
    long offset = 0;
    long end = getSize();
    while (readHeader(offset, end, buffer) instanceof Header header) {
      if (header.key().groupId() != ERASED_GROUP) {
        visitor.visitRecord(header.key(), header.extent());
      }
      offset += header.extent().length();
    }
    return offset;
  }

  /** Returns null if the record is erased, or its header is damaged. */
  @Nullable RecordKey readKey(RecordIndex.Extent extent) throws IOException {
    Header header =
        readHeader(
            extent.position() - startPosition,
            getSize(),
            ByteBuffer.allocate(TYPICAL_HEADER_BYTES));
    return header == null || header.key().groupId() == ERASED_GROUP ? null : header.key();
  }

  private @Nullable Header readHeader(long offset, long end, ByteBuffer buffer) throws IOException {
    if (end - offset < RecordFormat.FIXED_BYTES) {
      return null;
    }
    readFully(offset, buffer.clear().limit((int) Math.min(buffer.capacity(), end - offset)));
    int length = buffer.position(RecordFormat.LENGTH_OFFSET).getInt();
    long groupId = buffer.getLong();
    int dictionaryTag = buffer.getInt();
    int nameLength = buffer.getInt();
    if (length > end - offset || Integer.compareUnsigned(nameLength, MAX_NAME_BYTES) > 0) {
      return null;
    }
    int headerBytes = RecordFormat.computeHeaderBytes(length, nameLength);
    if (headerBytes > length) {
      return null;
    }
    ByteBuffer whole = buffer;
    if (headerBytes > buffer.limit()) {
      whole = ByteBuffer.allocate(headerBytes);
      readFully(offset, whole);
    }
    if (whole.getInt(0) != RecordFormat.computeHeaderChecksum(whole, headerBytes)) {
      return null;
    }
    byte[] name = new byte[nameLength];
    whole.get(RecordFormat.FIXED_BYTES, name);
    return new Header(
        new RecordKey(groupId, name),
        new RecordIndex.Extent(startPosition + offset, length, dictionaryTag));
  }

  RecordIndex.Extent appendRecord(
      RecordKey key, int dictionaryTag, ByteBuffer header, ByteBuffer content) throws IOException {
    int length = header.remaining() + content.remaining();
    long offset = getSize();
    for (ByteBuffer buffer : List.of(header, content)) {
      while (buffer.hasRemaining()) {
        int byteCount = channel.write(sliceTransfer(buffer), offset);
        buffer.position(buffer.position() + byteCount);
        offset += byteCount;
      }
    }
    return commitRecord(key, dictionaryTag, length);
  }

  /** Appends a record of {@code source} as it is, without holding it in memory. */
  RecordIndex.Extent copyRecord(LogFile source, RecordKey key, RecordIndex.Extent extent)
      throws IOException {
    channel.position(getSize());
    for (long copiedBytes = 0; copiedBytes < extent.length(); ) {
      long byteCount =
          source.channel.transferTo(
              extent.position() - source.startPosition + copiedBytes,
              extent.length() - copiedBytes,
              channel);
      if (byteCount == 0) {
        throw new EOFException("file ends within the record at position=" + extent.position());
      }
      copiedBytes += byteCount;
    }
    return commitRecord(key, extent.dictionaryTag(), extent.length());
  }

  /** Overwrites the content and the key of a record. Its header still leads to the next one. */
  void eraseRecord(RecordKey key, RecordIndex.Extent extent) throws IOException {
    long start = extent.position() - startPosition;
    long end = start + extent.length();
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(extent.length(), MAX_TRANSFER_BYTES));
    long offset = start + RecordFormat.computeHeaderBytes(extent.length(), key.name().length);
    while (offset < end) {
      offset +=
          channel.write(zeros.slice(0, (int) Math.min(zeros.capacity(), end - offset)), offset);
    }
    ByteBuffer header =
        RecordFormat.createBlankHeader(
            new RecordKey(ERASED_GROUP, new byte[key.name().length]), extent.length());
    while (header.hasRemaining()) {
      channel.write(header, start + header.position());
    }
    dictionaryRecordCount -= extent.dictionaryTag() < 0 ? 1 : 0;
  }

  private RecordIndex.Extent commitRecord(RecordKey key, int dictionaryTag, int length) {
    countRecord(key, dictionaryTag, length);
    return new RecordIndex.Extent(startPosition + size.getAndAdd(length), length, dictionaryTag);
  }

  private void countRecord(RecordKey key, int dictionaryTag, int length) {
    byteCountsByGroup.merge(key.groupId(), (long) length, Long::sum);
    if (dictionaryTag < 0) {
      dictionaryIds.add(-dictionaryTag);
      dictionaryRecordCount++;
    }
  }

  void closeFile(boolean isDeleted) throws IOException {
    channel.close();
    readChannel.close();
    if (isDeleted) {
      Files.deleteIfExists(path);
    }
  }

  /**
   * Reads at least {@code minByteCount} bytes into the empty {@code buffer}. It and {@code offset}
   * are aligned for direct reads.
   */
  void readAligned(long offset, ByteBuffer buffer, int minByteCount) throws IOException {
    while (buffer.position() < minByteCount) {
      if (readChannel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("file ends within length=" + minByteCount + " at offset=" + offset);
      }
    }
  }

  /** Fills {@code buffer}, whose index 0 corresponds to {@code offset}, and flips it. */
  private void readFully(long offset, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      int byteCount = channel.read(sliceTransfer(buffer), offset + buffer.position());
      if (byteCount < 0) {
        throw new EOFException(
            "file ends within length=" + buffer.limit() + " at offset=" + offset);
      }
      buffer.position(buffer.position() + byteCount);
    }
    buffer.flip();
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  /**
   * The JDK exports this option, but javac has a warning for its name that no annotation
   * suppresses.
   */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("the JDK has no option for direct reads", failure);
    }
  }
}
