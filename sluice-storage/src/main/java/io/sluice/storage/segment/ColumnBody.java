package io.sluice.storage.segment;

import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The encoded rows of a column: one block of bytes for each {@link EncodedColumn#BLOCK_ROW_COUNT}
 * rows, which needs only the column's head to be decoded. Memory, disk and network have the same
 * bytes. A body that is read for a single scan has only some of the blocks.
 */
final class ColumnBody {
  private static final byte[] NO_BYTES = {};

  /** The offset of each block in the whole body, and then its length. */
  private final int[] blockOffsets;

  private final int firstBlock;
  private final int blockCount;

  /** The position in {@link #bytes} of offset 0. */
  private final int origin;

  private byte[] bytes;

  /** Creates a whole body. {@code bytes} ends with {@link BitPacking#PADDING_BYTES}. */
  ColumnBody(int[] blockOffsets, byte[] bytes) {
    this(blockOffsets, new Interval(0, blockOffsets.length - 1), bytes, 0);
  }

  /** Creates a body of only {@code blocks}, which start at {@code bytes[position]}. */
  ColumnBody(int[] blockOffsets, Interval blocks, byte[] bytes, int position) {
    this.blockOffsets = blockOffsets;
    this.firstBlock = blocks.start();
    this.blockCount = blocks.getLength();
    this.origin = position - blockOffsets[firstBlock];
    this.bytes = bytes;
    Objects.checkFromIndexSize(position, countBytes() + BitPacking.PADDING_BYTES, bytes.length);
  }

  static int getBlock(int row) {
    return row / EncodedColumn.BLOCK_ROW_COUNT;
  }

  static int countBlocks(int rowCount) {
    return Math.ceilDiv(rowCount, EncodedColumn.BLOCK_ROW_COUNT);
  }

  /** Returns the row after the block of {@code row}, or {@code endRow} if that is smaller. */
  static int getBlockEnd(int row, int endRow) {
    return Math.min(endRow - 1, row | (EncodedColumn.BLOCK_ROW_COUNT - 1)) + 1;
  }

  byte[] getBytes() {
    return bytes;
  }

  /**
   * Returns the position in {@link #getBytes} of the block of {@code row}, which must be present.
   */
  int locateBlock(int row) {
    int block = getBlock(row);
    Objects.checkIndex(block - firstBlock, blockCount);
    return origin + blockOffsets[block];
  }

  void detachBytes() {
    bytes = NO_BYTES;
  }

  long getRetainedBytes() {
    return (long) Integer.BYTES * blockOffsets.length + countBytes() + BitPacking.PADDING_BYTES;
  }

  void encodeOffsets(ByteBuffer output) {
    SegmentCodec.encodeInts(blockOffsets, output);
  }

  /** Writes the blocks of a whole body. */
  void encodeBlocks(ByteBuffer output) {
    if (blockCount != blockOffsets.length - 1) {
      throw new IllegalStateException(
          "cannot encode a body with %d of %d blocks"
              .formatted(blockCount, blockOffsets.length - 1));
    }
    output.put(bytes, origin, countBytes());
  }

  /** Returns a view of {@code blocks}, which must be present. */
  ByteBuffer wrapBlocks(Interval blocks) {
    int start = blockOffsets[blocks.start()];
    return ByteBuffer.wrap(bytes, origin + start, blockOffsets[blocks.end()] - start);
  }

  int countBytes() {
    return blockOffsets[firstBlock + blockCount] - blockOffsets[firstBlock];
  }
}
