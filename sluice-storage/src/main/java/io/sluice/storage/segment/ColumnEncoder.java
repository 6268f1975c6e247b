package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.storage.store.MemoryBudget;

/** Chooses and builds the encoding of each segment's rows of one staged column. */
final class ColumnEncoder {
  /** Integers get a dictionary only if their range exceeds this and several times the row count. */
  private static final int MIN_DICTIONARY_RANGE = 1 << 16;

  private static final int MIN_RANGE_PER_ROW = 4;

  /** A dictionary is abandoned above this many distinct values per row. */
  private static final double MAX_DISTINCT_SHARE = 0.6;

  /** The strings of a small segment may still recur in the tenant's other segments. */
  private static final double MAX_DISTINCT_SMALL_SHARE = 0.95;

  /** It is also abandoned if nearly all of this many first rows are distinct. */
  private static final int SAMPLE_ROW_COUNT = 1 << 16;

  private static final double MAX_DISTINCT_SAMPLE_SHARE = 0.97;
  private static final int INITIAL_DISTINCT_COUNT = 2048;
  private static final int MAX_INITIAL_DISTINCT_COUNT = 16 * 1024;

  private final DataType type;
  private final boolean isKey;
  private final StagedColumn staged;
  private final MemoryBudget budget;
  private final ValueInterner interner;
  private final int[] codes;

  /** For each staged entry, its code in the current segment plus one, or 0. */
  private final int[] codesByEntry;

  /** Creates an encoder of segments with at most {@code maxRowCount} rows. */
  ColumnEncoder(
      DataType type, StagedColumn staged, int maxRowCount, boolean isKey, MemoryBudget budget) {
    int entryCount = type.getLayout() == Layout.INT64 ? 0 : staged.getEntries().getRowCount();
    budget.reserve((long) Integer.BYTES * (maxRowCount + entryCount));
    this.type = type;
    this.isKey = isKey;
    this.staged = staged;
    this.budget = budget;
    this.interner = new ValueInterner(type.getLayout(), budget);
    this.codes = new int[maxRowCount];
    this.codesByEntry = new int[entryCount];
  }

  /** Encodes the non-empty rows {@code [start, end)} for the cache, and reserves the result. */
  EncodedColumn encodeForCache(int start, int end) {
    return reserveColumn(
        staged.getEntries() instanceof Int64Vector numbers
            ? encodeNumbers(numbers, start, end, true)
            : encodeEntries(start, end));
  }

  /** Encodes all {@code rowCount} rows for a single scan, which does not repay any hashing. */
  EncodedColumn encodeForStream(int rowCount) {
    FlatVector entries = staged.getEntries();
    if (entries instanceof Int64Vector numbers) {
      return reserveColumn(encodeNumbers(numbers, 0, rowCount, false));
    } else if (entries.getRowCount() == rowCount) {
      return reserveColumn(new PlainColumn(entries));
    }
    CodeArray packed = new CodeArray(staged.getEntryIndexes(), rowCount, entries.getRowCount() - 1);
    return reserveColumn(new DictionaryColumn(packed, new Dictionary(entries, false)));
  }

  private EncodedColumn encodeNumbers(Int64Vector numbers, int start, int end, boolean mayIntern) {
    NumberPacker packer = new NumberPacker(numbers, start, end, codes);
    if (type.isFloatingPoint()) {
      PackedColumn packed = mayIntern ? packer.packDoubles() : null;
      return packed != null ? packed : new PlainColumn(copyRows(numbers, start, end));
    }
    long minRange = Math.max(MIN_DICTIONARY_RANGE, (long) MIN_RANGE_PER_ROW * (end - start));
    if (mayIntern
        && type.isInteger()
        && packer.getRange() > minRange
        && (isKey || !packer.isSorted())
        && internIntegers(numbers, start, end)) {
      return createDictionaryColumn(end - start);
    }
    PackedColumn packed = packer.packIntegers();
    return packed != null
        ? packed
        : new PlainColumn((Int64Vector) copyRows(numbers, start, end), packer.isSorted());
  }

  private boolean internIntegers(Int64Vector numbers, int start, int end) {
    interner.reset(estimateDistinctCount(end - start));
    int sampleEnd = Math.min(end, start + SAMPLE_ROW_COUNT);
    interner.internRows(numbers, start, sampleEnd, codes, 0);
    if (isSampleDistinct()) {
      return false;
    }
    interner.internRows(numbers, sampleEnd, end, codes, sampleEnd - start);
    return isKey || interner.getValues().getRowCount() <= MAX_DISTINCT_SHARE * (end - start);
  }

  private EncodedColumn encodeEntries(int start, int end) {
    FlatVector entries = staged.getEntries();
    int[] entryIndexes = staged.getEntryIndexes();
    interner.reset(Math.min(entries.getRowCount(), estimateDistinctCount(end - start)));
    int row = start;
    for (; row < end && (row - start != SAMPLE_ROW_COUNT || !isSampleDistinct()); row++) {
      int entry = entryIndexes[row];
      if (codesByEntry[entry] == 0) {
        codesByEntry[entry] = interner.internRow(entries, entry) + 1;
      }
      codes[row - start] = codesByEntry[entry] - 1;
    }
    for (int visited = start; visited < row; visited++) {
      codesByEntry[entryIndexes[visited]] = 0;
    }
    int distinctCount = interner.getValues().getRowCount();
    double maxShare =
        end - start < SAMPLE_ROW_COUNT ? MAX_DISTINCT_SMALL_SHARE : MAX_DISTINCT_SHARE;
    if (row == end && (isKey || distinctCount <= Math.max(1, maxShare * (end - start)))) {
      return createDictionaryColumn(end - start);
    }
    FlatVector values = type.createVector();
    values.appendRows(entries, entryIndexes, start, end - start);
    return new PlainColumn(values);
  }

  /** Sizes the table so that it seldom grows, and is still sparse in few cache lines. */
  private static int estimateDistinctCount(int rowCount) {
    return Math.min(
        rowCount,
        Math.max(INITIAL_DISTINCT_COUNT, Math.min(rowCount / 8, MAX_INITIAL_DISTINCT_COUNT)));
  }

  private boolean isSampleDistinct() {
    return !isKey
        && interner.getValues().getRowCount() > MAX_DISTINCT_SAMPLE_SHARE * SAMPLE_ROW_COUNT;
  }

  private DictionaryColumn createDictionaryColumn(int rowCount) {
    FlatVector entries = copyRows(interner.getValues(), 0, interner.getValues().getRowCount());
    return new DictionaryColumn(
        new CodeArray(codes, rowCount, entries.getRowCount() - 1),
        new Dictionary(entries, type.hasBitwiseEquality()));
  }

  private FlatVector copyRows(FlatVector source, int start, int end) {
    FlatVector copy = type.createVector();
    copy.appendRange(source, start, end - start);
    return copy;
  }

  private EncodedColumn reserveColumn(EncodedColumn column) {
    budget.reserve(column.getRetainedBytes());
    return column;
  }
}
