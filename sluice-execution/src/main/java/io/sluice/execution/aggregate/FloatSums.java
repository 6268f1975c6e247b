package io.sluice.execution.aggregate;

import static io.sluice.execution.state.PagedLongs.PAGE_MASK;
import static io.sluice.execution.state.PagedLongs.PAGE_SHIFT;
import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;

/**
 * An exact sum of doubles per group.
 *
 * <p>All groups share a window of 102 bits, placed around the first values. Adding and subtracting
 * two constants splits a value inside the window into two 51-bit integers, which add into the
 * group's two limbs. Values outside it, and limbs that overflow, go to the group's {@link
 * Superaccumulator}. The window thus affects only the speed: the sum is always exact.
 */
final class FloatSums {
  private static final int LIMB_BITS = 51;
  private static final int FRACTION_BITS = 52;

  /** Windows lie on a grid, so that the partitions of a query mostly choose the same one. */
  private static final int WINDOW_STEP = 8;

  /** The least number of bits between the first values and the top of the window. */
  private static final int HEADROOM_BITS = 7;

  /** Between these exponents, limbs convert to doubles without underflow or overflow. */
  private static final int MIN_EXPONENT = -1000;

  private static final int MAX_EXPONENT = 848;

  /** The encoding is the exponent, the length of any superaccumulator, both limbs, and then it. */
  private static final int ENCODED_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  private final StateArena arena;

  /** Pairs of high and low limb. */
  private final PagedLongs limbs;

  private final PagedObjects<Superaccumulator> remainders;
  private boolean hasRemainders;
  private boolean windowPlaced;

  /** The low limb counts units of {@code 2^exponent}. */
  private int exponent;

  /** Numbers whose last place is the unit of the high and of the low limb. */
  private double highSplitter;

  private double lowSplitter;

  FloatSums(StateArena arena) {
    this.arena = arena;
    this.limbs = new PagedLongs(arena, 0);
    this.remainders = new PagedObjects<>(arena);
    setExponent(0);
  }

  void ensureGroupCount(int groupCount) {
    limbs.ensureLength(2 * groupCount);
  }

  void clearGroups(int groupCount) {
    limbs.resetPrefix(2 * groupCount);
    for (int group = 0; hasRemainders && group < groupCount; group++) {
      Superaccumulator remainder = remainders.getElement(group);
      if (remainder != null) {
        arena.reserveBytes(-remainder.getRetainedBytes());
        remainders.setElement(group, null);
      }
    }
  }

  /** Adds the doubles whose bits are in {@code values}. */
  void addValues(long[] values, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    if (!windowPlaced) {
      placeWindow(values, rowCount);
    }
    if (!groups.hasRuns()) {
      addScattered(values, groups.getGroupIds(), 0, rowCount);
      return;
    }
    for (int run = 0; run < groups.getRunCount(); run++) {
      int start = groups.getRunStart(run);
      int end = groups.getRunEnd(run);
      if (!tryAddRange(values, start, end, groups.getRunGroup(run))) {
        addScattered(values, groups.getGroupIds(), start, end);
      }
    }
  }

  /** Returns 0, or else the infinity or canonical NaN that is the sum. */
  double getNonFiniteSum(int group) {
    Superaccumulator remainder = hasRemainders ? remainders.getElement(group) : null;
    double sum = remainder == null ? 0 : remainder.getNonFiniteSum();
    return Double.isNaN(sum) ? Double.NaN : sum;
  }

  Dyadic getFiniteSum(int group) {
    Superaccumulator remainder = hasRemainders ? remainders.getElement(group) : null;
    return Dyadic.fromLong(limbs.getLong(2 * group), exponent + LIMB_BITS)
        .add(Dyadic.fromLong(limbs.getLong(2 * group + 1), exponent))
        .add(remainder == null ? Dyadic.ZERO : remainder.getFiniteSum());
  }

  /** Returns the double nearest to the sum of the finite values, or an infinity. */
  double roundFiniteSum(int group) {
    if (hasRemainders && remainders.getElement(group) != null) {
      return getFiniteSum(group).toDouble();
    }
    long highLimb = limbs.getLong(2 * group);
    long lowLimb = limbs.getLong(2 * group + 1);
    long low = (highLimb << LIMB_BITS) + lowLimb;
    long high =
        (highLimb >> (Long.SIZE - LIMB_BITS))
            + (lowLimb >> 63)
            + MutableInt128.getCarry(highLimb << LIMB_BITS, lowLimb);
    if (high == low >> 63) {
      return Math.scalb((double) low, exponent);
    }
    // Rounding to odd at 62 or more bits makes the conversion's rounding the correct one.
    int shift = Long.SIZE + 1 - Long.numberOfLeadingZeros(high ^ (high >> 63));
    long sticky = low << -shift == 0 ? 0 : 1;
    return Math.scalb((double) (high << -shift | low >>> shift | sticky), exponent + shift);
  }

  int getEncodedBytes(int group) {
    Superaccumulator remainder = hasRemainders ? remainders.getElement(group) : null;
    return ENCODED_BYTES + (remainder == null ? 0 : remainder.getEncodedBytes());
  }

  /** Writes the group's sum at {@code offset}, and returns the offset after it. */
  int encodeSum(int group, byte[] data, int offset) {
    Superaccumulator remainder = hasRemainders ? remainders.getElement(group) : null;
    int remainderBytes = remainder == null ? 0 : remainder.getEncodedBytes();
    LittleEndian.writeInt(data, offset, exponent);
    LittleEndian.writeInt(data, offset + Integer.BYTES, remainderBytes);
    LittleEndian.writeLong(data, offset + Long.BYTES, limbs.getLong(2 * group));
    LittleEndian.writeLong(data, offset + 2 * Long.BYTES, limbs.getLong(2 * group + 1));
    if (remainder != null) {
      remainder.encodeSum(data, offset + ENCODED_BYTES);
    }
    return offset + ENCODED_BYTES + remainderBytes;
  }

  /** Adds the sum that is encoded at {@code offset}, and returns the offset after it. */
  int addEncodedSum(int group, byte[] data, int offset) {
    int otherExponent = LittleEndian.readInt(data, offset);
    int remainderBytes = LittleEndian.readInt(data, offset + Integer.BYTES);
    long high = LittleEndian.readLong(data, offset + Long.BYTES);
    long low = LittleEndian.readLong(data, offset + 2 * Long.BYTES);
    if (!windowPlaced && (high | low) != 0) {
      setExponent(otherExponent);
      windowPlaced = true;
    }
    if (otherExponent == exponent) {
      addLimbs(group, high, low);
    } else {
      addForeignLimb(group, high, otherExponent + LIMB_BITS);
      addForeignLimb(group, low, otherExponent);
    }
    if (remainderBytes > 0) {
      getRemainder(group).addEncodedSum(data, offset + ENCODED_BYTES, remainderBytes);
    }
    return offset + ENCODED_BYTES + remainderBytes;
  }

  private void placeWindow(long[] values, int rowCount) {
    long maxMagnitude = 0;
    for (int row = 0; row < rowCount; row++) {
      long magnitude = values[row] & Long.MAX_VALUE;
      long finiteMask = (magnitude - doubleToRawLongBits(Double.POSITIVE_INFINITY)) >> 63;
      maxMagnitude = Math.max(maxMagnitude, magnitude & finiteMask);
    }
    if (maxMagnitude != 0) {
      int top = Math.getExponent(longBitsToDouble(maxMagnitude)) + HEADROOM_BITS;
      int bottom = Math.ceilDiv(top - 2 * LIMB_BITS, WINDOW_STEP) * WINDOW_STEP;
      setExponent(Math.clamp(bottom, MIN_EXPONENT, MAX_EXPONENT));
      windowPlaced = true;
    }
  }

  private void setExponent(int newExponent) {
    exponent = newExponent;
    lowSplitter = Math.scalb(1.5, exponent + FRACTION_BITS);
    highSplitter = Math.scalb(lowSplitter, LIMB_BITS);
  }

  /** Adds a range if all its values lie in the window. The loop compiles to vector instructions. */
  private boolean tryAddRange(long[] values, int startRow, int endRow, int group) {
    double high = highSplitter;
    double low = lowSplitter;
    long highBits = doubleToRawLongBits(high);
    long highSum = 0;
    long lowSum = 0;
    long errors = 0;
    for (int row = startRow; row < endRow; row++) {
      double value = longBitsToDouble(values[row]);
      double highPart = value + high;
      double rest = value - (highPart - high);
      double lowPart = rest + low;
      highSum += doubleToRawLongBits(highPart);
      lowSum += doubleToRawLongBits(lowPart);
      errors |=
          (doubleToRawLongBits(highPart) ^ highBits) >>> FRACTION_BITS
              | doubleToRawLongBits(rest - (lowPart - low)) << 1;
    }
    if (errors == 0) {
      int count = endRow - startRow;
      addLimbs(group, highSum - count * highBits, lowSum - count * doubleToRawLongBits(low));
    }
    return errors == 0;
  }

  private void addScattered(long[] values, int[] ids, int startRow, int endRow) {
    int row = addUntilException(values, ids, startRow, endRow);
    while (row < endRow) {
      addDouble(ids[row], longBitsToDouble(values[row]));
      row = addUntilException(values, ids, row + 1, endRow);
    }
  }

  /** Returns the first row that is outside the window or nearly overflows a limb. */
  private int addUntilException(long[] values, int[] ids, int startRow, int endRow) {
    long[][] pages = limbs.getPages();
    double high = highSplitter;
    double low = lowSplitter;
    long highBits = doubleToRawLongBits(high);
    long lowBits = doubleToRawLongBits(low);
    for (int row = startRow; row < endRow; row++) {
      double value = longBitsToDouble(values[row]);
      double highPart = value + high;
      double rest = value - (highPart - high);
      double lowPart = rest + low;
      int index = 2 * ids[row];
      long[] page = pages[index >>> PAGE_SHIFT];
      int offset = index & PAGE_MASK;
      long highSum = page[offset] + (doubleToRawLongBits(highPart) - highBits);
      long lowSum = page[offset + 1] + (doubleToRawLongBits(lowPart) - lowBits);
      if (lowPart - low != rest
          || (doubleToRawLongBits(highPart) ^ highBits) >>> FRACTION_BITS != 0
          || exceedsLimb(highSum, lowSum)) {
        return row;
      }
      page[offset] = highSum;
      page[offset + 1] = lowSum;
    }
    return endRow;
  }

  /** Limbs stay in {@code [-2^62, 2^62)}, so that the sum of two never overflows. */
  private static boolean exceedsLimb(long high, long low) {
    return ((high + (1L << 62)) | (low + (1L << 62))) < 0;
  }

  private void addDouble(int group, double value) {
    double highPart = value + highSplitter;
    double rest = value - (highPart - highSplitter);
    double lowPart = rest + lowSplitter;
    long highBits = doubleToRawLongBits(highSplitter);
    if (lowPart - lowSplitter == rest
        && (doubleToRawLongBits(highPart) ^ highBits) >>> FRACTION_BITS == 0) {
      addLimbs(
          group,
          doubleToRawLongBits(highPart) - highBits,
          doubleToRawLongBits(lowPart) - doubleToRawLongBits(lowSplitter));
    } else {
      getRemainder(group).addDouble(value);
    }
  }

  private void addForeignLimb(int group, long limb, int limbExponent) {
    addDouble(group, Math.scalb((double) (limb >> 32), limbExponent + 32));
    addDouble(group, Math.scalb((double) (limb & 0xFFFFFFFFL), limbExponent));
  }

  private void addLimbs(int group, long high, long low) {
    long highSum = limbs.getLong(2 * group) + high;
    long lowSum = limbs.getLong(2 * group + 1) + low;
    if (exceedsLimb(highSum, lowSum)) {
      getRemainder(group).addTerm(highSum, exponent + LIMB_BITS);
      getRemainder(group).addTerm(lowSum, exponent);
      highSum = 0;
      lowSum = 0;
    }
    limbs.setLong(2 * group, highSum);
    limbs.setLong(2 * group + 1, lowSum);
  }

  private Superaccumulator getRemainder(int group) {
    Superaccumulator remainder = remainders.getElement(group);
    if (remainder == null) {
      remainder = new Superaccumulator(arena);
      remainders.setElement(group, remainder);
      hasRemainders = true;
    }
    return remainder;
  }
}
