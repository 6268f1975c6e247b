package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.storage.source.ColumnSummary;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import org.jspecify.annotations.Nullable;

/** Decodes rows of one column from files into a {@link StagedColumn}. */
final class ColumnStager {
  /** Dictionaries are copied whole while that gives at most this many entries per row. */
  private static final int MAX_ENTRIES_PER_ROW = 2;

  /** Scattered rows are interned until there is one entry for this many rows of the load. */
  private static final int MIN_ROWS_PER_INTERNED_ENTRY = 12;

  private static final int MAX_PREALLOCATED_BYTES = 512 << 20;

  /** The entries get room for this many times the average of as many rows. */
  private static final double CAPACITY_FACTOR = 1.125;

  private final RowPlacement placement;
  private final ScopedBudget entryBudget;
  private final FlatVector entries;
  private final long initialEntryBytes;
  private final long maxStringBytes;
  private final int @Nullable [] entryIndexes;

  /** The dictionary that was copied last, and the index of its first entry. */
  private @Nullable Dictionary dictionary;

  private int dictionaryStart;

  /**
   * Interns values while they are in the CPU's cache. Null if their segments will read them in
   * order.
   */
  private final @Nullable ValueInterner interner;

  private int[] internedCodes = {};

  private ColumnStager(
      RowGroupIndex index,
      int columnIndex,
      boolean isIndexed,
      RowPlacement placement,
      long maxStringBytes,
      MemoryBudget budget) {
    this.maxStringBytes = maxStringBytes;
    int rowCount = placement.rowCount();
    Layout layout = index.getLayout().getType(columnIndex).getLayout();
    this.placement = placement;
    this.entryBudget = new ScopedBudget(budget);
    this.entryIndexes = isIndexed ? budget.allocateInts(rowCount) : null;
    if (isIndexed) {
      double share = CAPACITY_FACTOR * rowCount / index.getRowCount();
      ColumnSummary summary = index.getSummary(columnIndex);
      this.entries =
          budget.allocateVector(
              layout,
              (int) Math.min(rowCount, share * summary.summedDistinctCount()),
              (int)
                  Math.min(
                      Math.min(MAX_PREALLOCATED_BYTES, maxStringBytes),
                      (long) (share * summary.byteCount())));
    } else {
      budget.reserve(rowCount);
      this.entries = budget.allocateVector(layout, rowCount, 0);
      entries.extendRows(rowCount);
    }
    this.interner =
        isIndexed && placement.isScattered() ? new ValueInterner(entries, budget) : null;
    this.initialEntryBytes = entries.getRetainedBytes();
  }

  /**
   * Reads the rows of {@code placement} of one column through {@code cursor}.
   *
   * @param isIndexed whether to store entries; required unless the values have 64 bits
   */
  static StagedColumn stageFileRows(
      RowGroupIndex index,
      int columnIndex,
      boolean isIndexed,
      SourceCursor cursor,
      RowPlacement placement,
      MemoryBudget budget) {
    return requireNonNull(
        tryStageFileRows(index, columnIndex, isIndexed, cursor, placement, Long.MAX_VALUE, budget));
  }

  /** Like {@link #stageFileRows}, but returns null once strings exceed {@code maxStringBytes}. */
  static @Nullable StagedColumn tryStageFileRows(
      RowGroupIndex index,
      int columnIndex,
      boolean isIndexed,
      SourceCursor cursor,
      RowPlacement placement,
      long maxStringBytes,
      MemoryBudget budget) {
    return new ColumnStager(index, columnIndex, isIndexed, placement, maxStringBytes, budget)
        .stageRows(new FileGatherer(cursor, placement));
  }

  /** Returns the total length of the strings in {@code vector}, or 0 for another layout. */
  static long measureStrings(FlatVector vector) {
    return vector instanceof BytesVector strings ? strings.getDataLength() : 0;
  }

  private @Nullable StagedColumn stageRows(FileGatherer gatherer) {
    setGrowthListener((_, addedBytes) -> reserveEntries(addedBytes));
    for (int start = 0; start < placement.rowCount(); ) {
      ColumnVector chunk = gatherer.gatherRows(start);
      if (entryIndexes == null) {
        stageWords(chunk, start);
      } else {
        stageEntries(chunk, start, entryIndexes);
      }
      if (measureStrings(entries) > maxStringBytes) {
        return null;
      }
      start += chunk.getRowCount();
    }
    // The entries outlive this stager and its budget.
    setGrowthListener((_, _) -> {});
    return new StagedColumn(
        entries, entryIndexes, dictionary != null || entries.getRowCount() < placement.rowCount());
  }

  private void stageWords(ColumnVector chunk, int start) {
    int count = chunk.getRowCount();
    long[] target = ((Int64Vector) entries).getValues();
    if (chunk instanceof DictionaryVector encoded) {
      long[] words = ((Int64Vector) encoded.getDictionary().getValues()).getValues();
      scatterWords(words, encoded.getCodes(), count, placement.destinations(), start, target);
    } else if (placement.isInOrder()) {
      System.arraycopy(((Int64Vector) chunk).getValues(), 0, target, start, count);
    } else {
      scatterWords(
          ((Int64Vector) chunk).getValues(), count, placement.destinations(), start, target);
    }
    if (chunk.mayHaveNulls()) {
      stageNulls(chunk, start);
    }
  }

  /** The dictionary of an optional column has a NULL entry whether or not any row uses it. */
  private void stageNulls(ColumnVector chunk, int start) {
    int count = chunk.getRowCount();
    int[] destinations = placement.destinations();
    if (chunk instanceof DictionaryVector encoded) {
      boolean[] flags = encoded.getDictionary().getValues().getNulls();
      if (entries.mayHaveNulls() || hasAnyFlag(flags, encoded)) {
        scatterFlags(
            flags, encoded.getCodes(), count, destinations, start, entries.getWritableNulls());
      }
    } else {
      boolean[] flags = ((FlatVector) chunk).getNulls();
      for (int index = 0; index < count; index++) {
        if (flags[index]) {
          entries.setNull(destinations[start + index]);
        }
      }
    }
  }

  private void stageEntries(ColumnVector chunk, int start, int[] target) {
    int count = chunk.getRowCount();
    int[] destinations = placement.destinations();
    if (chunk instanceof DictionaryVector encoded && tryCopyDictionary(encoded.getDictionary())) {
      if (placement.isInOrder() && dictionaryStart == 0) {
        System.arraycopy(encoded.getCodes(), 0, target, start, count);
      } else {
        scatterIndexes(encoded.getCodes(), dictionaryStart, count, destinations, start, target);
      }
    } else if (interner != null
        && chunk instanceof FlatVector values
        && entries.getRowCount() < placement.rowCount() / MIN_ROWS_PER_INTERNED_ENTRY) {
      internedCodes = internedCodes.length < count ? new int[count] : internedCodes;
      RowPlacement.fillAscending(internedCodes, 0, 0, count);
      interner.internRows(values, internedCodes, 0, count, internedCodes);
      scatterIndexes(internedCodes, 0, count, destinations, start, target);
    } else {
      scatterAscending(entries.getRowCount(), count, destinations, start, target);
      entries.appendRange(chunk, 0, count);
    }
    reserveEntries(0);
  }

  private void setGrowthListener(BytesVector.GrowthListener listener) {
    if (entries instanceof BytesVector strings) {
      strings.setGrowthListener(listener);
    }
  }

  /** Reserves the entries after a growth by {@code addedBytes}. */
  private void reserveEntries(long addedBytes) {
    entryBudget.reserveGrownVector(entries.getRetainedBytes() + addedBytes, initialEntryBytes);
  }

  private boolean tryCopyDictionary(Dictionary next) {
    if (dictionary != next
        && measureStrings(next.getValues()) <= maxStringBytes - measureStrings(entries)
        && entries.getRowCount() + next.getEntryCount()
            <= (long) MAX_ENTRIES_PER_ROW * placement.rowCount()) {
      dictionary = next;
      dictionaryStart = entries.getRowCount();
      entries.appendRange(next.getValues(), 0, next.getEntryCount());
    }
    return dictionary == next;
  }

  static void scatterWords(long[] words, int count, int[] destinations, int start, long[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = words[index];
    }
  }

  private static void scatterWords(
      long[] words, int[] codes, int count, int[] destinations, int start, long[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = words[codes[index]];
    }
  }

  private static boolean hasAnyFlag(boolean[] flags, DictionaryVector rows) {
    int count = rows.getRowCount();
    boolean mayHaveFlag = rows.getMaxCode() >= count;
    for (int code = 0; !mayHaveFlag && code <= rows.getMaxCode(); code++) {
      mayHaveFlag = flags[code];
    }
    int[] codes = rows.getCodes();
    boolean hasFlag = false;
    for (int index = 0; mayHaveFlag && index < count; index++) {
      hasFlag |= flags[codes[index]];
    }
    return hasFlag;
  }

  private static void scatterFlags(
      boolean[] flags, int[] codes, int count, int[] destinations, int start, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = flags[codes[index]];
    }
  }

  static void scatterIndexes(
      int[] codes, int firstEntry, int count, int[] destinations, int start, int[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = firstEntry + codes[index];
    }
  }

  private static void scatterAscending(
      int firstEntry, int count, int[] destinations, int start, int[] target) {
    for (int index = 0; index < count; index++) {
      target[destinations[start + index]] = firstEntry + index;
    }
  }
}
