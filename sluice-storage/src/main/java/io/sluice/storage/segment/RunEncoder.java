package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import org.jspecify.annotations.Nullable;

/** Encodes runs of {@link ColumnRows}, each in the encoding that its own values need. */
public final class RunEncoder {
  private final DataType type;
  private final StagedColumn staged;
  private final int maxRunLength;
  private final MemoryBudget budget;
  private final ColumnEncoder encoder;

  /** For a column of words, the indexes of one run's rows and their encoder as entries. */
  private int[] runIndexes = {};

  private @Nullable ColumnEncoder wordEntryEncoder;

  /** When a run gets a dictionary. Floating-point numbers, times and booleans never do. */
  public enum DictionaryUse {
    /** If its values repeat, and are not integers of a narrow range. */
    IF_REPEATED,
    /** Unless its values are integers of a narrow range. */
    IF_WIDE,
    ALWAYS
  }

  RunEncoder(DataType type, StagedColumn staged, int maxRunLength, MemoryBudget budget) {
    this.type = type;
    this.staged = staged;
    this.maxRunLength = maxRunLength;
    this.budget = budget;
    this.encoder = new ColumnEncoder(type, staged, maxRunLength, budget);
  }

  /** Creates an encoder of runs of {@code words}, as bigints. */
  public static RunEncoder createForWords(long[] words, int maxRunLength, MemoryBudget budget) {
    StagedColumn numbers = new StagedColumn(new Int64Vector(words), null, false);
    return new RunEncoder(DataType.BIGINT, numbers, maxRunLength, budget);
  }

  /** Encodes the non-empty run {@code [start, end)} of 64-bit values without a dictionary. */
  public EncodedColumn encodeNumbers(int start, int end) {
    int[] entryIndexes = staged.entryIndexes();
    if (entryIndexes == null) {
      return encoder.encodeForExtract(start, end);
    }
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      return encoder.encodeNumbers(gatherWords(entryIndexes, start, end, scratch), 0, end - start);
    }
  }

  /**
   * Encodes the non-empty run {@code [start, end)}.
   *
   * @param isIdentifier whether the column identifies something within a tenant
   * @param compressesStrings whether the column will be read often enough to repay that
   */
  public EncodedColumn encodeRun(
      int start, int end, DictionaryUse use, boolean isIdentifier, boolean compressesStrings) {
    if (type.getLayout() == Layout.INT64
        && !(type.isInteger()
            && (use == DictionaryUse.ALWAYS || isWide(start, end, isIdentifier)))) {
      return encodeNumbers(start, end);
    }
    boolean isKey = use != DictionaryUse.IF_REPEATED;
    if (staged.entryIndexes() != null) {
      return encoder.encodeRows(start, end, isKey, compressesStrings);
    }
    if (wordEntryEncoder == null) {
      runIndexes = budget.allocateInts(maxRunLength);
      StagedColumn entries = new StagedColumn(staged.entries(), runIndexes, false);
      wordEntryEncoder = new ColumnEncoder(type, entries, maxRunLength, budget);
    }
    RowPlacement.fillAscending(runIndexes, 0, start, end - start);
    return isKey || wordEntryEncoder.mayRepeat(0, end - start)
        ? wordEntryEncoder.encodeRows(0, end - start, isKey, compressesStrings)
        : encodeNumbers(start, end);
  }

  /**
   * Returns whether the integers in rows {@code [start, end)} differ by more than {@code range}.
   */
  static boolean exceedsRange(Int64Vector integers, int start, int end, long range) {
    long[] words = integers.getValues();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int first = start, last; first < end; first = last) {
      last = Math.min(end, first + EncodedColumn.BLOCK_ROW_COUNT);
      for (int row = first; row < last; row++) {
        if (!integers.isNull(row)) {
          min = Math.min(min, words[row]);
          max = Math.max(max, words[row]);
        }
      }
      if ((double) max - (double) min > (double) range) {
        return true;
      }
    }
    return false;
  }

  private boolean isWide(int start, int end, boolean isIdentifier) {
    long range = ColumnEncoder.getMinDictionaryRange(isIdentifier);
    int[] entryIndexes = staged.entryIndexes();
    if (entryIndexes == null) {
      return exceedsRange((Int64Vector) staged.entries(), start, end, range);
    }
    // The first block nearly always decides.
    return exceedsRange(entryIndexes, start, ColumnBody.getBlockEnd(start, end), range)
        || exceedsRange(entryIndexes, start, end, range);
  }

  private boolean exceedsRange(int[] entryIndexes, int start, int end, long range) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      return exceedsRange(gatherWords(entryIndexes, start, end, scratch), 0, end - start, range);
    }
  }

  private Int64Vector gatherWords(int[] entryIndexes, int start, int end, MemoryBudget scratch) {
    Int64Vector words = (Int64Vector) scratch.allocateVector(Layout.INT64, end - start, 0);
    words.appendRows(staged.entries(), entryIndexes, start, end - start);
    return words;
  }
}
