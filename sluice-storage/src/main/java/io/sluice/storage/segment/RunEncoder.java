package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Encodes runs of reordered {@link ColumnRows}, each in the encoding that its own values need. */
public final class RunEncoder {
  private final DataType type;
  private final StagedColumn staged;
  private final int[] entryIndexes;
  private final int maxRunLength;
  private final MemoryBudget budget;
  private @Nullable ColumnEncoder entryEncoder;
  private @Nullable NumberEncoder numberEncoder;

  /** When a run gets a dictionary. Floating-point numbers, times and booleans never do. */
  public enum DictionaryUse {
    /** If its values repeat, and are not integers of a narrow range. */
    IF_REPEATED,
    /** Unless its values are integers of a narrow range. */
    IF_WIDE,
    ALWAYS
  }

  /** Encodes one run at a time from a buffer that is reused. */
  private record NumberEncoder(Int64Vector buffer, ColumnEncoder encoder) {}

  RunEncoder(DataType type, StagedColumn staged, int maxRunLength, MemoryBudget budget) {
    this.type = type;
    this.staged = staged;
    this.entryIndexes = requireNonNull(staged.entryIndexes());
    this.maxRunLength = maxRunLength;
    this.budget = budget;
  }

  /** Encodes the first {@code count} of {@code words} as a bigint column, and may change them. */
  public static EncodedColumn encodeWords(long[] words, int count, MemoryBudget budget) {
    StagedColumn numbers = new StagedColumn(new Int64Vector(words), null, false);
    return new ColumnEncoder(DataType.BIGINT, numbers, count, budget).encodeForExtract(0, count);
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
            && (use == DictionaryUse.ALWAYS
                || exceedsRange(start, end, ColumnEncoder.getMinDictionaryRange(isIdentifier))))) {
      return encodeNumbers(start, end);
    }
    if (entryEncoder == null) {
      entryEncoder = new ColumnEncoder(type, staged, maxRunLength, budget);
    }
    return entryEncoder.encodeRows(start, end, use != DictionaryUse.IF_REPEATED, compressesStrings);
  }

  private boolean exceedsRange(int start, int end, long range) {
    Int64Vector entries = (Int64Vector) staged.entries();
    long[] words = entries.getValues();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int first = start; first < end; first += EncodedColumn.BLOCK_ROW_COUNT) {
      for (int row = first, last = Math.min(end, first + EncodedColumn.BLOCK_ROW_COUNT);
          row < last;
          row++) {
        if (!entries.isNull(entryIndexes[row])) {
          min = Math.min(min, words[entryIndexes[row]]);
          max = Math.max(max, words[entryIndexes[row]]);
        }
      }
      if ((double) max - (double) min > (double) range) {
        return true;
      }
    }
    return false;
  }

  private EncodedColumn encodeNumbers(int start, int end) {
    if (numberEncoder == null) {
      budget.reserve(maxRunLength);
      Int64Vector buffer = (Int64Vector) budget.allocateVector(Layout.INT64, maxRunLength, 0);
      numberEncoder =
          new NumberEncoder(
              buffer,
              new ColumnEncoder(type, new StagedColumn(buffer, null, false), maxRunLength, budget));
    }
    numberEncoder.buffer().clear();
    numberEncoder.buffer().appendRows(staged.entries(), entryIndexes, start, end - start);
    return numberEncoder.encoder().encodeForExtract(0, end - start);
  }
}
