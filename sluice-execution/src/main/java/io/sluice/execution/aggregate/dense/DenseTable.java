package io.sluice.execution.aggregate.dense;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.RowRuns;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.hash.SlotLayout;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.UsedPaths;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups whose state is indexed by the codes of their keys, so that a row needs no lookup. A {@link
 * SlotLayout} numbers the keys, a {@link FieldLayout} packs the measures of a slot into words, and
 * each word has an array. A slot without a weight or an extremum is no group.
 *
 * <p>Before a batch that does not fit them, both layouts are widened, and the arrays are rebuilt.
 * If that is impossible or too costly, the table refuses the batch and keeps its content.
 */
public final class DenseTable {
  public enum Outcome {
    ADDED,
    /** The caller repeats the call with the same batch. */
    IN_PROGRESS,
    /** No row was added, and no further batch may be. */
    REFUSED
  }

  /** The word of an extremum without rows. */
  static final long NO_EXTREMUM = Long.MIN_VALUE;

  /** Clearing and scanning this many words costs about as much as the table saves for a row. */
  private static final int MAX_WORDS_PER_ROW = 16;

  /** With several keys, the arrays are rebuilt more often, and in short pieces. */
  private static final int PRODUCT_WORD_COST = 8;

  /** Without an estimate of the input, a batch is taken to be one of this many. */
  private static final int ASSUMED_BATCH_COUNT = 8;

  private static final int MIN_WORD_LIMIT = 4096;

  /** All arrays together have at most this multiple of the greatest size of one. */
  private static final int MAX_FULL_ARRAY_COUNT = 8;

  /** A step builds arrays until they have this many words. */
  private static final int WORDS_PER_STEP = 1 << 16;

  private static final int MAX_SPARE_SLOT_COUNT = 4096;

  /**
   * The first batches have more new keys for each row than later ones, so they project too many.
   */
  private static final int MAX_PROJECTED_GROWTH = 8;

  /** From this mean length, reducing runs of equal keys in registers is faster than this table. */
  private static final int MIN_LONG_RUN_LENGTH = 32;

  private final DensePlan plan;
  private final StateArena arena;
  private final UsedPaths usedPaths = new UsedPaths();
  private final long maxBytes;
  private final ColumnVector[] keys;

  /** The position among the plan's keys of each of {@link #keys}. */
  private final int[] keyOrder;

  private final MeasureInput[] inputs;
  private final FieldBounds bounds;
  private final WordUpdater updater;

  /** See {@link MeasureInput#divisor}. */
  private final long[] divisors;

  private @Nullable SlotWords content;

  /** The successor of {@link #content} while its arrays are being built. */
  private @Nullable SlotWords rebuiltContent;

  private int[] slotBuffer = {};
  private long rowCount;

  public DenseTable(DensePlan plan, StateArena arena, long maxBytes) {
    this.plan = plan;
    this.arena = arena;
    this.maxBytes = Math.min(maxBytes, MAX_FULL_ARRAY_COUNT * arena.getMaxArrayBytes());
    this.keys = new ColumnVector[plan.keyIndexes.length];
    this.keyOrder = Arrays.copyOf(VectorRows.getIdentity(), keys.length);
    this.inputs = new MeasureInput[plan.measures.size()];
    this.divisors = new long[inputs.length];
    this.bounds = new FieldBounds(plan.measures);
    Arrays.setAll(inputs, _ -> new MeasureInput(arena));
    this.updater = new WordUpdater(plan, inputs, arena);
  }

  /** Returns the number of rows and states that have been added. */
  public long getRowCount() {
    return rowCount;
  }

  /** Estimates the groups without reading the slots. The table must have rows. */
  public long estimateGroupCount() {
    return Math.min(rowCount, requireNonNull(content).slots.getSlotCount()) / 2;
  }

  /** Returns whether each key has one slot. The table must have rows. */
  public boolean hasUniqueKeys() {
    return requireNonNull(content).slots.isInjective();
  }

  /** Returns a reader of the groups from {@code firstSlot} on. The table must have rows. */
  public DenseReader createReader(int firstSlot, QueryContext query) {
    return new DenseReader(
        plan, requireNonNull(content), keyOrder, divisors, firstSlot, query, arena);
  }

  /**
   * Adds input rows or, if {@code hasStates}, rows of keys followed by the states of all calls.
   *
   * @param expectedRowCount an estimate of all rows of the input, or 0
   */
  public Outcome addBatch(Batch batch, boolean hasStates, long expectedRowCount) {
    int count = batch.getRowCount();
    if (rebuiltContent == null) {
      SlotLayout requiredSlots = loadKeys(batch, hasStates);
      if (requiredSlots == null) {
        return refuseBatch(FastPath.DENSE_FLUSH_FOR_KEYS);
      }
      if (!tryLoadMeasures(batch, hasStates)) {
        return refuseBatch(FastPath.DENSE_FLUSH_FOR_VALUES);
      }
      Outcome widening = widenNarrowWords(count);
      if (widening != null) {
        return widening;
      }
      long totalRowCount =
          Math.max(expectedRowCount, rowCount + (long) ASSUMED_BATCH_COUNT * count);
      if (!tryChooseLayouts(
          requiredSlots,
          MIN_WORD_LIMIT
              + MAX_WORDS_PER_ROW * totalRowCount / (keys.length == 1 ? 1 : PRODUCT_WORD_COST),
          expectedRowCount)) {
        return refuseBatch(FastPath.DENSE_FLUSH_FOR_KEYS);
      }
    }
    for (int wordCount = 0; rebuiltContent instanceof SlotWords rebuilt; ) {
      if (wordCount >= WORDS_PER_STEP) {
        return Outcome.IN_PROGRESS;
      }
      if (content == null
          && tryCreateNarrowWords(rebuilt, hasStates) instanceof NarrowWords narrow) {
        rebuilt.addNarrowWords(narrow);
      } else if (!rebuilt.tryBuildNextArray(content)) {
        return refuseBatch(FastPath.DENSE_FLUSH_FOR_MEMORY);
      }
      wordCount += rebuilt.slots.getSlotCount();
      if (rebuilt.isComplete()) {
        content = rebuilt;
        rebuiltContent = null;
      }
    }
    SlotWords target = requireNonNull(content);
    bounds.recordWeight(
        updater.addRows(
            target,
            target.slots.computeSlots(keys, count, slotBuffer),
            count,
            bounds.measuresWeights()));
    rowCount += count;
    usedPaths.recordUse(hasStates ? FastPath.DENSE_STATES : FastPath.DENSE_ROWS);
    return Outcome.ADDED;
  }

  /** Returns the next word of the first layout in 32 bits, if that suits the loaded batch. */
  private @Nullable NarrowWords tryCreateNarrowWords(SlotWords target, boolean hasStates) {
    if (hasStates || target.slots.getSlotCount() < NarrowWords.MIN_SLOT_COUNT) {
      return null;
    }
    int wordIndex = target.getBuiltCount();
    if (wordIndex >= target.fields.getWeightWordIndex()) {
      return plan.hasSoleWeight() ? NarrowWords.tryCreateWeights(target.capacity, arena) : null;
    }
    int index = DensePlan.WEIGHT;
    while (!target.fields.isStoredIn(index, wordIndex)) {
      index++;
    }
    return NarrowWords.tryCreateExtrema(
        inputs[index], plan.measures.get(index).getComplement(), target.capacity, arena);
  }

  /**
   * Widens one narrow word that cannot take the loaded batch, or returns null if all can. The
   * bounds then include that batch twice, which only loosens them.
   */
  private @Nullable Outcome widenNarrowWords(int batchRowCount) {
    for (int index = 0; content instanceof SlotWords words && index < inputs.length; index++) {
      int wordIndex = words.fields.getField(index).wordIndex();
      if (words.findNarrowWords(wordIndex) instanceof NarrowWords narrow
          && !(index == DensePlan.WEIGHT
              ? inputs[index].isOne() && rowCount + batchRowCount <= Integer.MAX_VALUE
              : narrow.acceptsExtrema(inputs[index], plan.measures.get(index).getComplement()))) {
        return words.tryWidenWords(wordIndex, narrow)
            ? Outcome.IN_PROGRESS
            : refuseBatch(FastPath.DENSE_FLUSH_FOR_MEMORY);
      }
    }
    return null;
  }

  private Outcome refuseBatch(FastPath reason) {
    if (rowCount > 0) {
      reason.recordUse();
    }
    return Outcome.REFUSED;
  }

  /** Returns the slots that the batch needs, or null if it is better grouped in another way. */
  private @Nullable SlotLayout loadKeys(Batch batch, boolean hasStates) {
    int count = batch.getRowCount();
    boolean hasKnownRuns = true;
    for (int key = 0; key < keys.length; key++) {
      keys[key] = batch.getColumn(hasStates ? keyOrder[key] : plan.keyIndexes[keyOrder[key]]);
      hasKnownRuns &= hasKnownRuns(keys[key]);
    }
    if (content == null) {
      moveTimeKeyFirst();
    }
    if (hasKnownRuns && (rowCount == 0 || count >= Batch.MAX_ROW_COUNT / 2)) {
      return null;
    }
    SlotLayout slots = SlotLayout.coverRows(keys, count);
    if (slots == null || slots.getSlotCount() > arena.getMaxArrayBytes() / Long.BYTES) {
      return null;
    }
    slotBuffer = arena.ensureBuffer(slotBuffer, count);
    boolean hasLongRuns =
        rowCount == 0
            && DenseKernels.hasFewRuns(
                slots.computeSlots(keys, count, slotBuffer), count, count / MIN_LONG_RUN_LENGTH);
    return hasLongRuns ? null : slots;
  }

  /**
   * A batch then updates adjacent slots, new buckets extend the arrays, and a flush emits one
   * bucket after another.
   */
  private void moveTimeKeyFirst() {
    for (int key = 0; key < keys.length; key++) {
      if (keys[key] instanceof Int64Vector longs
          && (longs.getStep() > 1 || longs.findDeferredRows() instanceof RowRuns)) {
        Collections.swap(Arrays.asList(keys), 0, key);
        keyOrder[0] = key;
        keyOrder[key] = 0;
        return;
      }
    }
  }

  private static boolean hasKnownRuns(ColumnVector key) {
    return key instanceof Int64Vector longs
        && !longs.mayHaveNulls()
        && (longs.getLowerBound() == longs.getUpperBound()
            || longs.findDeferredRows() instanceof RowRuns);
  }

  private boolean tryLoadMeasures(Batch batch, boolean hasStates) {
    if (hasStates && !hasPlainStates(batch)) {
      return false;
    }
    List<Measure> measures = hasStates ? plan.stateMeasures : plan.measures;
    for (int index = 0; index < inputs.length; index++) {
      if (!inputs[index].tryLoad(measures.get(index), batch)
          || (rowCount > 0 && inputs[index].divisor != divisors[index])) {
        return false;
      }
      divisors[index] = inputs[index].divisor;
    }
    boolean fits =
        bounds.tryIncludeBatch(
            inputs,
            batch.getRowCount(),
            index -> hasStates ? canUseWeight(batch, index) : inputs[index].mask == null);
    if (content == null
        || bounds.measuresWeights()
        || (fits && bounds.fitsLayout(content.fields))) {
      return fits;
    }
    FastPath.DENSE_MEASURED_WEIGHTS.recordUse();
    return bounds.tryStartMeasuring(content.measureWeights());
  }

  /** Returns whether each state has a positive weight, and counts and sums of one word. */
  private boolean hasPlainStates(Batch states) {
    for (Measure measure : plan.stateMeasures) {
      if (measure.kind() == Measure.Kind.SUM
          && states.getColumn(measure.columnIndex()).mayHaveNulls()) {
        return false;
      }
    }
    for (int index : plan.carryIndexes) {
      if (!isWithin(states.getColumn(index), 0, 0)) {
        return false;
      }
    }
    int weightIndex = plan.stateMeasures.get(DensePlan.WEIGHT).columnIndex();
    return weightIndex == Measure.NONE
        || isWithin(states.getColumn(weightIndex), 1, Long.MAX_VALUE);
  }

  /** Returns whether the weights of {@code states} can stand for one of their counts. */
  private boolean canUseWeight(Batch states, int measureIndex) {
    ColumnVector counts = states.getColumn(plan.stateMeasures.get(measureIndex).columnIndex());
    if (!plan.exactCounts.get(measureIndex)) {
      return isWithin(counts, 1, Long.MAX_VALUE);
    }
    int weightIndex = plan.stateMeasures.get(DensePlan.WEIGHT).columnIndex();
    int count = states.getRowCount();
    return weightIndex != Measure.NONE
        && counts instanceof Int64Vector longs
        && states.getColumn(weightIndex) instanceof Int64Vector weights
        && Arrays.equals(longs.getValues(), 0, count, weights.getValues(), 0, count);
  }

  private static boolean isWithin(ColumnVector column, long low, long high) {
    if (!(column instanceof Int64Vector longs)) {
      return false;
    }
    int count = longs.getRowCount();
    return (longs.getLowerBound() >= low
            || ~RowKernels.findGreatest(longs.getValues(), 0, count, -1) >= low)
        && (longs.getUpperBound() <= high
            || RowKernels.findGreatest(longs.getValues(), 0, count, 0) <= high);
  }

  /**
   * Starts to rebuild the arrays if the batch needs that. Returns false if they would be too large.
   */
  private boolean tryChooseLayouts(
      SlotLayout requiredSlots, long maxWordCount, long expectedRowCount) {
    SlotWords current = content;
    boolean keepsSlots = current != null && current.slots.containsLayout(requiredSlots);
    FieldLayout fields =
        current != null && bounds.fitsLayout(current.fields)
            ? current.fields
            : bounds.createLayout();
    if (current != null && keepsSlots && fields == current.fields) {
      return true;
    }
    if (current != null
        && fields == current.fields
        && tryExtendSlots(current, requiredSlots, current.capacity)
            instanceof SlotLayout extended) {
      usedPaths.recordUse(FastPath.DENSE_EXTENDED_KEYS);
      content = current.extendSlots(extended);
      return true;
    }
    long maxSlotCount =
        Math.min(
            Math.min(maxWordCount, maxBytes / Long.BYTES) / fields.getWordCount(),
            arena.getMaxArrayBytes() / Long.BYTES);
    SlotLayout slots;
    if (current == null) {
      SlotLayout completed = requiredSlots.completeDictionaries();
      slots = completed.getSlotCount() <= maxSlotCount ? completed : requiredSlots;
    } else {
      slots = keepsSlots ? current.slots : current.slots.tryWiden(requiredSlots, maxSlotCount);
    }
    if (slots == null || slots.getSlotCount() > maxSlotCount) {
      return false;
    }
    int capacity = slots.getSlotCount();
    if (current != null
        && !keepsSlots
        && tryExtendSlots(current, requiredSlots, capacity) instanceof SlotLayout extended) {
      slots = extended;
      long projectedCount = extended.getSlotCount() * (expectedRowCount / (rowCount + 1));
      capacity =
          Math.clamp(
              projectedCount,
              capacity,
              (int) Math.min(maxSlotCount, (long) MAX_PROJECTED_GROWTH * capacity));
    }
    rebuiltContent = new SlotWords(slots, capacity, fields, inputs.length, arena);
    return true;
  }

  /**
   * Keys that ascend, such as the codes of sessions, get their slots in small steps. Those are
   * still in the cache when their rows arrive, and few remain unused.
   */
  private static @Nullable SlotLayout tryExtendSlots(
      SlotWords current, SlotLayout requiredSlots, int capacity) {
    int slotCount = current.slots.getSlotCount();
    SlotLayout extended =
        current.slots.tryExtend(requiredSlots, Math.min(slotCount, MAX_SPARE_SLOT_COUNT), capacity);
    return extended != null
            && (long) (extended.getSlotCount() - slotCount) * current.fields.getWordCount()
                <= WORDS_PER_STEP
        ? extended
        : null;
  }
}
