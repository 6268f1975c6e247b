package io.sluice.ingest;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * The content of one batch, and all memory that the batch takes until it is committed. One thread
 * uses it at a time.
 *
 * <p>The memory for the parsed rows is reserved together with the content. Otherwise an overload
 * would fill the limit with contents of which none can be parsed.
 */
public final class BatchBuffer implements MemoryBudget, AutoCloseable {
  /** The content, and an estimate of its rows while they are sorted and encoded. */
  private static final int BYTES_PER_CONTENT_BYTE = 3;

  private static final int MAX_CONTENT_BYTES = 64 << 20;

  /** The request's own objects, and the headers of its vectors. */
  private static final int OVERHEAD_BYTES = 4096;

  private static final int READ_BYTES = 64 << 10;

  private final MemoryBudget budget;
  private final int maxContentBytes;
  private final long maxUsedBytes;
  private byte[] content = new byte[0];
  private int length;
  private int expectedLength;
  private long usedBytes = OVERHEAD_BYTES;
  private long reservedBytes;

  /**
   * Creates an empty batch.
   *
   * @param budget throws 53000 during an overload
   * @param shareBytes what {@code budget} grants when it is unused, from which the limits follow
   */
  public BatchBuffer(MemoryBudget budget, long shareBytes) {
    this.budget = budget;
    this.maxContentBytes =
        Math.clamp(shareBytes / 2 / BYTES_PER_CONTENT_BYTE, 0, MAX_CONTENT_BYTES);
    this.maxUsedBytes = shareBytes * 3 / 4;
  }

  /**
   * Throws like {@link #appendBytes} if a content of {@code byteCount} would not fit now. It keeps
   * no reservation, so a client cannot hold memory by announcing what it never sends.
   */
  public void expectContent(long byteCount) {
    checkLength(byteCount);
    budget.reserve(BYTES_PER_CONTENT_BYTE * byteCount);
    budget.release(BYTES_PER_CONTENT_BYTE * byteCount);
    expectedLength = (int) byteCount;
  }

  /** Appends the remaining {@code bytes}. Throws 54000, or 53000 during an overload. */
  public void appendBytes(ByteBuffer bytes) {
    int count = bytes.remaining();
    checkLength((long) length + count);
    int newLength = length + count;
    if (newLength > content.length) {
      int capacity =
          Math.clamp(
              2L * content.length,
              newLength,
              newLength <= expectedLength ? expectedLength : maxContentBytes);
      // The part for the rows also covers the old array while it is copied.
      raiseReservation(OVERHEAD_BYTES + (long) BYTES_PER_CONTENT_BYTE * capacity);
      reserve(capacity - content.length);
      content = Arrays.copyOf(content, capacity);
    }
    bytes.get(content, length, count);
    length = newLength;
  }

  @Override
  public void reserve(long bytes) {
    if (usedBytes + bytes > maxUsedBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of a batch need more than max_memory_bytes=%d; send it in parts"
              .formatted(maxUsedBytes));
    }
    raiseReservation(usedBytes + bytes);
    usedBytes += bytes;
  }

  @Override
  public void release(long bytes) {
    usedBytes -= bytes;
  }

  @Override
  public void close() {
    content = new byte[0];
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  byte[] getContent() {
    return content;
  }

  int getLength() {
    return length;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Decompresses the content. The JDK's reader would ignore a damaged second member. */
  void decompressGzip() {
    byte[] compressed = content;
    try (InputStream input =
        GzipCompressorInputStream.builder()
            .setInputStream(new ByteArrayInputStream(compressed, 0, length))
            .setDecompressConcatenated(true)
            .get()) {
      content = new byte[0];
      length = 0;
      byte[] part = new byte[READ_BYTES];
      for (int count = input.read(part); count >= 0; count = input.read(part)) {
        appendBytes(ByteBuffer.wrap(part, 0, count));
      }
      release(compressed.length);
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.BAD_COPY_FILE_FORMAT, "the content is not valid gzip: " + failure);
    }
  }

  /** Drops the content, and keeps only the reservation of what is in use. */
  void dropContent() {
    release(content.length);
    content = new byte[0];
    length = 0;
    if (reservedBytes > usedBytes) {
      budget.release(reservedBytes - usedBytes);
      reservedBytes = usedBytes;
    }
  }

  private void checkLength(long byteCount) {
    if (byteCount > maxContentBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a batch has more than max_batch_bytes=%d; send it in parts".formatted(maxContentBytes));
    }
  }

  private void raiseReservation(long byteCount) {
    if (byteCount > reservedBytes) {
      budget.reserve(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }
}
