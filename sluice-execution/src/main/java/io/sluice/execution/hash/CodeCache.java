package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One int for each combination of dictionary codes or small integers in some columns. A row's slot
 * is its position in the product of the columns' {@link CodeRange}s. Entries start at 0.
 *
 * <p>Clearing an entry costs about 1/50 of hashing a row. The cache therefore earns credit for each
 * row and spends it on each entry that it clears, which bounds its cost on any input. A single
 * dictionary gets a slot for every code, and those are cleared by chunk as batches reach them.
 */
public final class CodeCache {
  private static final int CREDIT_PER_ROW = 16;

  /** The first batch earns more, because later batches are likely to share its ranges. */
  private static final int INITIAL_CREDIT_PER_ROW = 512;

  private static final int MIN_INITIAL_CREDIT = 8192;

  /** The first batch may also clear this much of a dictionary, whose size suggests more rows. */
  private static final int MAX_INITIAL_DICTIONARY_CREDIT = 1 << 19;

  private static final int CHUNK_SHIFT = 10;

  /** More entries than these do not stay in the L2 cache. */
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 17;

  private final StateArena arena;
  private final @Nullable ColumnVector[] decodedColumns;
  private CodeRange @Nullable [] ranges;

  /** The ranges of the last batch passed to {@link #coverBatch}, or null if a column has none. */
  private CodeRange @Nullable [] batchRanges;

  private int[] entries = {};
  private int slotCount;

  /** If the slots are all codes of a dictionary, the chunks that are cleared; otherwise null. */
  private @Nullable BitSet clearedChunks;

  private int[] slots = {};
  private int[] offsets = {};
  private long credit = -1;

  public CodeCache(int columnCount, StateArena arena) {
    this.arena = arena;
    this.decodedColumns = new ColumnVector[columnCount];
  }

  /** Returns whether every row has a slot, after any widening that keeps all entries. */
  public boolean coverBatch(ColumnVector[] columns, int rowCount) {
    credit =
        credit < 0
            ? getInitialCredit(columns, rowCount)
            : credit + (long) CREDIT_PER_ROW * rowCount;
    batchRanges = null;
    CodeRange[] required = new CodeRange[columns.length];
    boolean covered = ranges != null;
    for (int column = 0; column < columns.length; column++) {
      CodeRange range = CodeRange.computeRange(columns[column], rowCount);
      if (range == null) {
        return false;
      }
      required[column] = range;
      covered &= ranges != null && ranges[column].containsRange(range);
    }
    batchRanges = required;
    if (clearedChunks != null) {
      return covered && clearChunks(clearedChunks, required[0]);
    }
    return covered || (ranges != null && isLinear() && widenOnlyRange(ranges, required[0]));
  }

  /**
   * After {@link #coverBatch} failed, tries to cover that batch by clearing all entries. Returns
   * false, and changes nothing, if that is impossible or too costly.
   */
  public boolean resetForBatch() {
    if (batchRanges == null) {
      return false;
    }
    if (batchRanges.length == 1 && resetToDictionary(batchRanges[0])) {
      return true;
    }
    if (ranges != null) {
      CodeRange[] widened = batchRanges.clone();
      for (int column = 0; column < widened.length; column++) {
        if (ranges[column].sharesCodes(widened[column])) {
          widened[column] = ranges[column].widenRange(widened[column]);
        }
      }
      if (resetRanges(widened)) {
        return true;
      }
    }
    return resetRanges(batchRanges);
  }

  /** Returns the entries by slot. The array is valid until the next batch is covered. */
  public int[] getEntries() {
    return entries;
  }

  /**
   * Returns an array whose element for each row, minus {@link #getSlotBias}, is the row's slot. The
   * caller must not modify it.
   */
  public int[] computeSlots(ColumnVector[] columns, int rowCount) {
    if (hasOnlyCodes()) {
      return ((DictionaryVector) columns[0]).getCodes();
    }
    slots = arena.ensureBuffer(slots, rowCount);
    Arrays.fill(slots, 0, rowCount, 0);
    for (int column = 0; column < columns.length; column++) {
      getRanges()[column].combineOffsets(columns[column], rowCount, slots);
    }
    return slots;
  }

  /**
   * Sets the entry of each of {@code rowSlots}, from {@link #computeSlots}, to the row's group plus
   * one. Writes a negative flag for the rows that changed their entry.
   */
  public void stampSlots(int[] rowSlots, int[] groupIds, int rowCount, int[] flags) {
    int bias = getSlotBias();
    int[] stamps = entries;
    if (slotCount > MAX_CACHED_SLOT_COUNT) {
      // This short loop has more cache misses in flight than the next one could.
      readEntries(rowSlots, rowCount, 0, flags);
    }
    for (int row = 0; row < rowCount; row++) {
      int slot = rowSlots[row] - bias;
      int stamp = groupIds[row] + 1;
      flags[row] = -(stamps[slot] ^ stamp);
      stamps[slot] = stamp;
    }
  }

  /**
   * Writes the entry of each of {@code rowSlots}, from {@link #computeSlots}, plus {@code addend}.
   */
  public void readEntries(int[] rowSlots, int rowCount, int addend, int[] target) {
    RowKernels.lookUpInts(entries, slotCount, rowSlots, getSlotBias(), addend, rowCount, target);
  }

  public int getSlotBias() {
    return hasOnlyCodes() ? (int) getRanges()[0].min() : 0;
  }

  /** Returns a number whose sum with a slot is not changed by {@link #coverBatch}. */
  long getSlotOrigin() {
    return isLinear() ? getRanges()[0].min() : 0;
  }

  /** Returns whether different slots always stand for different keys. */
  boolean isInjective() {
    for (CodeRange range : getRanges()) {
      Dictionary dictionary = range.dictionary();
      if (dictionary != null && !dictionary.isDistinct()) {
        return false;
      }
    }
    return true;
  }

  /** Sets {@code target} to the keys of {@code listedSlots}, valid until the next call. */
  void decodeSlots(int[] listedSlots, int count, ColumnVector[] target) {
    CodeRange[] columnRanges = getRanges();
    int stride = slotCount;
    for (int column = 0; column < columnRanges.length; column++) {
      CodeRange range = columnRanges[column];
      int[] columnOffsets = listedSlots;
      if (columnRanges.length > 1) {
        offsets = arena.ensureBuffer(offsets, count);
        columnOffsets = offsets;
        int size = (int) range.getSize();
        stride /= size;
        for (int index = 0; index < count; index++) {
          columnOffsets[index] = listedSlots[index] / stride % size;
        }
      }
      target[column] = getDecodedColumn(column, range.dictionary() != null);
      range.decodeOffsets(columnOffsets, count, target[column]);
    }
  }

  private ColumnVector getDecodedColumn(int column, boolean encoded) {
    ColumnVector vector = decodedColumns[column];
    if (vector == null || (vector instanceof DictionaryVector) != encoded) {
      vector = encoded ? new DictionaryVector() : new Int64Vector();
      decodedColumns[column] = vector;
    }
    return vector;
  }

  private CodeRange[] getRanges() {
    if (ranges == null) {
      throw new IllegalStateException("code cache covers no batch");
    }
    return ranges;
  }

  private boolean hasOnlyCodes() {
    return getRanges().length == 1 && getRanges()[0].dictionary() != null;
  }

  /** Returns whether widening only shifts the slots. */
  private boolean isLinear() {
    return getRanges().length == 1 && !getRanges()[0].nullable();
  }

  private boolean widenOnlyRange(CodeRange[] columnRanges, CodeRange required) {
    CodeRange current = columnRanges[0];
    if (!current.sharesCodes(required) || required.nullable()) {
      return false;
    }
    CodeRange widened = current.widenRange(required);
    int[] newEntries = acquireSlots(widened.getSize(), widened.getSize());
    if (newEntries == null) {
      return false;
    }
    int newCount = (int) widened.getSize();
    int shift = (int) (current.min() - widened.min());
    System.arraycopy(entries, 0, newEntries, shift, slotCount);
    Arrays.fill(newEntries, 0, shift, 0);
    Arrays.fill(newEntries, shift + slotCount, newCount, 0);
    credit -= newCount;
    replaceSlots(new CodeRange[] {widened}, newEntries, newCount);
    return true;
  }

  private boolean resetRanges(CodeRange[] newRanges) {
    long newCount = 1;
    for (int column = 0; column < newRanges.length && newCount <= Integer.MAX_VALUE; column++) {
      newCount *= Math.min(newRanges[column].getSize(), Integer.MAX_VALUE);
    }
    int[] newEntries = acquireSlots(newCount, newCount);
    if (newEntries == null) {
      return false;
    }
    Arrays.fill(newEntries, 0, (int) newCount, 0);
    credit -= newCount;
    replaceSlots(newRanges, newEntries, (int) newCount);
    return true;
  }

  private boolean resetToDictionary(CodeRange required) {
    Dictionary dictionary = required.dictionary();
    if (dictionary == null || dictionary.getEntryCount() <= 1 << CHUNK_SHIFT) {
      return false;
    }
    int codeCount = dictionary.getEntryCount();
    int[] newEntries = acquireSlots(codeCount, required.getSize() + (2 << CHUNK_SHIFT));
    if (newEntries == null) {
      return false;
    }
    replaceSlots(new CodeRange[] {CodeRange.coverDictionary(dictionary)}, newEntries, codeCount);
    clearedChunks = new BitSet();
    return clearChunks(clearedChunks, required);
  }

  /** Clears the chunks of {@code required} that are not cleared yet, if the credit suffices. */
  private boolean clearChunks(BitSet cleared, CodeRange required) {
    int endChunk = (int) (required.max() >> CHUNK_SHIFT) + 1;
    int chunk = cleared.nextClearBit((int) (required.min() >> CHUNK_SHIFT));
    for (; chunk < endChunk && credit >= 1 << CHUNK_SHIFT; chunk = cleared.nextClearBit(chunk)) {
      Arrays.fill(
          entries, chunk << CHUNK_SHIFT, Math.min(slotCount, (chunk + 1) << CHUNK_SHIFT), 0);
      cleared.set(chunk);
      credit -= 1 << CHUNK_SHIFT;
    }
    return chunk >= endChunk;
  }

  /**
   * Returns an array for {@code count} slots, if memory and credit allow; it may be the current.
   */
  private int @Nullable [] acquireSlots(long count, long requiredCredit) {
    if (requiredCredit > credit) {
      return null;
    }
    return count <= entries.length ? entries : arena.tryAcquireInts(count);
  }

  private void replaceSlots(CodeRange[] newRanges, int[] newEntries, int newCount) {
    if (newEntries != entries) {
      arena.releaseArray(entries);
    }
    ranges = newRanges;
    entries = newEntries;
    slotCount = newCount;
    clearedChunks = null;
  }

  private static long getInitialCredit(ColumnVector[] columns, int rowCount) {
    int codeCount =
        columns.length == 1 && columns[0] instanceof DictionaryVector encoded
            ? encoded.getDictionary().getEntryCount()
            : 0;
    return MIN_INITIAL_CREDIT
        + (long) INITIAL_CREDIT_PER_ROW * rowCount
        + Math.min(codeCount, MAX_INITIAL_DICTIONARY_CREDIT);
  }
}
