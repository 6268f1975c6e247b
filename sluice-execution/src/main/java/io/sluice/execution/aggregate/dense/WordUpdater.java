package io.sluice.execution.aggregate.dense;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.PackedKernels;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.hash.SlotLayout;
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

  /** In groups of this mean size, either hardly any row changes an extremum, or nearly all do. */
  private static final int MIN_LARGE_GROUP_SIZE = 32;

  private final List<Measure> measures;
  private final MeasureInput[] inputs;
  private final StateArena arena;
  private final UsedPaths usedPaths = new UsedPaths();
  private final boolean hasOnlyExtrema;
  private @Nullable MaskedSums maskedSums;
  private long[] operands = {};
  private int[] scratch = {};
  private int[] unsettledRows = {};

  /** By measure, for {@link #currentSlots}. */
  private final @Nullable SettledSlots[] settledSlots;

  private @Nullable SlotLayout currentSlots;
  private long rowCountInLayout;
  private long addedRowCount;
  private boolean hasLargeGroups;

  WordUpdater(DensePlan plan, MeasureInput[] inputs, StateArena arena) {
    this.measures = plan.measures;
    this.hasOnlyExtrema = plan.hasOnlyExtrema();
    this.inputs = inputs;
    this.settledSlots = new SettledSlots[inputs.length];
    this.arena = arena;
  }

  /** Returns a bound on the weights of the updated slots if {@code measuresWeights}, or else 0. */
  long addRows(SlotWords target, int[] slots, int rowCount, boolean measuresWeights) {
    trackLayout(target.slots);
    rowCountInLayout += rowCount;
    addedRowCount += rowCount;
    hasLargeGroups = addedRowCount > (long) MIN_LARGE_GROUP_SIZE * target.slots.getSlotCount();
    for (int index = 0; index < inputs.length; index++) {
      if (inputs[index].mask != null) {
        usedPaths.recordUse(FastPath.DENSE_FILTERED_ROWS);
      }
      if (measures.get(index).kind() == Measure.Kind.DIGIT_SUM) {
        usedPaths.recordUse(FastPath.DENSE_DECIMAL_FRACTIONS);
      }
    }
    long weightBound = addSums(target, slots, rowCount, measuresWeights);
    for (int index = 0; index < inputs.length; index++) {
      if (measures.get(index).isExtremum()) {
        updateExtremum(index, target, slots, rowCount);
      }
    }
    return weightBound;
  }

  private long addSums(SlotWords target, int[] slots, int rowCount, boolean measuresWeights) {
    FieldLayout fields = target.fields;
    if (hasOnlyExtrema) {
      markRowsWithoutExtrema(target, slots, rowCount);
      return 1;
    }
    if (target.findNarrowWords(fields.getWeightWordIndex()) instanceof NarrowWords weights) {
      DenseKernels.countRows(weights.values, slots, rowCount);
      return addedRowCount;
    }
    if (target.slots.getSlotCount() <= MaskedSums.MAX_SLOT_COUNT) {
      addMaskedSums(target, slots, rowCount);
      return measuresWeights ? target.measureWeights() : 0;
    }
    long weightBits =
        updateSums(target, fields.getWeightWordIndex(), slots, rowCount, measuresWeights);
    for (int word = fields.getWeightWordIndex() + 1; word < fields.getWordCount(); word++) {
      updateSums(target, word, slots, rowCount, false);
    }
    return fields.getField(DensePlan.WEIGHT).extractValue(weightBits);
  }

  private void trackLayout(SlotLayout slots) {
    if (slots != currentSlots) {
      currentSlots = slots;
      rowCountInLayout = 0;
      for (int index = 0; index < settledSlots.length; index++) {
        if (settledSlots[index] instanceof SettledSlots settled) {
          settled.releaseBits(arena);
          settledSlots[index] = null;
        }
      }
    }
  }

  /** Returns null until a large table has had a row for each slot, and for other measures. */
  private @Nullable SettledSlots findSettledSlots(int measureIndex, int slotCount) {
    if (settledSlots[measureIndex] == null
        && inputs[measureIndex].isSorted
        && measures.get(measureIndex).kind() == Measure.Kind.MIN
        && slotCount >= NarrowWords.MIN_SLOT_COUNT
        && rowCountInLayout >= slotCount) {
      settledSlots[measureIndex] = SettledSlots.tryCreate(slotCount, arena);
    }
    return settledSlots[measureIndex];
  }

  /** An extremum shows that its group exists, so only the other rows need a weight. */
  private void markRowsWithoutExtrema(SlotWords target, int[] slots, int rowCount) {
    usedPaths.recordUse(FastPath.DENSE_OMITTED_WEIGHTS);
    scratch = arena.ensureBuffer(scratch, rowCount);
    Arrays.fill(scratch, 0, rowCount, -1);
    for (int index = DensePlan.WEIGHT + 1; index < inputs.length; index++) {
      if (!(inputs[index].mask instanceof int[] mask)) {
        return;
      }
      DenseKernels.clearMaskedRows(mask, rowCount, scratch);
    }
    int count = RowKernels.listNegativeRows(scratch, rowCount, scratch);
    int wordIndex = target.fields.getWeightWordIndex();
    if (target.findNarrowWords(wordIndex) instanceof NarrowWords weights) {
      DenseKernels.markSlots(weights.values, slots, scratch, count);
    } else {
      DenseKernels.markSlots(target.getArray(wordIndex), slots, scratch, count);
    }
  }

  private void addMaskedSums(SlotWords target, int[] slots, int rowCount) {
    maskedSums = maskedSums == null ? new MaskedSums(arena) : maskedSums;
    maskedSums.startBatch(slots, target.slots.getSlotCount(), rowCount);
    for (int index = 0; index < inputs.length; index++) {
      if (!measures.get(index).isExtremum() && !target.fields.isAlias(index)) {
        FieldLayout.Field field = target.fields.getField(index);
        maskedSums.addField(inputs[index], field.shift(), target.getArray(field.wordIndex()));
      }
    }
  }

  /** Returns the OR of the updated words if {@code combinesWords}, or else 0. */
  private long updateSums(
      SlotWords target, int wordIndex, int[] slots, int rowCount, boolean combinesWords) {
    long[] words = target.getArray(wordIndex);
    long constant = 0;
    int varyingCount = 0;
    int varyingIndex = 0;
    for (int index = 0; index < inputs.length; index++) {
      MeasureInput input = inputs[index];
      if (target.fields.isStoredIn(index, wordIndex)) {
        constant += input.mask == null ? input.base << target.fields.getField(index).shift() : 0;
        if (input.mask != null || input.codes != null || input.values != null) {
          varyingCount++;
          varyingIndex = index;
        }
      }
    }
    MeasureInput varying = inputs[varyingIndex];
    if (varyingCount == 1
        && !combinesWords
        && varying.mask == null
        && varying.codes instanceof int[] codes) {
      usedPaths.recordUse(FastPath.DENSE_ADDED_CODES);
      long factor = varying.step << target.fields.getField(varyingIndex).shift();
      DenseKernels.addCodes(words, slots, rowCount, codes, factor, constant);
      return 0;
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
    if (combinesWords) {
      if (increments == null) {
        operands = arena.ensureBuffer(operands, rowCount);
        Arrays.fill(operands, 0, rowCount, constant);
      }
      return DenseKernels.addAndCombineWords(
          words, slots, rowCount, increments == null ? operands : increments);
    }
    if (increments == null) {
      DenseKernels.addConstant(words, slots, rowCount, constant);
    } else {
      DenseKernels.addIncrements(words, slots, rowCount, increments);
    }
    return 0;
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

  /**
   * Returns whether to skip the rows below the least extremum of all groups. Every slot of the
   * batch has a weight by now, so a new group lowers that floor to {@link DenseTable#NO_EXTREMUM}.
   */
  private boolean hasCheapFloor(SlotWords target, int wordIndex, int rowCount) {
    return hasLargeGroups
        && !hasOnlyExtrema
        && target.slots.getSlotCount() <= rowCount
        && target.findNarrowWords(wordIndex) == null
        && target.findNarrowWords(target.fields.getWeightWordIndex()) == null;
  }

  /**
   * Lists the rows whose word may exceed {@code floor}. Returns their number, or {@code rowCount}
   * without a list if they are too many to gain by it.
   */
  private static int listRowsAbove(
      long floor, MeasureInput input, int[] codes, long complement, int rowCount, int[] rows) {
    if (floor == DenseTable.NO_EXTREMUM || input.step <= 0) {
      return rowCount;
    }
    if (floor >= Math.max(input.lowerBound ^ complement, input.upperBound ^ complement)) {
      return 0;
    }
    long value = floor ^ complement;
    long code = Long.divideUnsigned(value - input.base, input.step);
    if (value < input.base || Long.compareUnsigned(code, Integer.MAX_VALUE) >= 0) {
      return rowCount;
    }
    // A minimum may lie between two codes, and the lower one is then still below it.
    int bound = (int) (code - complement);
    int count = DenseKernels.listRowsBeyondCode(codes, rowCount, bound, (int) complement, rows);
    return count <= rowCount / 2 ? count : rowCount;
  }

  private void updateExtremum(int measureIndex, SlotWords target, int[] slots, int rowCount) {
    int wordIndex = target.fields.getField(measureIndex).wordIndex();
    long[] words = target.getArray(wordIndex);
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
    if (findSettledSlots(measureIndex, target.slots.getSlotCount()) instanceof SettledSlots settled
        && settled.coversWords(~input.lowerBound)) {
      usedPaths.recordUse(FastPath.DENSE_SETTLED_MINIMA);
      unsettledRows = arena.ensureBuffer(unsettledRows, count);
      count = settled.listUnsettledRows(slots, rows, count, ~input.upperBound, unsettledRows);
      rows = unsettledRows;
    } else if (input.mask == null && hasCheapFloor(target, wordIndex, rowCount)) {
      long floor =
          DenseKernels.findLeastUsedWord(
              words,
              target.getArray(target.fields.getWeightWordIndex()),
              target.slots.getSlotCount());
      rows = scratch;
      count = listRowsAbove(floor, input, codes, complement, rowCount, rows);
      if (count < rowCount) {
        usedPaths.recordUse(FastPath.DENSE_EXTREMUM_FLOORS);
      }
    }
    if (target.findNarrowWords(wordIndex) instanceof NarrowWords narrow) {
      DenseKernels.keepGreatest(
          narrow.values,
          slots,
          rows,
          count,
          codes,
          narrow.encodeBase(base),
          narrow.encodeStep(step));
    } else if (count < rowCount) {
      DenseKernels.keepGreatest(words, slots, rows, count, codes, base, step, hasLargeGroups);
    } else {
      DenseKernels.keepGreatest(words, slots, rowCount, codes, base, step, hasLargeGroups);
    }
  }
}
