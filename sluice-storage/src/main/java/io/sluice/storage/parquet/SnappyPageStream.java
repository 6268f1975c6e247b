package io.sluice.storage.parquet;

import io.sluice.columnar.LittleEndian;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses one raw Snappy block as it is read. Aircompressor needs the whole block in memory,
 * and the stream of Commons Compress is over ten times slower than this one.
 */
final class SnappyPageStream extends InputStream {
  /** Most compressors work on fragments of this size, so that no copy reaches further back. */
  private static final int HISTORY_BYTES = 64 << 10;

  private static final int MAX_COPY_BYTES = 64;
  private static final int MAX_INLINE_LITERAL_BYTES = 60;
  private static final int INPUT_WINDOW_BYTES = 4096;
  private static final int FILL_LIMIT = 3 * HISTORY_BYTES;
  static final int BUFFER_BYTES = FILL_LIMIT + MAX_COPY_BYTES + Long.BYTES;

  private final ByteInput source;
  private final Supplier<InputStream> wholePageReader;
  private final long sourceEndBytes;
  private final byte[] output = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private long pendingLiteralBytes;

  /** The number of bytes that precede {@link #output}. */
  private long discardedBytes;

  /** Serves all further reads once a copy has reached beyond the history. */
  private @Nullable InputStream wholePage;

  private boolean hasDistantCopy;

  /** The {@code wholePageReader} decompresses the same block at once. */
  SnappyPageStream(ByteInput source, int compressedBytes, Supplier<InputStream> wholePageReader) {
    this.wholePageReader = wholePageReader;
    this.source = source;
    this.sourceEndBytes = source.getRemainingBytes() - compressedBytes;
    source.readVarint();
  }

  @Override
  public int read() throws IOException {
    return position < limit || fillOutput() ? output[position++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && position == limit && !fillOutput()) {
      return -1;
    }
    int byteCount = Math.min(length, limit - position);
    System.arraycopy(output, position, target, offset, byteCount);
    position += byteCount;
    return byteCount;
  }

  private boolean fillOutput() throws IOException {
    position = Math.min(limit, HISTORY_BYTES);
    discardedBytes += limit - position;
    System.arraycopy(output, limit - position, output, 0, position);
    limit = position;
    while (limit < FILL_LIMIT && !hasDistantCopy && source.getRemainingBytes() > sourceEndBytes) {
      if (pendingLiteralBytes > 0) {
        appendLiteral();
      } else {
        decodeElements();
      }
    }
    if (hasDistantCopy) {
      if (wholePage == null) {
        wholePage = wholePageReader.get();
        wholePage.skipNBytes(discardedBytes + position);
      }
      limit = position + wholePage.readNBytes(output, position, FILL_LIMIT - position);
    }
    return limit > position;
  }

  /** Decodes the elements in one window of the source, up to the tag of a long literal. */
  private void decodeElements() {
    long remainingBytes = source.getRemainingBytes() - sourceEndBytes;
    int windowBytes = (int) Math.min(remainingBytes, INPUT_WINDOW_BYTES);
    int start = source.requireBytes(windowBytes);
    int end = start + windowBytes - (windowBytes < remainingBytes ? MAX_INLINE_LITERAL_BYTES : 0);
    byte[] input = source.getBuffer();
    int offset = start;
    while (offset < end && limit < FILL_LIMIT && pendingLiteralBytes == 0) {
      long word = LittleEndian.readLong(input, offset++);
      int tag = (int) word & 0xFF;
      long operand = word >>> Byte.SIZE;
      int length = (tag >>> 2) + 1;
      switch (tag & 3) {
        case 0 -> {
          if (length <= MAX_INLINE_LITERAL_BYTES) {
            appendWords(input, offset, length);
            offset += length;
          } else {
            int byteCount = length - MAX_INLINE_LITERAL_BYTES;
            pendingLiteralBytes = (operand & ((1L << (Byte.SIZE * byteCount)) - 1)) + 1;
            offset += byteCount;
          }
        }
        case 1 -> {
          appendCopy(((tag >>> 5) << Byte.SIZE) | (operand & 0xFF), 4 + ((tag >>> 2) & 7));
          offset++;
        }
        case 2 -> {
          appendCopy(operand & 0xFFFF, length);
          offset += Short.BYTES;
        }
        default -> {
          appendCopy(operand & 0xFFFF_FFFFL, length);
          offset += Integer.BYTES;
        }
      }
    }
    if (offset - start > windowBytes) {
      throw new MalformedParquetException("Snappy block ends within an element");
    }
    source.consumeBytes(offset - start);
  }

  private void appendLiteral() {
    int byteCount = (int) Math.min(pendingLiteralBytes, FILL_LIMIT - limit);
    int offset = source.consumeBytes(byteCount);
    System.arraycopy(source.getBuffer(), offset, output, limit, byteCount);
    limit += byteCount;
    pendingLiteralBytes -= byteCount;
  }

  private void appendCopy(long distance, int length) {
    if (distance == 0 || distance > limit) {
      // The decompressor of the whole page tells a valid distance from a damaged one.
      hasDistantCopy = true;
      return;
    }
    int start = limit - (int) distance;
    if (distance >= Long.BYTES) {
      appendWords(output, start, length);
    } else {
      for (int index = 0; index < length; index++) {
        output[limit++] = output[start + index];
      }
    }
  }

  /** Copies whole words, for which both arrays have padding. */
  private void appendWords(byte[] bytes, int start, int length) {
    int end = limit;
    for (int index = 0; index < length; index += Long.BYTES) {
      LittleEndian.writeLong(output, end + index, LittleEndian.readLong(bytes, start + index));
    }
    limit = end + length;
  }
}
