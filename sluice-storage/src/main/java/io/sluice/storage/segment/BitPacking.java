package io.sluice.storage.segment;

import static io.sluice.storage.segment.VectorKernels.INTS;
import static io.sluice.storage.segment.VectorKernels.IS_ENABLED;
import static io.sluice.storage.segment.VectorKernels.LANES;
import static io.sluice.storage.segment.VectorKernels.LANE_INDEXES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unsigned <em>residuals</em> of {@code width} bits, 0 to 32, as a little-endian bit stream that
 * starts at {@code bytes[position]}. The value at an index is {@code base + computeTrend(slope,
 * index) + residual}, in wrapping arithmetic.
 */
final class BitPacking {
  /** Reads and writes touch up to this many bytes after a stream. No result depends on them. */
  static final int PADDING_BYTES = 64;

  /** The trend is constant for this many values, so that a vector has one. */
  static final int TREND_STEP_COUNT = 16;

  /**
   * A slope is the increase for each value, as a fixed-point number with this many binary digits.
   */
  static final int SLOPE_FRACTION_BITS = 8;

  private static final int MAX_WIDTH_OF_FOUR = 14;
  private static final int MAX_WIDTH_OF_TWO = 28;
  private static final int MAX_WIDTH_IN_INT = Integer.SIZE - 7;
  private static final int ROW_MASK = EncodedColumn.BLOCK_ROW_COUNT - 1;
  private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private BitPacking() {}

  static long readLong(byte[] bytes, int position) {
    return (long) LONG_VIEW.get(bytes, position);
  }

  static int readInt(byte[] bytes, int position) {
    return (int) INT_VIEW.get(bytes, position);
  }

  static void writeLong(byte[] bytes, int position, long value) {
    LONG_VIEW.set(bytes, position, value);
  }

  static void writeInt(byte[] bytes, int position, int value) {
    INT_VIEW.set(bytes, position, value);
  }

  static int computeWidth(long maxResidual) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxResidual);
  }

  static int countBytes(int count, int width) {
    return (count * width + 7) >>> 3;
  }

  static long computeTrend(int slope, int index) {
    return ((long) slope * (index & -TREND_STEP_COUNT)) >> SLOPE_FRACTION_BITS;
  }

  /** Writes {@code values[start + index] - base} for each index below {@code count}. */
  static void packValues(
      int[] values, int start, int count, int base, int width, byte[] bytes, int position) {
    long pendingBits = 0;
    int index = start;
    int end = start + count;
    // Each step adds as many of 4, 2 or 1 residuals as fit in a word beside 7 pending bits.
    for (; width <= MAX_WIDTH_OF_FOUR && index < end - 3; index += 4) {
      int low = (values[index] - base) | ((values[index + 1] - base) << width);
      int high = (values[index + 2] - base) | ((values[index + 3] - base) << width);
      pendingBits =
          appendBits(
              bytes,
              position,
              (index - start) * width,
              pendingBits,
              low | ((long) high << (2 * width)),
              4 * width);
    }
    for (; width <= MAX_WIDTH_OF_TWO && index < end - 1; index += 2) {
      long pair = (values[index] - base) | ((long) (values[index + 1] - base) << width);
      pendingBits =
          appendBits(bytes, position, (index - start) * width, pendingBits, pair, 2 * width);
    }
    for (; index < end; index++) {
      long residual = Integer.toUnsignedLong(values[index] - base);
      pendingBits =
          appendBits(bytes, position, (index - start) * width, pendingBits, residual, width);
    }
  }

  /**
   * Writes {@code count} bits at offset {@code bit}, and returns those of the last, partial byte.
   */
  private static long appendBits(
      byte[] bytes, int position, int bit, long pendingBits, long bits, int count) {
    long word = pendingBits | (bits << (bit & 7));
    writeLong(bytes, position + (bit >>> 3), word);
    return word >>> (((bit & 7) + count) & -Byte.SIZE);
  }

  static int getResidual(byte[] bytes, int position, int width, int index) {
    return (int) (readBits(bytes, position, index * width) & ((1L << width) - 1));
  }

  /** Returns at least 57 bits from offset {@code bit} on. */
  private static long readBits(byte[] bytes, int position, int bit) {
    return readLong(bytes, position + (bit >>> 3)) >>> (bit & 7);
  }

  /** Writes the value at each index in {@code [start, end)} to {@code target[shift + index]}. */
  static void unpackValues(
      byte[] bytes,
      int position,
      int width,
      int base,
      int slope,
      int start,
      int end,
      int[] target,
      int shift) {
    int vectorStart = IS_ENABLED ? Math.min(end, (start + LANES - 1) & -LANES) : end;
    int vectorEnd = Math.max(vectorStart, end & -LANES);
    unpackScalars(bytes, position, width, base, slope, start, vectorStart, target, shift);
    if (vectorStart < vectorEnd && slope == 0) {
      unpackFrame(bytes, position, width, base, vectorStart, vectorEnd, target, shift);
    } else if (vectorStart < vectorEnd) {
      unpackVectors(bytes, position, width, base, slope, vectorStart, vectorEnd, target, shift);
    }
    unpackScalars(bytes, position, width, base, slope, vectorEnd, end, target, shift);
  }

  /** Like {@link #unpackValues}, without the Vector API. */
  static void unpackScalars(
      byte[] bytes,
      int position,
      int width,
      int base,
      int slope,
      int start,
      int end,
      int[] target,
      int shift) {
    int mask = (int) ((1L << width) - 1);
    int index = start;
    for (; width <= MAX_WIDTH_OF_TWO && index < end - 1; index += 2) {
      long pair = readBits(bytes, position, index * width);
      target[shift + index] = base + ((int) pair & mask);
      target[shift + index + 1] = base + ((int) (pair >>> width) & mask);
    }
    for (; index < end; index++) {
      target[shift + index] = base + ((int) readBits(bytes, position, index * width) & mask);
    }
    for (index = start; slope != 0 && index < end; index++) {
      target[shift + index] += (int) computeTrend(slope, index);
    }
  }

  /**
   * Writes the value of row {@code rows[index]} to {@code target[index]}, for each index in {@code
   * [start, end)}. May overwrite later elements of {@code target}.
   */
  static void gatherValues(
      byte[] bytes,
      int position,
      int width,
      int base,
      int slope,
      int[] rows,
      int start,
      int end,
      int[] target) {
    int room = Math.min(end + LANES - 1, Math.min(rows.length, target.length)) - start;
    int vectorEnd = IS_ENABLED && width <= MAX_WIDTH_IN_INT ? start + (room & -LANES) : start;
    if (start < vectorEnd) {
      // Only the loads are scalar.
      locateResiduals(position, width, rows, start, vectorEnd, target);
      for (int index = start, limit = Math.min(end, vectorEnd); index < limit; index++) {
        target[index] = readInt(bytes, target[index]);
      }
      extractValues(width, base, slope, rows, start, vectorEnd, target);
    }
    for (int index = vectorEnd; index < end; index++) {
      int row = IntBlock.getRowInBlock(rows[index]);
      target[index] =
          base + (int) computeTrend(slope, row) + getResidual(bytes, position, width, row);
    }
  }

  private static void locateResiduals(
      int position, int width, int[] rows, int start, int end, int[] target) {
    for (int index = start; index < end; index += LANES) {
      IntVector.fromArray(INTS, rows, index)
          .and(ROW_MASK)
          .mul(width)
          .lanewise(LSHR, 3)
          .add(position)
          .intoArray(target, index);
    }
  }

  /** Replaces the int at the first byte of each row's residual with the row's value. */
  private static void extractValues(
      int width, int base, int slope, int[] rows, int start, int end, int[] target) {
    int stepShift = Integer.numberOfTrailingZeros(TREND_STEP_COUNT);
    int fractionBits = SLOPE_FRACTION_BITS - stepShift;
    for (int index = start; index < end; index += LANES) {
      IntVector row = IntVector.fromArray(INTS, rows, index).and(ROW_MASK);
      // The trend is the sum of two products that need no more than 32 bits.
      IntVector steps = row.lanewise(LSHR, stepShift);
      IntVector.fromArray(INTS, target, index)
          .lanewise(LSHR, row.mul(width).and(7))
          .and((1 << width) - 1)
          .add(steps.mul(slope >> fractionBits))
          .add(steps.mul(slope & ((1 << fractionBits) - 1)).lanewise(LSHR, fractionBits))
          .add(base)
          .intoArray(target, index);
    }
  }

  /** Like {@link VectorKernels#compressValues}, for the values of a block's rows. */
  static int compressValues(
      byte[] bytes,
      int position,
      int width,
      int base,
      int slope,
      long[] bitmap,
      int wordShift,
      int start,
      int end,
      int[] target,
      int index) {
    if (slope == 0) {
      return compressFrame(
          bytes, position, width, base, bitmap, wordShift, start, end, target, index);
    }
    IntVector bits = IntVector.fromArray(INTS, LANE_INDEXES, 0).mul(width);
    IntVector lowWords = bits.lanewise(LSHR, 5);
    IntVector highWords = bits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
    IntVector highShifts = bits.neg();
    int mask = (int) ((1L << width) - 1);
    int next = index;
    int source = position + (start >>> 3) * width;
    for (int row = start; row < end; row += LANES, source += LANES / Byte.SIZE * width) {
      long selected = (bitmap[wordShift + (row >>> 6)] >>> row) & VectorKernels.LANE_MASK;
      IntVector words = ByteVector.fromArray(BYTES, bytes, source).reinterpretAsInts();
      lowWords
          .selectFrom(words)
          .lanewise(LSHR, bits)
          .or(highWords.selectFrom(words).lanewise(LSHL, highShifts))
          .and(mask)
          .add(base + (int) computeTrend(slope, row))
          .compress(VectorMask.fromLong(INTS, selected))
          .intoArray(target, next);
      next += Long.bitCount(selected);
    }
    return next;
  }

  /** Returns the sum of the residuals in {@code [start, end)}, which are at most 32,768. */
  static long sumResiduals(byte[] bytes, int position, int width, int start, int end) {
    int vectorStart = IS_ENABLED ? Math.min(end, (start + LANES - 1) & -LANES) : end;
    int vectorEnd = Math.max(vectorStart, end & -LANES);
    return sumScalars(bytes, position, width, start, vectorStart)
        + (vectorStart < vectorEnd ? sumVectors(bytes, position, width, vectorStart, vectorEnd) : 0)
        + sumScalars(bytes, position, width, vectorEnd, end);
  }

  /**
   * A vector's residuals start at a byte and fit in one load. Each lane takes the two words that
   * its residual overlaps. The other kernels repeat those steps, because a vector that crosses a
   * call which C2 does not inline is allocated.
   */
  private static void unpackVectors(
      byte[] bytes,
      int position,
      int width,
      int base,
      int slope,
      int start,
      int end,
      int[] target,
      int shift) {
    IntVector bits = IntVector.fromArray(INTS, LANE_INDEXES, 0).mul(width);
    IntVector lowWords = bits.lanewise(LSHR, 5);
    IntVector highWords = bits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
    IntVector highShifts = bits.neg();
    int mask = (int) ((1L << width) - 1);
    int next = position + (start >>> 3) * width;
    for (int index = start; index < end; index += LANES, next += LANES / Byte.SIZE * width) {
      IntVector words = ByteVector.fromArray(BYTES, bytes, next).reinterpretAsInts();
      lowWords
          .selectFrom(words)
          .lanewise(LSHR, bits)
          .or(highWords.selectFrom(words).lanewise(LSHL, highShifts))
          .and(mask)
          .add(base + (int) computeTrend(slope, index))
          .intoArray(target, shift + index);
    }
  }

  /** Like {@link #unpackVectors} without a slope, whose trend takes a third of that loop. */
  private static void unpackFrame(
      byte[] bytes,
      int position,
      int width,
      int base,
      int start,
      int end,
      int[] target,
      int shift) {
    IntVector bits = IntVector.fromArray(INTS, LANE_INDEXES, 0).mul(width);
    IntVector lowWords = bits.lanewise(LSHR, 5);
    IntVector highWords = bits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
    IntVector highShifts = bits.neg();
    int mask = (int) ((1L << width) - 1);
    int next = position + (start >>> 3) * width;
    for (int index = shift + start;
        index < shift + end;
        index += LANES, next += LANES / Byte.SIZE * width) {
      IntVector words = ByteVector.fromArray(BYTES, bytes, next).reinterpretAsInts();
      lowWords
          .selectFrom(words)
          .lanewise(LSHR, bits)
          .or(highWords.selectFrom(words).lanewise(LSHL, highShifts))
          .and(mask)
          .add(base)
          .intoArray(target, index);
    }
  }

  /** Like {@link #compressValues} without a slope. */
  private static int compressFrame(
      byte[] bytes,
      int position,
      int width,
      int base,
      long[] bitmap,
      int wordShift,
      int start,
      int end,
      int[] target,
      int index) {
    IntVector bits = IntVector.fromArray(INTS, LANE_INDEXES, 0).mul(width);
    IntVector lowWords = bits.lanewise(LSHR, 5);
    IntVector highWords = bits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
    IntVector highShifts = bits.neg();
    int mask = (int) ((1L << width) - 1);
    int next = index;
    int source = position + (start >>> 3) * width;
    for (int row = start; row < end; row += LANES, source += LANES / Byte.SIZE * width) {
      long selected = (bitmap[wordShift + (row >>> 6)] >>> row) & VectorKernels.LANE_MASK;
      IntVector words = ByteVector.fromArray(BYTES, bytes, source).reinterpretAsInts();
      lowWords
          .selectFrom(words)
          .lanewise(LSHR, bits)
          .or(highWords.selectFrom(words).lanewise(LSHL, highShifts))
          .and(mask)
          .add(base)
          .compress(VectorMask.fromLong(INTS, selected))
          .intoArray(target, next);
      next += Long.bitCount(selected);
    }
    return next;
  }

  private static long sumVectors(byte[] bytes, int position, int width, int start, int end) {
    IntVector bits = IntVector.fromArray(INTS, LANE_INDEXES, 0).mul(width);
    IntVector lowWords = bits.lanewise(LSHR, 5);
    IntVector highWords = bits.add(Integer.SIZE - 1).lanewise(LSHR, 5);
    IntVector highShifts = bits.neg();
    int mask = (int) ((1L << width) - 1);
    IntVector wrappedSums = IntVector.zero(INTS);
    IntVector highSums = IntVector.zero(INTS);
    int next = position + (start >>> 3) * width;
    for (int index = start; index < end; index += LANES, next += LANES / Byte.SIZE * width) {
      IntVector words = ByteVector.fromArray(BYTES, bytes, next).reinterpretAsInts();
      IntVector residuals =
          lowWords
              .selectFrom(words)
              .lanewise(LSHR, bits)
              .or(highWords.selectFrom(words).lanewise(LSHL, highShifts))
              .and(mask);
      wrappedSums = wrappedSums.add(residuals);
      highSums = highSums.add(residuals.lanewise(LSHR, Short.SIZE));
    }
    long highSum = (long) highSums.reduceLanes(VectorOperators.ADD) << Short.SIZE;
    return highSum
        + Integer.toUnsignedLong(wrappedSums.reduceLanes(VectorOperators.ADD) - (int) highSum);
  }

  private static long sumScalars(byte[] bytes, int position, int width, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += Integer.toUnsignedLong(getResidual(bytes, position, width, index));
    }
    return sum;
  }
}
