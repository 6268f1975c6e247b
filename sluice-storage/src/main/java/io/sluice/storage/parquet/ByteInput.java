package io.sluice.storage.parquet;

import io.sluice.columnar.LittleEndian;
import io.sluice.storage.store.MemoryBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * A window over a byte sequence that decoders read in place. The array extends at least {@link
 * #PADDING_BYTES} past the valid bytes, so a decoder may load a whole word at any valid position.
 */
final class ByteInput extends InputStream {
  static final int PADDING_BYTES = Long.BYTES;

  private final PageBuffers buffers;
  private final MemoryBudget budget;
  private byte[] buffer = new byte[PADDING_BYTES];
  private int position;
  private int limit;

  private InputStream source = InputStream.nullInputStream();
  private long unreadSourceBytes;
  private int windowBytes;

  ByteInput(PageBuffers buffers, MemoryBudget budget) {
    this.buffers = buffers;
    this.budget = budget;
  }

  /** Reads the next {@code length} bytes of {@code source}, about {@code windowBytes} at a time. */
  void resetToStream(InputStream source, long length, int windowBytes) {
    this.source = source;
    this.unreadSourceBytes = length;
    this.windowBytes = windowBytes;
    position = 0;
    limit = 0;
  }

  /** Makes the content {@code length} bytes, which the caller writes to the returned array. */
  byte[] resetToLength(int length) {
    resetToStream(InputStream.nullInputStream(), 0, 0);
    ensureCapacity(length);
    limit = length;
    return buffer;
  }

  /** Returns the window's array, which {@link #consumeBytes} and {@link #requireBytes} replace. */
  byte[] getBuffer() {
    return buffer;
  }

  long getRemainingBytes() {
    return limit - position + unreadSourceBytes;
  }

  /** Brings the next {@code length} bytes into the window and returns their offset in it. */
  int requireBytes(int length) {
    if (length > limit - position || length < 0) {
      fillWindow(length);
    }
    return position;
  }

  /** Like {@link #requireBytes}, and advances past the bytes. */
  int consumeBytes(int length) {
    int offset = requireBytes(length);
    position = offset + length;
    return offset;
  }

  int readInt() {
    int offset = consumeBytes(Integer.BYTES);
    return LittleEndian.readInt(buffer, offset);
  }

  int readUnsignedByte() {
    int offset = consumeBytes(1);
    return buffer[offset] & 0xFF;
  }

  /** Reads an unsigned LEB128 number. */
  int readVarint() {
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      int next = readUnsignedByte();
      value |= (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedParquetException("varint is longer than 5 bytes");
  }

  /** Moves the next {@code length} bytes to {@code target}, replacing its content. */
  void moveBytes(int length, ByteInput target) {
    int offset = consumeBytes(length);
    System.arraycopy(buffer, offset, target.resetToLength(length), 0, length);
  }

  void skipBytes(long length) {
    checkRemaining(length);
    int bufferedBytes = (int) Math.min(length, limit - position);
    position += bufferedBytes;
    try {
      source.skipNBytes(length - bufferedBytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    unreadSourceBytes -= length - bufferedBytes;
  }

  @Override
  public int read() {
    return getRemainingBytes() == 0 ? -1 : readUnsignedByte();
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (getRemainingBytes() == 0) {
      return length == 0 ? 0 : -1;
    }
    requireBytes(1);
    int byteCount = Math.min(length, limit - position);
    System.arraycopy(buffer, position, target, offset, byteCount);
    position += byteCount;
    return byteCount;
  }

  private void fillWindow(int length) {
    checkRemaining(length);
    int bufferedBytes = limit - position;
    int targetBytes = (int) Math.min(getRemainingBytes(), Math.max(length, windowBytes));
    byte[] previous = buffer;
    ensureCapacity(targetBytes);
    System.arraycopy(previous, position, buffer, 0, bufferedBytes);
    int missingBytes = targetBytes - bufferedBytes;
    try {
      if (source.readNBytes(buffer, bufferedBytes, missingBytes) < missingBytes) {
        throw new MalformedParquetException("page is shorter than its header states");
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    unreadSourceBytes -= missingBytes;
    position = 0;
    limit = targetBytes;
  }

  private void checkRemaining(long length) {
    if (length < 0 || length > getRemainingBytes()) {
      throw new MalformedParquetException(
          "cannot read length=%d with remaining_bytes=%d".formatted(length, getRemainingBytes()));
    }
  }

  private void ensureCapacity(int length) {
    if (length > buffer.length - PADDING_BYTES) {
      int capacity = PageBuffers.roundCapacity(Math.addExact(length, PADDING_BYTES));
      budget.reserve(capacity - buffer.length);
      buffer = buffers.replaceBuffer(buffer, capacity);
    }
  }
}
