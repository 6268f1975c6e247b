package io.sluice.execution.aggregate.dense;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds loaded {@link MeasureInput}s to {@link SlotWords}. Vector passes combine all fields of a
 * word, with their filters and NULLs, into one increment for each row. Only its addition is scalar.
 */
final class WordUpdater {
  /** If most rows change an extremum, this many batches omit the vector test for such rows. */
  private static final int TEST_INTERVAL = 3;

  /** Several arrays of this length stay in the L2 cache. */
  private static final int MAX_CACHED_WORD_COUNT = 1 << 15;

  /** In groups of this mean size, either hardly any row changes an extremum, or nearly all do. */
  private static final int MIN_LARGE_GROUP_SIZE = 32;

  private final List<Measure> measures;
  private final MeasureInput[] inputs;
  private final StateArena arena;
  private final UsedPaths usedPaths = new UsedPaths();
  private final int[] untestedBatchCounts;
  private long[] operands = {};
  private int[] scratch = {};
  private int[] selectedSlots = {};
  private int[] selectedCodes = {};
  private long addedRowCount;
  private boolean hasLargeGroups;

  WordUpdater(List<Measure> measures, MeasureInput[] inputs, StateArena arena) {
    this.measures = measures;
    this.inputs = inputs;
    this.arena = arena;
    this.untestedBatchCounts = new int[inputs.length];
  }

  /** Returns a bound on the weights of the updated slots. */
  long addRows(SlotWords target, int[] slots, int rowCount) {
    FieldLayout fields = target.fields;
    addedRowCount += rowCount;
    hasLargeGroups = addedRowCount > (long) MIN_LARGE_GROUP_SIZE * target.slots.getSlotCount();
    for (int index = 0; index < inputs.length; index++) {
      if (inputs[index].mask != null) {
        usedPaths.recordUse(FastPath.DENSE_FILTERED_ROWS);
      }
      if (measures.get(index).kind() == Measure.Kind.DIGIT_SUM) {
        usedPaths.recordUse(FastPath.DENSE_DECIMAL_FRACTIONS);
      } else if (measures.get(index).isExtremum()) {
        updateExtremum(index, target.getArray(fields.getField(index).wordIndex()), slots, rowCount);
      }
    }
    long weightBits = updateSums(target, fields.getWeightWordIndex(), slots, rowCount);
    for (int word = fields.getWeightWordIndex() + 1; word < fields.getWordCount(); word++) {
      updateSums(target, word, slots, rowCount);
    }
    return fields.getField(DensePlan.WEIGHT).extractValue(weightBits);
  }

  /** Returns the OR of the updated words. */
  private long updateSums(SlotWords target, int wordIndex, int[] slots, int rowCount) {
    long constant = 0;
    for (int index = 0; index < inputs.length; index++) {
      if (target.fields.isStoredIn(index, wordIndex) && inputs[index].mask == null) {
        constant += inputs[index].base << target.fields.getField(index).shift();
      }
    }
    long[] increments = null;
    for (int index = 0; index < inputs.length; index++) {
      if (target.fields.isStoredIn(index, wordIndex)) {
        increments =
            addField(
                inputs[index],
                target.fields.getField(index).shift(),
                increments,
                constant,
                rowCount);
      }
    }
    long[] words = target.getArray(wordIndex);
    int slotCount = target.slots.getSlotCount();
    if (slotCount > DenseKernels.MAX_MASKED_SLOT_COUNT) {
      return increments == null
          ? DenseKernels.addConstant(words, slots, rowCount, constant)
          : DenseKernels.addIncrements(words, slots, 0, rowCount, increments);
    }
    usedPaths.recordUse(FastPath.DENSE_MASKED_SUMS);
    if (increments != null) {
      DenseKernels.addMaskedIncrements(words, slotCount, slots, rowCount, increments);
    }
    long bits = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      words[slot] +=
          increments == null ? constant * RowKernels.countEqualRows(slots, rowCount, slot) : 0;
      bits |= words[slot];
    }
    return bits;
  }

  /**
   * Adds what varies of a field to {@code increments}, which is null while all are {@code
   * constant}.
   */
  private long @Nullable [] addField(
      MeasureInput input, int shift, long @Nullable [] increments, long constant, int rowCount) {
    if (input.values instanceof long[] values) {
      if (increments == null && constant == 0 && shift == 0) {
        return values;
      }
      operands = arena.ensureBuffer(operands, rowCount);
      if (increments == null) {
        Arrays.fill(operands, 0, rowCount, constant);
      }
      DenseKernels.addShifted(
          increments == null ? operands : increments, values, shift, rowCount, operands);
      return operands;
    }
    long[] sums = increments;
    int[] codes = input.codes;
    if (input.mask instanceof int[] mask) {
      sums =
          input.base == 0
              ? sums
              : addProducts(sums, constant, mask, -input.base << shift, rowCount);
      if (codes != null) {
        scratch = arena.ensureBuffer(scratch, rowCount);
        DenseKernels.applyMask(codes, mask, rowCount, scratch);
        codes = scratch;
      }
    }
    return codes == null ? sums : addProducts(sums, constant, codes, input.step << shift, rowCount);
  }

  private long[] addProducts(
      long @Nullable [] increments, long constant, int[] codes, long factor, int rowCount) {
    operands = arena.ensureBuffer(operands, rowCount);
    if (increments == null) {
      PackedKernels.decodeIntegers(codes, rowCount, constant, factor, operands);
    } else {
      DenseKernels.addProducts(increments, codes, factor, rowCount, operands);
    }
    return operands;
  }

  private void updateExtremum(int measureIndex, long[] words, int[] slots, int rowCount) {
    MeasureInput input = inputs[measureIndex];
    long complement = measures.get(measureIndex).getComplement();
    scratch = arena.ensureBuffer(scratch, rowCount);
    int[] rows = input.mask == null ? VectorRows.getIdentity() : scratch;
    int count =
        input.mask instanceof int[] mask
            ? RowKernels.listNegativeRows(mask, rowCount, rows)
            : rowCount;
    if (!(input.codes instanceof int[] codes)) {
      DenseKernels.keepGreatest(
          words, slots, rows, count, requireNonNull(input.values), complement, hasLargeGroups);
      return;
    }
    long base = input.base ^ complement;
    long step = complement == 0 ? input.step : -input.step;
    if (count == rowCount) {
      keepGreatestCodes(measureIndex, words, slots, codes, count, base, step);
      return;
    }
    selectedSlots = arena.ensureBuffer(selectedSlots, count);
    selectedCodes = arena.ensureBuffer(selectedCodes, count);
    RowKernels.gatherInts(slots, rows, count, selectedSlots);
    RowKernels.gatherInts(codes, rows, count, selectedCodes);
    keepGreatestCodes(measureIndex, words, selectedSlots, selectedCodes, count, base, step);
  }

  /** The vector test also has more cache misses in flight than the scalar loop. */
  private void keepGreatestCodes(
      int measureIndex,
      long[] words,
      int[] slots,
      int[] codes,
      int rowCount,
      long base,
      long step) {
    int[] rows = VectorRows.getIdentity();
    int count = rowCount;
    if (untestedBatchCounts[measureIndex]-- == 0) {
      usedPaths.recordUse(FastPath.DENSE_TESTED_EXTREMA);
      rows = scratch;
      count = DenseKernels.listGreaterRows(words, slots, rowCount, rows, codes, base, step);
      untestedBatchCounts[measureIndex] =
          count > rowCount / 2 && words.length <= MAX_CACHED_WORD_COUNT ? TEST_INTERVAL : 0;
    }
    DenseKernels.keepGreatest(words, slots, rows, count, codes, base, step, hasLargeGroups);
  }
}
