package io.sluice.execution.aggregate.dense;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.accumulator.DecimalFractions;
import io.sluice.execution.aggregate.accumulator.TotalOrder;
import io.sluice.execution.aggregate.call.Aggregator;
import io.sluice.execution.aggregate.dense.DensePlan.Call;
import io.sluice.execution.aggregate.dense.FieldLayout.Field;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the groups of a {@link DenseTable} in the order of their slots, as results or as states. A
 * batch is valid until the next call, and shares no array with the table.
 */
public final class DenseReader {
  private static final int SLOTS_PER_STEP = 1 << 17;

  private final DensePlan plan;
  private final SlotWords content;
  private final int[] keyOrder;
  private final long[] divisors;
  private final QueryContext query;
  private final StateArena arena;
  private final @Nullable ColumnVector[] keys;
  private final CallReader[] callReaders;
  private int[] slots = {};
  private int[] scratch = {};

  private int groupCount;
  private int nextSlot;
  private long outputBytes;

  DenseReader(
      DensePlan plan,
      SlotWords content,
      int[] keyOrder,
      long[] divisors,
      int firstSlot,
      QueryContext query,
      StateArena arena) {
    this.plan = plan;
    this.content = content;
    this.keyOrder = keyOrder;
    this.divisors = divisors;
    this.nextSlot = firstSlot;
    this.query = query;
    this.arena = arena;
    this.keys = new ColumnVector[plan.keyIndexes.length];
    this.callReaders = new CallReader[plan.calls.size()];
    Arrays.setAll(callReaders, index -> new CallReader(plan.calls.get(index)));
  }

  public int getNextSlot() {
    return nextSlot;
  }

  public boolean hasSlots() {
    return nextSlot < content.slots.getSlotCount();
  }

  /** Returns one key or result of the listed groups. */
  public ColumnVector readResultColumn(int columnIndex) {
    return columnIndex < keys.length
        ? readKeys().get(columnIndex)
        : callReaders[columnIndex - keys.length].readResults();
  }

  /** Keeps the listed groups at the first {@code count} of the ascending {@code indexes}. */
  public void retainGroups(int[] indexes, int count) {
    for (int index = 0; index < count; index++) {
      slots[index] = slots[indexes[index]];
    }
    groupCount = count;
  }

  /** Returns the keys and results of the listed groups, or null if there are none. */
  public @Nullable Batch readResults() {
    List<ColumnVector> columns = readKeys();
    for (int index = 0; groupCount > 0 && index < callReaders.length; index++) {
      columns.add(callReaders[index].readResults());
    }
    return createBatch(columns);
  }

  /** Returns the next keys and states, or null if the next slots have no group. */
  public @Nullable Batch readStates() {
    listGroups(Accumulator.limitRowCount(Batch.MAX_ROW_COUNT, content.slots.getMaxStringBytes()));
    List<ColumnVector> columns = readKeys();
    for (int index = 0; groupCount > 0 && index < callReaders.length; index++) {
      Collections.addAll(columns, callReaders[index].readStates());
    }
    return createBatch(columns);
  }

  /** Lists the slots of the next groups, and returns their number, which may be 0. */
  public int listGroups(int maxGroupCount) {
    int weightIndex = content.fields.getWeightWordIndex();
    int endSlot = Math.min(content.slots.getSlotCount(), nextSlot + SLOTS_PER_STEP);
    slots = arena.ensureBuffer(slots, Math.min(maxGroupCount, endSlot - nextSlot));
    groupCount = 0;
    while (nextSlot < endSlot && 4 * groupCount < 3 * maxGroupCount) {
      int startSlot = nextSlot;
      nextSlot = Math.min(endSlot, startSlot + maxGroupCount - groupCount);
      groupCount =
          plan.hasOnlyExtrema() || content.findNarrowWords(weightIndex) != null
              ? listFlaggedSlots(startSlot, nextSlot - startSlot)
              : DenseKernels.listUsedSlots(
                  content.getArray(weightIndex), startSlot, nextSlot, slots, groupCount);
    }
    return groupCount;
  }

  private int listFlaggedSlots(int startSlot, int slotCount) {
    scratch = arena.ensureBuffer(scratch, slotCount);
    int[] flags = scratch;
    Arrays.fill(flags, 0, slotCount, 0);
    int weightIndex = content.fields.getWeightWordIndex();
    for (int word = plan.hasOnlyExtrema() ? 0 : weightIndex; word <= weightIndex; word++) {
      content.flagUsedSlots(word, startSlot, slotCount, flags);
    }
    int count = RowKernels.listNegativeRows(flags, slotCount, flags);
    for (int index = 0; index < count; index++) {
      flags[index] += startSlot;
    }
    System.arraycopy(flags, 0, slots, groupCount, count);
    return groupCount + count;
  }

  private List<ColumnVector> readKeys() {
    scratch = arena.ensureBuffer(scratch, keys.length > 1 ? groupCount : 0);
    content.slots.decodeSlots(slots, groupCount, scratch, keys);
    List<ColumnVector> columns = new ArrayList<>();
    // The order is one swap, and so its own inverse.
    for (int key : keyOrder) {
      columns.add(Objects.requireNonNull(keys[key]));
    }
    return columns;
  }

  private @Nullable Batch createBatch(List<ColumnVector> columns) {
    long byteCount = 0;
    for (ColumnVector key : columns.subList(0, keys.length)) {
      byteCount += key.getRetainedBytes();
    }
    for (CallReader reader : callReaders) {
      byteCount += reader.getFixedBytes();
    }
    arena.reserveBytes(byteCount - outputBytes);
    outputBytes = byteCount;
    return groupCount == 0 ? null : new Batch(groupCount, columns.toArray(ColumnVector[]::new));
  }

  /** Replaces the content of a vector of integers with a measure of the listed groups. */
  private long[] readMeasure(int measureIndex, FlatVector target) {
    long[] values = resetWords(target);
    Field field = content.fields.getField(measureIndex);
    content.gatherWords(field.wordIndex(), slots, groupCount, values);
    Measure measure = plan.measures.get(measureIndex);
    if (measure.isExtremum()) {
      setNulls(values, DenseTable.NO_EXTREMUM, target);
      DenseKernels.flipBits(values, measure.getComplement(), groupCount, values);
      for (int row = 0, count = measure.ordersDoubles() ? groupCount : 0; row < count; row++) {
        values[row] = TotalOrder.decodeDouble(values[row]);
      }
    } else {
      DenseKernels.extractValues(field, values, groupCount);
    }
    if (target instanceof Int128Vector decimals) {
      decimals.extendSigns(0);
    }
    return values;
  }

  private long[] resetWords(FlatVector target) {
    target.clear();
    target.extendRows(groupCount);
    return target instanceof Int128Vector decimals
        ? decimals.getLowWords()
        : ((Int64Vector) target).getValues();
  }

  /** Sets to NULL the rows that have {@code leastWord}, below which there is no word. */
  private void setNulls(long[] words, long leastWord, FlatVector target) {
    if (~RowKernels.findGreatest(words, 0, groupCount, -1) == leastWord) {
      RowKernels.markEqualRows(words, groupCount, leastWord, target.getWritableNulls());
    }
  }

  /** The output vectors of one call. */
  private final class CallReader {
    private final Call call;
    private final FlatVector[] states;
    private final FlatVector results;

    /** Converts states to results, unless those are a measure. */
    private @Nullable Aggregator finisher;

    CallReader(Call call) {
      this.call = call;
      this.states = new FlatVector[call.spec().stateTypes.size()];
      this.results = arena.createVector(call.resultType());
      Arrays.setAll(states, index -> arena.createVector(call.spec().stateTypes.get(index)));
    }

    FlatVector[] readStates() {
      readMeasure(
          call.countIndex() == Measure.NONE ? call.valueIndex() : call.countIndex(), states[0]);
      if (call.residualIndex() != Measure.NONE) {
        readFloatSums((BytesVector) states[1]);
      } else if (states.length > 1) {
        readMeasure(call.valueIndex(), states[1]);
        for (int index = 2; index < states.length; index++) {
          Arrays.fill(resetWords(states[index]), 0, groupCount, 0);
        }
      }
      return states;
    }

    ColumnVector readResults() {
      if (states.length == 1) {
        return readStates()[0];
      }
      if (!call.isAverage()
          && call.residualIndex() == Measure.NONE
          && results.getLayout() != Layout.BYTES) {
        readMeasure(call.valueIndex(), results);
        if (!content.fields.isAlias(call.countIndex())) {
          setNulls(readMeasure(call.countIndex(), states[0]), 0, results);
        }
        return results;
      }
      if (finisher == null) {
        finisher = call.spec().createAggregator(query, arena);
      }
      GroupAssignment groups = new GroupAssignment();
      groups.setGroupIds(VectorRows.getIdentity(), groupCount);
      finisher.ensureGroupCount(groupCount);
      finisher.clearGroups(groupCount);
      finisher.mergeStates(readStates(), groups);
      results.clear();
      finisher.appendResults(0, groupCount, results);
      return results;
    }

    /** Returns the bytes of the vectors, apart from the strings that they reserve themselves. */
    long getFixedBytes() {
      long byteCount = getFixedBytes(results);
      for (FlatVector state : states) {
        byteCount += getFixedBytes(state);
      }
      return byteCount;
    }

    private static long getFixedBytes(FlatVector vector) {
      return vector instanceof BytesVector strings
          ? (long) Integer.BYTES * strings.getOffsets().length
          : vector.getRetainedBytes();
    }

    private void readFloatSums(BytesVector target) {
      Field digits = content.fields.getField(call.valueIndex());
      Field residuals = content.fields.getField(call.residualIndex());
      target.clear();
      for (int index = 0; index < groupCount; index++) {
        DecimalFractions.appendState(
            digits.extractValue(content.getArray(digits.wordIndex())[slots[index]]),
            residuals.extractValue(content.getArray(residuals.wordIndex())[slots[index]]),
            divisors[call.valueIndex()],
            target);
      }
    }
  }
}
