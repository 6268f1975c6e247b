package io.sluice.storage.segment;

import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.PackedRows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Non-negative ints stored in 0, 1, 2 or 4 bytes each, with the bounds of each block. One that is
 * decoded for a single scan has only some of the rows.
 */
final class CodeArray implements PackedRows.CodeSource {
  private static final byte[] NO_BYTES = {};
  private static final short[] NO_SHORTS = {};
  private static final int[] NO_INTS = {};

  private final int width;
  private final int maxCode;

  /** The row of the first element of the arrays. */
  private final int baseRow;

  private final byte[] bytes;
  private final short[] shorts;
  private final int[] ints;

  /** The minimum and maximum of each block, interleaved. */
  private final int[] blockBounds;

  /** Copies the first {@code count} of {@code codes}, none of which exceeds {@code maxCode}. */
  CodeArray(int[] codes, int count, int maxCode) {
    this(count, new Interval(0, count), maxCode);
    System.arraycopy(codes, 0, ints, 0, ints.length);
    for (int start = 0; width > 0 && start < count; start += EncodedColumn.BLOCK_ROW_COUNT) {
      storeBlock(codes, start, Math.min(count, start + EncodedColumn.BLOCK_ROW_COUNT));
    }
  }

  private CodeArray(int rowCount, Interval rows, int maxCode) {
    int count = rows.getLength();
    this.baseRow = rows.start();
    this.width = getWidth(maxCode);
    this.maxCode = maxCode;
    this.bytes = width == Byte.BYTES ? new byte[count] : NO_BYTES;
    this.shorts = width == Short.BYTES ? new short[count] : NO_SHORTS;
    this.ints = width == Integer.BYTES ? new int[count] : NO_INTS;
    this.blockBounds = new int[countBounds(rowCount)];
  }

  static CodeArray createZeros(int count) {
    return new CodeArray(count, new Interval(0, count), 0);
  }

  /** Reads {@code rows} of what {@link #encode} has written. This only copies the arrays. */
  static CodeArray decode(ByteBuffer input, int rowCount, Interval rows) {
    CodeArray codes = new CodeArray(rowCount, rows, input.getInt());
    input.asIntBuffer().get(codes.blockBounds);
    int start = input.position() + Integer.BYTES * codes.blockBounds.length;
    input.position(start + codes.width * rows.start()).get(codes.bytes);
    input.asShortBuffer().get(codes.shorts);
    input.asIntBuffer().get(codes.ints);
    input.position(start + codes.width * rowCount);
    return codes;
  }

  static int countBounds(int rowCount) {
    return 2 * Math.ceilDiv(rowCount, EncodedColumn.BLOCK_ROW_COUNT);
  }

  /**
   * Replaces each of the first {@code count} of {@code codes} with its element of {@code table}.
   */
  static void translateCodes(int[] codes, int count, int[] table) {
    for (int row = 0; row < count; row++) {
      codes[row] = table[codes[row]];
    }
  }

  /** Writes the codes last. */
  void encode(ByteBuffer output) {
    output.putInt(maxCode).asIntBuffer().put(blockBounds).put(ints);
    output.position(output.position() + Integer.BYTES * (ints.length + blockBounds.length));
    output.put(bytes).asShortBuffer().put(shorts);
    output.position(output.position() + Short.BYTES * shorts.length);
  }

  int getWidth() {
    return width;
  }

  private static int getWidth(int maxCode) {
    if (maxCode <= 0xFF) {
      return maxCode == 0 ? 0 : Byte.BYTES;
    }
    return maxCode <= 0xFFFF ? Short.BYTES : Integer.BYTES;
  }

  int getMaxCode() {
    return maxCode;
  }

  @Override
  public int getCode(int row) {
    return switch (width) {
      case 0 -> 0;
      case Byte.BYTES -> bytes[row - baseRow] & 0xFF;
      case Short.BYTES -> shorts[row - baseRow] & 0xFFFF;
      default -> ints[row - baseRow];
    };
  }

  /** Returns a lower bound of the codes of the rows from {@code firstRow} to {@code lastRow}. */
  int getMinCode(int firstRow, int lastRow) {
    int min = Integer.MAX_VALUE;
    for (int block = getBlock(firstRow); block <= getBlock(lastRow); block++) {
      min = Math.min(min, blockBounds[2 * block]);
    }
    return min;
  }

  /** Returns an upper bound of the codes of the rows from {@code firstRow} to {@code lastRow}. */
  int getMaxCode(int firstRow, int lastRow) {
    int max = 0;
    for (int block = getBlock(firstRow); block <= getBlock(lastRow); block++) {
      max = Math.max(max, blockBounds[2 * block + 1]);
    }
    return max;
  }

  /** Writes {@code offset + code} for the selected rows to the start of {@code target}. */
  void readCodes(RowSelection selection, int offset, int[] target) {
    int count = selection.getRowCount();
    if (width == 0 || selection.isRange()) {
      readRange(selection.getFirstRow(), count, offset, target);
    } else {
      gatherCodes(selection.getRows(), count, offset, target);
    }
  }

  @Override
  public void readCodes(int firstRow, int count, int[] target) {
    readRange(firstRow, count, 0, target);
  }

  private void readRange(int firstRow, int count, int offset, int[] target) {
    switch (width) {
      case 0 -> Arrays.fill(target, 0, count, offset);
      case Byte.BYTES -> VectorKernels.widenBytes(bytes, firstRow - baseRow, count, offset, target);
      case Short.BYTES ->
          VectorKernels.widenShorts(shorts, firstRow - baseRow, count, offset, target);
      default -> VectorKernels.copyInts(ints, firstRow - baseRow, count, offset, target);
    }
  }

  @Override
  public long sumCodes(int startRow, int endRow) {
    return switch (width) {
      case 0 -> 0;
      case Byte.BYTES -> VectorKernels.sumCodes(bytes, startRow - baseRow, endRow - baseRow);
      case Short.BYTES -> VectorKernels.sumCodes(shorts, startRow - baseRow, endRow - baseRow);
      default -> PackedKernels.sumCodes(ints, startRow - baseRow, endRow - baseRow);
    };
  }

  /** Returns the codes of all {@code rowCount} rows in a new array. */
  int[] copyCodes(int rowCount) {
    int[] codes = new int[rowCount];
    copyCodes(rowCount, 0, codes, 0);
    return codes;
  }

  /** Writes {@code offset + code} for all {@code rowCount} rows, from {@code target[start]} on. */
  void copyCodes(int rowCount, int offset, int[] target, int start) {
    // Loads run before the JIT has compiled the vector kernels, which are very slow until then.
    Arrays.fill(target, start, width == 0 ? start + rowCount : start, offset);
    for (int row = 0; row < bytes.length; row++) {
      target[start + row] = (bytes[row] & 0xFF) + offset;
    }
    for (int row = 0; row < shorts.length; row++) {
      target[start + row] = (shorts[row] & 0xFFFF) + offset;
    }
    for (int row = 0; row < ints.length; row++) {
      target[start + row] = ints[row] + offset;
    }
  }

  long getRetainedBytes() {
    return bytes.length
        + (long) Short.BYTES * shorts.length
        + (long) Integer.BYTES * (ints.length + blockBounds.length);
  }

  private void storeBlock(int[] codes, int start, int end) {
    int min = Integer.MAX_VALUE;
    int max = 0;
    for (int index = start; index < end; index++) {
      min = Math.min(min, codes[index]);
      max = Math.max(max, codes[index]);
    }
    blockBounds[2 * getBlock(start)] = min;
    blockBounds[2 * getBlock(start) + 1] = max;
    if (width == Byte.BYTES) {
      for (int index = start; index < end; index++) {
        bytes[index] = (byte) codes[index];
      }
    } else if (width == Short.BYTES) {
      for (int index = start; index < end; index++) {
        shorts[index] = (short) codes[index];
      }
    }
  }

  private void gatherCodes(int[] rows, int count, int offset, int[] target) {
    int firstRow = baseRow;
    if (width == Byte.BYTES) {
      byte[] source = bytes;
      for (int index = 0; index < count; index++) {
        target[index] = (source[rows[index] - firstRow] & 0xFF) + offset;
      }
    } else if (width == Short.BYTES) {
      short[] source = shorts;
      for (int index = 0; index < count; index++) {
        target[index] = (source[rows[index] - firstRow] & 0xFFFF) + offset;
      }
    } else {
      int[] source = ints;
      for (int index = 0; index < count; index++) {
        target[index] = source[rows[index] - firstRow] + offset;
      }
    }
  }

  private static int getBlock(int row) {
    return row / EncodedColumn.BLOCK_ROW_COUNT;
  }
}
