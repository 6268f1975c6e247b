package io.sluice.columnar;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loops over the rows of a batch that C2 does not vectorize by itself. Below 256 bits the hardware
 * has no compress operation, so only the scalar tail of each loop runs.
 *
 * <p>Listing rows is a pass of its own: in a loop with random loads, the store to {@code
 * rows[count]} waits for the previous row's load, which makes that loop four times slower.
 */
public final class RowKernels {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final boolean IS_ENABLED = INTS.vectorBitSize() >= 256;
  private static final int LANES = INTS.length();
  private static final VectorSpecies<Byte> BYTES =
      VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(64, Byte.SIZE * LANES)));
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, INTS.vectorBitSize() / 2)));
  private static final int[] IDENTITY = VectorRows.getIdentity();

  private RowKernels() {}

  /** Lists the rows whose value is negative, possibly in place, and returns their number. */
  public static int listNegativeRows(int[] values, int rowCount, int[] rows) {
    return listRowsBySign(values, rowCount, 0, rows);
  }

  /** Lists the rows whose value is not negative, possibly in place, and returns their number. */
  public static int listNonNegativeRows(int[] values, int rowCount, int[] rows) {
    return listRowsBySign(values, rowCount, -1, rows);
  }

  /** In place, a load may wait for the previous store, so four vectors are read first. */
  private static int listRowsBySign(int[] values, int rowCount, int mask, int[] rows) {
    int count = 0;
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - 4 * LANES; row += 4 * LANES) {
      VectorMask<Integer> first =
          IntVector.fromArray(INTS, values, row).lanewise(VectorOperators.XOR, mask).lt(0);
      VectorMask<Integer> second =
          IntVector.fromArray(INTS, values, row + LANES).lanewise(VectorOperators.XOR, mask).lt(0);
      VectorMask<Integer> third =
          IntVector.fromArray(INTS, values, row + 2 * LANES)
              .lanewise(VectorOperators.XOR, mask)
              .lt(0);
      VectorMask<Integer> fourth =
          IntVector.fromArray(INTS, values, row + 3 * LANES)
              .lanewise(VectorOperators.XOR, mask)
              .lt(0);
      IntVector numbers = IntVector.fromArray(INTS, IDENTITY, row);
      numbers.compress(first).intoArray(rows, count);
      count += first.trueCount();
      numbers.add(LANES).compress(second).intoArray(rows, count);
      count += second.trueCount();
      numbers.add(2 * LANES).compress(third).intoArray(rows, count);
      count += third.trueCount();
      numbers.add(3 * LANES).compress(fourth).intoArray(rows, count);
      count += fourth.trueCount();
    }
    for (; row < rowCount; row++) {
      int value = values[row];
      rows[count] = row;
      count += (value ^ mask) >>> 31;
    }
    return count;
  }

  /**
   * Lists the rows whose code, which is below 32, is a set bit of {@code bits}, and returns their
   * number.
   */
  public static int listRowsInSet(int[] codes, int rowCount, int bits, int[] rows) {
    int reversedBits = Integer.reverse(bits);
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LANES; row += LANES) {
      IntVector.broadcast(INTS, reversedBits)
          .lanewise(VectorOperators.LSHL, IntVector.fromArray(INTS, codes, row))
          .intoArray(rows, row);
    }
    for (; row < rowCount; row++) {
      rows[row] = reversedBits << codes[row];
    }
    return listNegativeRows(rows, rowCount, rows);
  }

  /** Lists the rows whose value, which is not negative, is positive, and returns their number. */
  public static int listPositiveRows(long[] values, int rowCount, int[] rows) {
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LONGS.length(); row += LONGS.length()) {
      ((IntVector)
              LongVector.fromArray(LONGS, values, row)
                  .min(1)
                  .convertShape(VectorOperators.L2I, HALF_INTS, 0))
          .neg()
          .intoArray(rows, row);
    }
    for (; row < rowCount; row++) {
      rows[row] = (int) (-values[row] >> 63);
    }
    return listNegativeRows(rows, rowCount, rows);
  }

  /** Writes the bit of {@code bits} that each row's code, which is below 32, selects. */
  public static void lookUpBits(int[] codes, int rowCount, int bits, int[] target) {
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LANES; row += LANES) {
      IntVector.broadcast(INTS, bits)
          .lanewise(VectorOperators.LSHR, IntVector.fromArray(INTS, codes, row))
          .and(1)
          .intoArray(target, row);
    }
    for (; row < rowCount; row++) {
      target[row] = (bits >>> codes[row]) & 1;
    }
  }

  /**
   * Writes {@code table[index - bias] + addend} for each row's index. The first {@code tableLength}
   * elements are in use, and stay in two registers if they fit.
   */
  public static void lookUpInts(
      int[] table,
      int tableLength,
      int[] indexes,
      int bias,
      int addend,
      int rowCount,
      int[] target) {
    int row =
        IS_ENABLED && tableLength <= 2 * LANES && rowCount >= 8 * LANES
            ? permuteInts(Arrays.copyOf(table, 2 * LANES), indexes, bias, addend, rowCount, target)
            : 0;
    gatherBiasedInts(table, indexes, bias, addend, row, rowCount, target);
  }

  /** Writes {@code table[indexes[row]]} for each row. {@code target} is not the table. */
  public static void gatherInts(int[] table, int[] indexes, int rowCount, int[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = table[indexes[row]];
    }
  }

  /** Writes {@code table[indexes[offset + row]]} for each row. */
  public static void gatherInts(
      int[] table, int[] indexes, int offset, int rowCount, int[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = table[indexes[offset + row]];
    }
  }

  private static void gatherBiasedInts(
      int[] table, int[] indexes, int bias, int addend, int startRow, int endRow, int[] target) {
    if (bias == 0) {
      for (int row = startRow; row < endRow; row++) {
        target[row] = table[indexes[row]] + addend;
      }
      return;
    }
    for (int row = startRow; row < endRow; row++) {
      target[row] = table[indexes[row] - bias] + addend;
    }
  }

  private static int permuteInts(
      int[] table, int[] indexes, int bias, int addend, int rowCount, int[] target) {

    int row = 0;
    for (; row <= rowCount - LANES; row += LANES) {
      IntVector.fromArray(INTS, indexes, row)
          .sub(bias)
          .selectFrom(IntVector.fromArray(INTS, table, 0), IntVector.fromArray(INTS, table, LANES))
          .add(addend)
          .intoArray(target, row);
    }
    return row;
  }

  /** Returns the first row after {@code start} that has another word, or {@code rowCount}. */
  public static int findRunEnd(long[] words, int start, int rowCount) {
    int mismatch = Arrays.mismatch(words, start, rowCount - 1, words, start + 1, rowCount);
    return mismatch < 0 ? rowCount : start + mismatch + 1;
  }

  /** Returns whether any row is negative. */
  public static boolean hasNegativeRow(int[] values, int rowCount) {
    return combineBits(values, rowCount) < 0;
  }

  /** Returns the OR of the rows. */
  public static int combineBits(int[] values, int rowCount) {
    IntVector lanes = IntVector.zero(INTS);
    int row = 0;
    for (int end = IS_ENABLED ? INTS.loopBound(rowCount) : 0; row < end; row += LANES) {
      lanes = lanes.or(IntVector.fromArray(INTS, values, row));
    }
    int bits = lanes.reduceLanes(VectorOperators.OR);
    for (; row < rowCount; row++) {
      bits |= values[row];
    }
    return bits;
  }

  /** Writes {@code first}, {@code first + 1} and so on for at most a batch of rows. */
  public static void fillAscending(int first, int rowCount, int[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = first + IDENTITY[row];
    }
  }

  /** Returns the number of rows that have {@code value}. */
  public static int countEqualRows(int[] values, int rowCount, int value) {
    int count = 0;
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LANES; row += LANES) {
      count += IntVector.fromArray(INTS, values, row).eq(value).trueCount();
    }
    for (; row < rowCount; row++) {
      count += values[row] == value ? 1 : 0;
    }
    return count;
  }

  /** Sets each row's flag to whether it has {@code value}. */
  public static void markEqualRows(long[] values, int rowCount, long value, boolean[] flags) {
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LONGS.length(); row += LONGS.length()) {
      LongVector.fromArray(LONGS, values, row).eq(value).intoArray(flags, row);
    }
    for (; row < rowCount; row++) {
      flags[row] = values[row] == value;
    }
  }

  /** Sets the value of each row whose flag is true to 0. */
  public static void clearFlaggedRows(boolean[] flags, int rowCount, int[] values) {
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LANES; row += LANES) {
      IntVector bits =
          (IntVector)
              ByteVector.fromBooleanArray(BYTES, flags, row)
                  .convertShape(VectorOperators.B2I, INTS, 0);
      IntVector.fromArray(INTS, values, row).and(bits.sub(1)).intoArray(values, row);
    }
    for (; row < rowCount; row++) {
      values[row] &= flags[row] ? 0 : -1;
    }
  }

  /** Sets the value of each row whose flag is true to {@code replacement}. */
  public static void fillFlaggedRows(
      boolean[] flags, int rowCount, long replacement, long[] values) {
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LONGS.length(); row += LONGS.length()) {
      LongVector.fromArray(LONGS, values, row)
          .blend(replacement, VectorMask.fromArray(LONGS, flags, row))
          .intoArray(values, row);
    }
    for (; row < rowCount; row++) {
      values[row] = flags[row] ? replacement : values[row];
    }
  }

  /** Like {@link #findGreatest}, over the rows whose flag is false. */
  public static long findGreatestUnflagged(
      long[] values, boolean[] flags, int rowCount, long mask) {
    long greatest = Long.MIN_VALUE;
    int row = 0;
    if (IS_ENABLED && rowCount >= LANES) {
      LongVector lanes = LongVector.broadcast(LONGS, greatest);
      for (; row <= rowCount - LONGS.length(); row += LONGS.length()) {
        lanes =
            lanes.max(
                LongVector.fromArray(LONGS, values, row)
                    .lanewise(VectorOperators.XOR, mask)
                    .blend(Long.MIN_VALUE, VectorMask.fromArray(LONGS, flags, row)));
      }
      greatest = lanes.reduceLanes(VectorOperators.MAX);
    }
    for (; row < rowCount; row++) {
      greatest = flags[row] ? greatest : Math.max(greatest, values[row] ^ mask);
    }
    return greatest;
  }

  /** Lists the rows whose flag is false, and returns their number. */
  public static int listFalseRows(boolean[] flags, int rowCount, int[] rows) {
    int count = 0;
    int row = 0;
    for (; IS_ENABLED && row <= rowCount - LANES; row += LANES) {
      ByteVector bytes = ByteVector.fromBooleanArray(BYTES, flags, row);
      VectorMask<Integer> matches =
          ((IntVector) bytes.convertShape(VectorOperators.B2I, INTS, 0)).eq(0);
      IntVector.fromArray(INTS, IDENTITY, row).compress(matches).intoArray(rows, count);
      count += matches.trueCount();
    }
    for (; row < rowCount; row++) {
      rows[count] = row;
      count += flags[row] ? 0 : 1;
    }
    return count;
  }

  /**
   * Lists {@code firstValue} plus the position of each set bit from index {@code count} on, and
   * returns the new count. {@code target} has room for 64 more elements.
   */
  public static int listSetBits(long word, int firstValue, int[] target, int count) {
    int end = count + Long.bitCount(word);
    long bits = word;
    // A fixed number of steps covers most words of a sparse bitmap without a misprediction.
    for (int index = count; index < end; index += 8) {
      for (int step = 0; step < 8; step++) {
        target[index + step] = firstValue + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
      }
    }
    return end;
  }

  /** Returns the greatest {@code value ^ mask} in a range; a mask of -1 finds the least value. */
  public static long findGreatest(long[] values, int startRow, int endRow, long mask) {
    long greatest = Long.MIN_VALUE;
    int row = startRow;
    if (IS_ENABLED && endRow - startRow >= LANES) {
      LongVector lanes = LongVector.broadcast(LONGS, greatest);
      for (; row <= endRow - LONGS.length(); row += LONGS.length()) {
        lanes =
            lanes.max(LongVector.fromArray(LONGS, values, row).lanewise(VectorOperators.XOR, mask));
      }
      greatest = lanes.reduceLanes(VectorOperators.MAX);
    }
    for (; row < endRow; row++) {
      greatest = Math.max(greatest, values[row] ^ mask);
    }
    return greatest;
  }

  /** Returns -1 if {@code left < right}, and otherwise 0, without a branch. */
  public static long getLessMask(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >> 63;
  }

  /** Returns for how many keys {@link #sumMatchingValues} is faster than one scalar pass. */
  public static int getMaxMaskedKeyCount() {
    return IS_ENABLED ? LONGS.length() : 0;
  }

  /** Like {@link #sumValues}, over the rows whose entry in {@code keys} is {@code key}. */
  public static long sumMatchingValues(
      long[] values, long[] keys, long key, int rowCount, int shift) {
    LongVector lanes = LongVector.zero(LONGS);
    int row = 0;
    for (int end = LONGS.loopBound(rowCount); row < end; row += LONGS.length()) {
      lanes =
          lanes.add(
              LongVector.fromArray(LONGS, values, row).lanewise(VectorOperators.ASHR, shift),
              LongVector.fromArray(LONGS, keys, row).eq(key));
    }
    long sum = lanes.reduceLanes(VectorOperators.ADD);
    for (; row < rowCount; row++) {
      sum += keys[row] == key ? values[row] >> shift : 0;
    }
    return sum;
  }

  /** Returns the wrapping sum of {@code value >> shift} over a range. */
  public static long sumValues(long[] values, int startRow, int endRow, int shift) {
    long sum = 0;
    int row = startRow;
    if (IS_ENABLED && endRow - startRow >= LANES) {
      LongVector lanes = LongVector.zero(LONGS);
      for (; row <= endRow - LONGS.length(); row += LONGS.length()) {
        lanes =
            lanes.add(
                LongVector.fromArray(LONGS, values, row).lanewise(VectorOperators.ASHR, shift));
      }
      sum = lanes.reduceLanes(VectorOperators.ADD);
    }
    for (; row < endRow; row++) {
      sum += values[row] >> shift;
    }
    return sum;
  }
}
