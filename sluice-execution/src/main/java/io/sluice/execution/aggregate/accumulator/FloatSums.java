package io.sluice.execution.aggregate.accumulator;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.GroupTotals;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedObjects;
import io.sluice.execution.state.StateArena;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * An exact sum of doubles per group.
 *
 * <p>All groups share a window of 102 bits, placed around the first values and raised if later ones
 * outgrow it. Adding and subtracting two constants splits a value inside the window into two 51-bit
 * integers, which add into the group's two limbs. Values outside it, and limbs that overflow, go to
 * the group's {@link Superaccumulator}. The window thus affects only the speed: the sum is always
 * exact.
 */
final class FloatSums {
  private static final int LIMB_BITS = 51;
  private static final int FRACTION_BITS = 52;

  /** Windows lie on a grid, so that the partitions of a query mostly choose the same one. */
  private static final int WINDOW_STEP = 8;

  /** The least number of bits between the first values and the top of the window. */
  private static final int HEADROOM_BITS = 7;

  /** Fewer large values than this may be outliers. */
  private static final int MIN_RAISING_ROW_COUNT = 256;

  /** Between these exponents, limbs convert to doubles without underflow or overflow. */
  private static final int MIN_EXPONENT = -1000;

  private static final int MAX_EXPONENT = 848;

  /** The encoding is the exponent, the length of any superaccumulator, both limbs, and then it. */
  private static final int ENCODED_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

  private final StateArena arena;

  /** Pairs of high and low limb. */
  private final GroupWords limbs;

  private final PagedObjects<Superaccumulator> remainders;
  private long[] highParts = {};
  private long[] lowParts = {};
  private long[] highSums = {};
  private long[] lowSums = {};
  private int maxGroupCount;
  private boolean hasRemainders;
  private boolean windowPlaced;

  /** The low limb counts units of {@code 2^exponent}. */
  private int exponent;

  /** Numbers whose last place is the unit of the high and of the low limb. */
  private double highSplitter;

  private double lowSplitter;

  FloatSums(StateArena arena) {
    this.arena = arena;
    this.limbs = new GroupWords(arena, 0);
    this.remainders = new PagedObjects<>(arena);
    setExponent(0);
  }

  void ensureGroupCount(int groupCount) {
    maxGroupCount = Math.max(maxGroupCount, groupCount);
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
    highParts = arena.ensureBuffer(highParts, rowCount);
    lowParts = arena.ensureBuffer(lowParts, rowCount);
    int splitCount = splitValues(values, rowCount);
    if (splitCount == 0 && shouldRaiseWindow(values, rowCount)) {
      raiseWindow(values, rowCount);
      splitCount = splitValues(values, rowCount);
    }
    for (int row = splitCount; row < rowCount; row++) {
      if (!trySplitValue(row, longBitsToDouble(values[row]))) {
        getRemainder(groups.getGroupIds()[row]).addDouble(longBitsToDouble(values[row]));
      }
    }
    GroupTotals totals = groups.findTotals();
    if (totals == null) {
      addScattered(groups.getGroupIds(), rowCount);
      return;
    }
    highSums = totals.sumValues(highParts, 0, highSums);
    lowSums = totals.sumValues(lowParts, 0, lowSums);
    for (int part = 0; part < totals.getPartCount(); part++) {
      addLimbs(totals.getGroup(part), highSums[part], lowSums[part]);
    }
  }

  /** Adds the exact product of two finite values, even if it is outside the range of a double. */
  void addExactProduct(int group, double left, double right) {
    double scaledLeft = Math.scalb(left, -Math.getExponent(left));
    double scaledRight = Math.scalb(right, -Math.getExponent(right));
    int scaleExponent = Math.getExponent(left) + Math.getExponent(right);
    double product = scaledLeft * scaledRight;
    Superaccumulator remainder = getRemainder(group);
    remainder.addScaledDouble(product, scaleExponent);
    remainder.addScaledDouble(Math.fma(scaledLeft, scaledRight, -product), scaleExponent);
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
    encodeLimbs(
        exponent,
        remainderBytes,
        limbs.getLong(2 * group),
        limbs.getLong(2 * group + 1),
        data,
        offset);
    if (remainder != null) {
      remainder.encodeSum(data, offset + ENCODED_BYTES);
    }
    return offset + ENCODED_BYTES + remainderBytes;
  }

  /** Appends the encoding of {@code value * 2^exponent}, where the value has at most 112 bits. */
  static void appendEncodedSum(MutableInt128 value, int exponent, BytesVector target) {
    encodeLimbs(
        exponent,
        0,
        getHighLimb(value),
        getLowLimb(value),
        target.reserveData(ENCODED_BYTES),
        target.getDataLength());
    target.appendReserved(ENCODED_BYTES);
  }

  /** Adds {@code value * 2^valueExponent}, where the value has at most 112 bits. */
  void addInteger(int group, MutableInt128 value, int valueExponent) {
    addScaledLimbs(group, getHighLimb(value), getLowLimb(value), valueExponent);
  }

  private static long getHighLimb(MutableInt128 value) {
    return (value.getHigh() << (Long.SIZE - LIMB_BITS)) | (value.getLow() >>> LIMB_BITS);
  }

  private static long getLowLimb(MutableInt128 value) {
    return value.getLow() & ((1L << LIMB_BITS) - 1);
  }

  private static void encodeLimbs(
      int exponent, int remainderBytes, long high, long low, byte[] data, int offset) {
    LittleEndian.writeInt(data, offset, exponent);
    LittleEndian.writeInt(data, offset + Integer.BYTES, remainderBytes);
    LittleEndian.writeLong(data, offset + Long.BYTES, high);
    LittleEndian.writeLong(data, offset + 2 * Long.BYTES, low);
  }

  /** Adds the sum that is encoded at {@code offset}, and returns the offset after it. */
  int addEncodedSum(int group, byte[] data, int offset) {
    int otherExponent = LittleEndian.readInt(data, offset);
    int remainderBytes = LittleEndian.readInt(data, offset + Integer.BYTES);
    long high = LittleEndian.readLong(data, offset + Long.BYTES);
    long low = LittleEndian.readLong(data, offset + 2 * Long.BYTES);
    addScaledLimbs(group, high, low, otherExponent);
    if (remainderBytes > 0) {
      getRemainder(group).addEncodedSum(data, offset + ENCODED_BYTES, remainderBytes);
    }
    return offset + ENCODED_BYTES + remainderBytes;
  }

  private void addScaledLimbs(int group, long high, long low, int otherExponent) {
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

  /** Returns whether most values are above the window, and moving the sums costs about a batch. */
  private boolean shouldRaiseWindow(long[] values, int rowCount) {
    if (rowCount < Math.max(maxGroupCount, MIN_RAISING_ROW_COUNT) || exponent == MAX_EXPONENT) {
      return false;
    }
    double top = Math.scalb(1.0, exponent + 2 * LIMB_BITS);
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      double magnitude = Math.abs(longBitsToDouble(values[row]));
      count += magnitude >= top && Double.isFinite(magnitude) ? 1 : 0;
    }
    return 2 * count > rowCount;
  }

  /** Places the window anew. Bits of the sums that fall below it move to the remainders. */
  private void raiseWindow(long[] values, int rowCount) {
    int oldExponent = exponent;
    placeWindow(values, rowCount);
    for (int group = 0; group < maxGroupCount; group++) {
      long high = limbs.getLong(2 * group);
      long low = limbs.getLong(2 * group + 1);
      limbs.setLong(2 * group, 0);
      limbs.setLong(2 * group + 1, 0);
      addForeignLimb(group, high, oldExponent + LIMB_BITS);
      addForeignLimb(group, low, oldExponent);
    }
  }

  private void setExponent(int newExponent) {
    exponent = newExponent;
    lowSplitter = Math.scalb(1.5, exponent + FRACTION_BITS);
    highSplitter = Math.scalb(lowSplitter, LIMB_BITS);
  }

  /**
   * Does what {@link #trySplitValue} does for whole vectors of rows. Returns the number of rows
   * that are split, which is 0 if any of them lies outside the window.
   */
  private int splitValues(long[] values, int rowCount) {
    DoubleVector high = DoubleVector.broadcast(DOUBLES, highSplitter);
    DoubleVector low = DoubleVector.broadcast(DOUBLES, lowSplitter);
    LongVector exponentErrors = LongVector.zero(LONGS);
    LongVector residuals = LongVector.zero(LONGS);
    long[] highTarget = highParts;
    long[] lowTarget = lowParts;
    int endRow = LONGS.loopBound(rowCount);
    for (int row = 0; row < endRow; row += LONGS.length()) {
      DoubleVector value = LongVector.fromArray(LONGS, values, row).reinterpretAsDoubles();
      DoubleVector highPart = value.add(high);
      DoubleVector rest = value.sub(highPart.sub(high));
      DoubleVector lowPart = rest.add(low);
      LongVector highBits = highPart.reinterpretAsLongs();
      highBits.sub(high.reinterpretAsLongs()).intoArray(highTarget, row);
      lowPart.reinterpretAsLongs().sub(low.reinterpretAsLongs()).intoArray(lowTarget, row);
      exponentErrors =
          exponentErrors.or(highBits.lanewise(VectorOperators.XOR, high.reinterpretAsLongs()));
      residuals = residuals.or(rest.sub(lowPart.sub(low)).reinterpretAsLongs());
    }
    boolean exact =
        exponentErrors.reduceLanes(VectorOperators.OR) >>> FRACTION_BITS == 0
            && (residuals.reduceLanes(VectorOperators.OR) & Long.MAX_VALUE) == 0;
    return exact ? endRow : 0;
  }

  /** Writes the two parts of {@code value} at {@code row}, or zeros if it is outside the window. */
  private boolean trySplitValue(int row, double value) {
    double highPart = value + highSplitter;
    double rest = value - (highPart - highSplitter);
    double lowPart = rest + lowSplitter;
    long highBits = doubleToRawLongBits(highSplitter);
    boolean exact =
        lowPart - lowSplitter == rest
            && (doubleToRawLongBits(highPart) ^ highBits) >>> FRACTION_BITS == 0;
    highParts[row] = exact ? doubleToRawLongBits(highPart) - highBits : 0;
    lowParts[row] = exact ? doubleToRawLongBits(lowPart) - doubleToRawLongBits(lowSplitter) : 0;
    return exact;
  }

  private void addScattered(int[] ids, int rowCount) {
    long[] flat = limbs.findFlatArray();
    int row = flat == null ? 0 : addUntilOverflow(flat, highParts, lowParts, ids, rowCount);
    for (; row < rowCount; row++) {
      addLimbs(ids[row], highParts[row], lowParts[row]);
    }
  }

  /** Returns the first row that was not added. The loop has no call, which keeps it tight. */
  private static int addUntilOverflow(
      long[] flat, long[] high, long[] low, int[] ids, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int index = 2 * ids[row];
      long highSum = flat[index] + high[row];
      long lowSum = flat[index + 1] + low[row];
      if (exceedsLimb(highSum, lowSum)) {
        return row;
      }
      flat[index] = highSum;
      flat[index + 1] = lowSum;
    }
    return rowCount;
  }

  /** Limbs stay in {@code [-2^62, 2^62)}, so that the sum of two never overflows. */
  private static boolean exceedsLimb(long high, long low) {
    return ((high + (1L << 62)) | (low + (1L << 62))) < 0;
  }

  private void addDouble(int group, double value) {
    highParts = arena.ensureBuffer(highParts, 1);
    lowParts = arena.ensureBuffer(lowParts, 1);
    if (trySplitValue(0, value)) {
      addLimbs(group, highParts[0], lowParts[0]);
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
