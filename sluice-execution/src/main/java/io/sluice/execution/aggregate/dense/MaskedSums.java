package io.sluice.execution.aggregate.dense;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.sluice.columnar.PackedKernels;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Adds a batch to the fields of few slots. Each slot's values are summed in a vector register,
 * under a mask of its rows, because scalar updates of one word would wait for each other.
 */
final class MaskedSums {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));

  /** Up to this many slots, masked sums are faster than one scalar pass. */
  static final int MAX_SLOT_COUNT =
      LONGS.vectorBitSize() >= 256 ? Math.min(LONGS.length(), 2 * Integer.BYTES) : 0;

  private static final int SLOTS_PER_PASS = 4;

  /** A lane counts its rows in bytes. */
  private static final int COUNTED_ROWS_PER_PASS = 128 * INTS.length();

  private static final int ALTERNATE_BYTES = 0x00FF00FF;

  private final StateArena arena;
  private final UsedPaths usedPaths = new UsedPaths();
  private final int[] rowCounts = new int[2 * Integer.BYTES];
  private final long[] sums = new long[MAX_SLOT_COUNT];
  private int[] intOperands = {};
  private long[] longOperands = {};
  private int[] slots = {};
  private int slotCount;
  private int rowCount;

  MaskedSums(StateArena arena) {
    this.arena = arena;
  }

  /** Starts a batch whose rows have {@code slots}, which are below {@code slotCount}. */
  void startBatch(int[] slots, int slotCount, int rowCount) {
    this.slots = slots;
    this.slotCount = slotCount;
    this.rowCount = rowCount;
    Arrays.fill(rowCounts, 0);
    int endRow = INTS.loopBound(rowCount);
    for (int start = 0; start < endRow; start += COUNTED_ROWS_PER_PASS) {
      countRows(slots, start, Math.min(endRow, start + COUNTED_ROWS_PER_PASS), rowCounts);
    }
    for (int row = endRow; row < rowCount; row++) {
      rowCounts[slots[row]]++;
    }
  }

  /** Adds each row's value, shifted left by {@code shift}, to the word of its slot. */
  void addField(MeasureInput input, int shift, long[] words) {
    if (input.values instanceof long[] values) {
      if (fitsInIntSum(input.magnitude)) {
        intOperands = arena.ensureBuffer(intOperands, rowCount);
        narrowValues(values, rowCount, intOperands);
        addInts(intOperands, 1L << shift, words);
      } else {
        addLongs(values, 1L << shift, words);
      }
      return;
    }
    if (input.mask == null) {
      for (int slot = 0; slot < slotCount; slot++) {
        words[slot] += (input.base << shift) * rowCounts[slot];
      }
    } else if (input.base != 0) {
      addInts(input.mask, -input.base << shift, words);
    }
    int[] codes = input.codes;
    if (codes == null) {
      return;
    }
    if (input.mask instanceof int[] mask) {
      intOperands = arena.ensureBuffer(intOperands, rowCount);
      DenseKernels.applyMask(codes, mask, rowCount, intOperands);
      codes = intOperands;
    }
    if (fitsInIntSum(input.getMaxCode())) {
      addInts(codes, input.step << shift, words);
    } else {
      longOperands = arena.ensureBuffer(longOperands, rowCount);
      PackedKernels.decodeIntegers(codes, rowCount, 0, 1, longOperands);
      addLongs(longOperands, input.step << shift, words);
    }
  }

  private boolean fitsInIntSum(double magnitude) {
    return magnitude * rowCount < Integer.MAX_VALUE;
  }

  private void addInts(int[] values, long factor, long[] words) {
    usedPaths.recordUse(FastPath.DENSE_MASKED_INT_SUMS);
    int endRow = INTS.loopBound(rowCount);
    for (int slot = 0; slot < slotCount; slot += SLOTS_PER_PASS) {
      sumFourSlots(slot, slots, endRow, values, sums);
    }
    for (int row = endRow; row < rowCount; row++) {
      sums[slots[row]] += values[row];
    }
    addSums(factor, words);
  }

  private void addLongs(long[] values, long factor, long[] words) {
    usedPaths.recordUse(FastPath.DENSE_MASKED_SUMS);
    int endRow = LONGS.loopBound(rowCount);
    for (int slot = 0; slot < slotCount; slot += SLOTS_PER_PASS) {
      sumFourSlots(slot, slots, endRow, values, sums);
    }
    for (int row = endRow; row < rowCount; row++) {
      sums[slots[row]] += values[row];
    }
    addSums(factor, words);
  }

  private void addSums(long factor, long[] words) {
    for (int slot = 0; slot < slotCount; slot++) {
      words[slot] += sums[slot] * factor;
    }
  }

  /** Each slot has a byte of the lanes of one of two vectors. */
  private static void countRows(int[] slots, int startRow, int endRow, int[] counts) {
    IntVector allCounts = IntVector.zero(INTS);
    IntVector highCounts = allCounts;
    for (int row = startRow; row < endRow; row += INTS.length()) {
      IntVector keys = IntVector.fromArray(INTS, slots, row);
      IntVector units = IntVector.broadcast(INTS, 1).lanewise(LSHL, keys.lanewise(LSHL, 3));
      allCounts = allCounts.add(units);
      highCounts = highCounts.add(units, keys.compare(GE, Integer.BYTES));
    }
    IntVector lowCounts = allCounts.sub(highCounts);
    addPairOfCounts(lowCounts.and(ALTERNATE_BYTES).reduceLanes(ADD), 0, counts);
    addPairOfCounts(
        lowCounts.lanewise(LSHR, Byte.SIZE).and(ALTERNATE_BYTES).reduceLanes(ADD), 1, counts);
    addPairOfCounts(highCounts.and(ALTERNATE_BYTES).reduceLanes(ADD), 4, counts);
    addPairOfCounts(
        highCounts.lanewise(LSHR, Byte.SIZE).and(ALTERNATE_BYTES).reduceLanes(ADD), 5, counts);
  }

  private static void addPairOfCounts(int pair, int firstSlot, int[] counts) {
    counts[firstSlot] += (char) pair;
    counts[firstSlot + 2] += pair >>> Character.SIZE;
  }

  private static void narrowValues(long[] values, int rowCount, int[] target) {
    int row = 0;
    for (; row <= rowCount - LONGS.length(); row += LONGS.length()) {
      ((IntVector) LongVector.fromArray(LONGS, values, row).convertShape(L2I, HALF_INTS, 0))
          .intoArray(target, row);
    }
    for (; row < rowCount; row++) {
      target[row] = (int) values[row];
    }
  }

  private static void sumFourSlots(
      int firstSlot, int[] slots, int endRow, int[] values, long[] sums) {
    IntVector first = IntVector.zero(INTS);
    IntVector second = first;
    IntVector third = first;
    IntVector fourth = first;
    for (int row = 0; row < endRow; row += INTS.length()) {
      IntVector keys = IntVector.fromArray(INTS, slots, row);
      IntVector addends = IntVector.fromArray(INTS, values, row);
      first = first.add(addends, keys.eq(firstSlot));
      second = second.add(addends, keys.eq(firstSlot + 1));
      third = third.add(addends, keys.eq(firstSlot + 2));
      fourth = fourth.add(addends, keys.eq(firstSlot + 3));
    }
    sums[firstSlot] = first.reduceLanes(ADD);
    sums[firstSlot + 1] = second.reduceLanes(ADD);
    sums[firstSlot + 2] = third.reduceLanes(ADD);
    sums[firstSlot + 3] = fourth.reduceLanes(ADD);
  }

  private static void sumFourSlots(
      int firstSlot, int[] slots, int endRow, long[] values, long[] sums) {
    LongVector first = LongVector.zero(LONGS);
    LongVector second = first;
    LongVector third = first;
    LongVector fourth = first;
    for (int row = 0; row < endRow; row += LONGS.length()) {
      LongVector keys =
          (LongVector) IntVector.fromArray(HALF_INTS, slots, row).convertShape(I2L, LONGS, 0);
      LongVector addends = LongVector.fromArray(LONGS, values, row);
      first = first.add(addends, keys.eq(firstSlot));
      second = second.add(addends, keys.eq(firstSlot + 1L));
      third = third.add(addends, keys.eq(firstSlot + 2L));
      fourth = fourth.add(addends, keys.eq(firstSlot + 3L));
    }
    sums[firstSlot] = first.reduceLanes(ADD);
    sums[firstSlot + 1] = second.reduceLanes(ADD);
    sums[firstSlot + 2] = third.reduceLanes(ADD);
    sums[firstSlot + 3] = fourth.reduceLanes(ADD);
  }
}
