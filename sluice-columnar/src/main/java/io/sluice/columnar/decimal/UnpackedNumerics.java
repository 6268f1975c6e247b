package io.sluice.columnar.decimal;

import io.sluice.columnar.BytesVector;

/**
 * The rows of a {@code numeric} vector as unscaled words and scales, which are encoded only if
 * their bytes are read. A row without bytes is NULL. The arrays belong to the producer.
 */
@SuppressWarnings("ArrayRecordComponent")
public record UnpackedNumerics(BytesVector vector, long[] highWords, long[] lowWords, int[] scales)
    implements BytesVector.DeferredData {
  @Override
  public void writeRows(byte[] target) {
    int[] offsets = vector.getOffsets();
    for (int row = 0, count = vector.getRowCount(); row < count; row++) {
      writeRow(row, target, offsets[row], offsets[row + 1]);
    }
  }

  @Override
  public void writeRow(int row, byte[] target, int start, int end) {
    if (end > start) {
      Numerics.writeUnscaled(highWords[row], lowWords[row], scales[row], target, start);
    }
  }

  /** Returns whether all rows have one scale, and a magnitude below {@code 2^bitCount}. */
  public boolean areUniform(int bitCount) {
    long excessBits = 0;
    int scaleBits = 0;
    int count = vector.getRowCount();
    for (int row = 0; row < count; row++) {
      long sign = lowWords[row] >> 63;
      excessBits |= (highWords[row] ^ sign) | (lowWords[row] ^ sign) >>> bitCount;
    }
    for (int row = 0; row < count; row++) {
      scaleBits |= scales[row] ^ scales[0];
    }
    return excessBits == 0 && scaleBits == 0;
  }
}
