package io.sluice.storage.parquet;

import io.sluice.columnar.LittleEndian;
import io.sluice.storage.store.ScopedBudget;
import java.io.InputStream;

/**
 * The compressed bytes of a streamed ZSTD page. It follows the frames and blocks (RFC 8878), and
 * reserves each frame's window before the decoder sees its header. The decoder reports malformed
 * input.
 */
final class ZstdFrameInput extends InputStream {
  private static final int FRAME_MAGIC = 0xFD2FB528;
  private static final int MIN_FRAME_HEADER_BYTES = Integer.BYTES + 2;
  private static final int BLOCK_HEADER_BYTES = 3;
  private static final int RLE_BLOCK_TYPE = 1;

  private final ByteInput source;
  private final int pageBytes;
  private final ScopedBudget budget;
  private int remainingBytes;

  /** The bytes before the next header of a frame or block. */
  private int sectionBytes;

  private boolean isInFrame;
  private int checksumBytes;

  ZstdFrameInput(ByteInput source, int compressedBytes, int pageBytes, ScopedBudget budget) {
    this.source = source;
    this.remainingBytes = compressedBytes;
    this.pageBytes = pageBytes;
    this.budget = budget;
  }

  @Override
  public int read() {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (remainingBytes <= 0) {
      return length == 0 ? 0 : -1;
    }
    if (sectionBytes == 0) {
      sectionBytes = Math.min(remainingBytes, isInFrame ? startBlock() : startFrame());
    }
    int byteCount = source.read(target, offset, Math.min(length, sectionBytes));
    sectionBytes -= byteCount;
    remainingBytes -= byteCount;
    return byteCount;
  }

  /** Returns the length of the frame's header. */
  private int startFrame() {
    if (remainingBytes < MIN_FRAME_HEADER_BYTES) {
      return remainingBytes;
    }
    int offset = source.requireBytes(MIN_FRAME_HEADER_BYTES);
    if (LittleEndian.readInt(source.getBuffer(), offset) != FRAME_MAGIC) {
      return remainingBytes;
    }
    int descriptor = source.getBuffer()[offset + Integer.BYTES] & 0xFF;
    budget.reserveAtLeast(StreamWindows.measureZstdDecoder(source, pageBytes));
    isInFrame = true;
    checksumBytes = (descriptor & 0x04) == 0 ? 0 : Integer.BYTES;
    boolean isSingleSegment = (descriptor & 0x20) != 0;
    int dictionaryIdBytes = (1 << (descriptor & 3)) >> 1;
    int contentSizeFlag = descriptor >>> 6;
    int contentSizeBytes = contentSizeFlag > 0 || isSingleSegment ? 1 << contentSizeFlag : 0;
    return Integer.BYTES + 1 + (isSingleSegment ? 0 : 1) + dictionaryIdBytes + contentSizeBytes;
  }

  /** Returns the length of the block, with the frame's checksum if it is the last one. */
  private int startBlock() {
    if (remainingBytes < BLOCK_HEADER_BYTES) {
      return remainingBytes;
    }
    int offset = source.requireBytes(BLOCK_HEADER_BYTES);
    int header = LittleEndian.readInt(source.getBuffer(), offset) & 0xFFFFFF;
    isInFrame = (header & 1) == 0;
    int contentBytes = ((header >> 1) & 3) == RLE_BLOCK_TYPE ? 1 : header >>> 3;
    return BLOCK_HEADER_BYTES + contentBytes + (isInFrame ? 0 : checksumBytes);
  }
}
