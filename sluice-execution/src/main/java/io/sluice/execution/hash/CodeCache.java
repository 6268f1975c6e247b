package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One int for each slot of a {@link SlotLayout}. Entries start at 0.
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
  private @Nullable SlotLayout layout;

  /** The slots of the last batch passed to {@link #coverBatch}, or null if a column has none. */
  private @Nullable SlotLayout batchLayout;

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
    SlotLayout required = SlotLayout.coverRows(columns, rowCount);
    batchLayout = required;
    if (required == null || layout == null) {
      return false;
    }
    boolean covered = layout.containsLayout(required);
    if (!(required.findOnlyRange() instanceof CodeRange range)) {
      return covered;
    }
    if (clearedChunks != null) {
      return covered && clearChunks(clearedChunks, range);
    }
    return covered
        || (findLinearRange() instanceof CodeRange current && widenOnlyRange(current, range));
  }

  /**
   * After {@link #coverBatch} failed, tries to cover that batch by clearing all entries. Returns
   * false, and changes nothing, if that is impossible or too costly.
   */
  public boolean resetForBatch() {
    SlotLayout required = batchLayout;
    if (required == null) {
      return false;
    }
    return (required.findOnlyRange() instanceof CodeRange range && resetToDictionary(range))
        || (layout != null && resetLayout(layout.widenLayout(required, CodeRange::getGrowthMargin)))
        || resetLayout(required);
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
    if (findOnlyCodes() != null) {
      return ((DictionaryVector) columns[0]).getCodes();
    }
    slots = arena.ensureBuffer(slots, rowCount);
    return getLayout().computeSlots(columns, rowCount, slots);
  }

  /**
   * Sets the entry of each of {@code rowSlots}, from {@link #computeSlots}, to the row's group plus
   * one. Writes a negative flag for the rows that changed their entry.
   */
  public void stampSlots(int[] rowSlots, int[] groupIds, int rowCount, int[] flags) {
    int bias = getSlotBias();
    int[] stamps = entries;
    prefetchEntries(rowSlots, rowCount, flags);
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

  /**
   * Reads the entries of {@code rowSlots} into {@code scratch} if the last covered batch spans more
   * than the cache holds. That short loop has more misses in flight than one that updates them.
   */
  public void prefetchEntries(int[] rowSlots, int rowCount, int[] scratch) {
    if (batchLayout != null && batchLayout.getSlotCount() > MAX_CACHED_SLOT_COUNT) {
      readEntries(rowSlots, rowCount, 0, scratch);
    }
  }

  public int getSlotBias() {
    return findOnlyCodes() instanceof CodeRange range ? (int) range.min() : 0;
  }

  /** Returns a number whose sum with a slot is not changed by {@link #coverBatch}. */
  long getSlotOrigin() {
    return findLinearRange() instanceof CodeRange range ? range.min() : 0;
  }

  /** Returns whether different slots always stand for different keys. */
  boolean isInjective() {
    return getLayout().isInjective();
  }

  /** Sets {@code target} to the keys of {@code listedSlots}, valid until the next call. */
  void decodeSlots(int[] listedSlots, int count, ColumnVector[] target) {
    offsets = arena.ensureBuffer(offsets, decodedColumns.length > 1 ? count : 0);
    getLayout().decodeSlots(listedSlots, count, offsets, decodedColumns);
    System.arraycopy(decodedColumns, 0, target, 0, decodedColumns.length);
  }

  private SlotLayout getLayout() {
    if (layout == null) {
      throw new IllegalStateException("code cache covers no batch");
    }
    return layout;
  }

  private @Nullable CodeRange findOnlyCodes() {
    return getLayout().findOnlyRange() instanceof CodeRange range && range.dictionary() != null
        ? range
        : null;
  }

  /** Returns the only range, if widening it only shifts the slots. */
  private @Nullable CodeRange findLinearRange() {
    return getLayout().findOnlyRange() instanceof CodeRange range && !range.nullable()
        ? range
        : null;
  }

  private boolean widenOnlyRange(CodeRange current, CodeRange required) {
    if (!current.sharesCodes(required) || required.nullable()) {
      return false;
    }
    CodeRange widened = current.widenRange(required, current.getGrowthMargin());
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
    replaceSlots(new SlotLayout(widened), newEntries);
    return true;
  }

  private boolean resetLayout(SlotLayout newLayout) {
    int newCount = newLayout.getSlotCount();
    int[] newEntries = acquireSlots(newCount, newCount);
    if (newEntries == null) {
      return false;
    }
    Arrays.fill(newEntries, 0, newCount, 0);
    credit -= newCount;
    replaceSlots(newLayout, newEntries);
    return true;
  }

  private boolean resetToDictionary(CodeRange required) {
    Dictionary dictionary = required.dictionary();
    if (dictionary == null
        || dictionary.isGrowing()
        || dictionary.getEntryCount() <= 1 << CHUNK_SHIFT) {
      return false;
    }
    int codeCount = dictionary.getEntryCount();
    int[] newEntries = acquireSlots(codeCount, required.getSize() + (2 << CHUNK_SHIFT));
    if (newEntries == null) {
      return false;
    }
    replaceSlots(new SlotLayout(CodeRange.coverDictionary(dictionary)), newEntries);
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

  private void replaceSlots(SlotLayout newLayout, int[] newEntries) {
    if (newEntries != entries) {
      arena.releaseArray(entries);
    }
    layout = newLayout;
    entries = newEntries;
    slotCount = newLayout.getSlotCount();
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
