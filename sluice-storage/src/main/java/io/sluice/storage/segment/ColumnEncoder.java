package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Chooses and builds the encoding of each segment's rows of one staged column. */
final class ColumnEncoder {
  /** A dictionary is abandoned above this many distinct values per row. */
  private static final double MAX_DISTINCT_SHARE = 0.6;

  /** The values of a small segment may still recur in the tenant's other segments. */
  private static final double MAX_DISTINCT_SMALL_SHARE = 0.95;

  private static final int MAX_SMALL_ROW_COUNT = 1 << 16;

  /** A sample has this many times the square root of the row count. */
  private static final int SAMPLE_FACTOR = 8;

  private static final int MAX_INITIAL_DISTINCT_COUNT = 16 * 1024;

  /**
   * Operators index arrays directly by integers of a smaller range, so those need no dictionary.
   */
  private static final long MIN_DICTIONARY_RANGE = 1 << 26;

  /**
   * The same for identifiers in a table with tenants. One tenant's values of a shared sequence are
   * too sparse to index directly. Measures keep their packed form, which is faster to sum.
   */
  private static final long MIN_IDENTIFIER_DICTIONARY_RANGE = 1 << 16;

  private final DataType type;
  private final StagedColumn staged;

  private final MemoryBudget budget;
  private final ValueInterner interner;
  private final int[] codes;

  /** The entries that the current segment uses, in the order of their first occurrence. */
  private final int[] usedEntries;

  /** The code of each of {@link #usedEntries}. */
  private final int[] codesByPosition;

  /** For each staged entry, its position in {@link #usedEntries} plus one, or 0. */
  private final int[] positionsByEntry;

  /** Whether values have repeated in the previous segment, so that a sample would not pay. */
  private boolean hasPreviousRepeated;

  /** Creates an encoder of segments with at most {@code maxRowCount} rows. */
  ColumnEncoder(DataType type, StagedColumn staged, int maxRowCount, MemoryBudget budget) {
    int entryCount = staged.entryIndexes() == null ? 0 : staged.entries().getRowCount();
    int maxUsedCount = Math.min(maxRowCount, entryCount) + 1;
    int sharedCount = staged.hasDictionaryEntries() ? entryCount : 0;
    this.type = type;
    this.staged = staged;

    this.budget = budget;

    this.codes = budget.allocateInts(maxRowCount);
    this.usedEntries = budget.allocateInts(maxUsedCount);
    this.codesByPosition = budget.allocateInts(staged.hasDistinctEntries() ? 0 : maxUsedCount);
    this.positionsByEntry = budget.allocateInts(sharedCount);
    Arrays.fill(positionsByEntry, 0, sharedCount, 0);

    int valueCount =
        staged.hasDistinctEntries() ? 1 : Math.min(maxUsedCount, 2 * MAX_INITIAL_DISTINCT_COUNT);
    int dataBytes = (valueCount - 1) * EncodedColumn.getMeanValueBytes(staged.entries());
    this.interner =
        new ValueInterner(budget.allocateVector(type.getLayout(), valueCount, dataBytes), budget);
  }

  /**
   * Returns whether a column is staged as entries for the cache.
   *
   * @param integerRange supplies the difference of the largest and the smallest value
   */
  static boolean mayUseDictionary(TableLayout table, int columnIndex, DoubleSupplier integerRange) {
    DataType type = table.getType(columnIndex);
    if (!type.isInteger()) {
      return type.getLayout() != Layout.INT64;
    }
    boolean isIdentifier =
        table.tenantColumnIndex() >= 0
            && TableLayout.isIdentifierName(table.getColumn(columnIndex).name());
    return integerRange.getAsDouble() > getMinDictionaryRange(isIdentifier);
  }

  /** Returns the range of integers above which they may get a dictionary. */
  static long getMinDictionaryRange(boolean isIdentifier) {
    return isIdentifier ? MIN_IDENTIFIER_DICTIONARY_RANGE : MIN_DICTIONARY_RANGE;
  }

  /** Encodes all rows of a staged column for a single scan, which does not repay any hashing. */
  static EncodedColumn encodeForStream(DataType type, StagedColumn staged, int rowCount) {
    FlatVector entries = staged.entries();
    int[] entryIndexes = staged.entryIndexes();
    if (entryIndexes != null && staged.hasDictionaryEntries()) {
      CodeArray packed = new CodeArray(entryIndexes, rowCount, entries.getRowCount() - 1);
      return new DictionaryColumn(packed, new Dictionary(entries, false));
    }
    return new PlainColumn(type, entries);
  }

  /** Encodes {@code rowCount} rows that all have {@code value}. */
  static EncodedColumn encodeConstant(DataType type, Value value, int rowCount) {
    CodeArray zeros = CodeArray.createZeros(rowCount);
    if (value instanceof Value.Int64(long word)) {
      return new PackedColumn(zeros, new long[0], word, 1, 0, false, true);
    }
    FlatVector entry = type.createVector();
    entry.appendValue(value);
    return new DictionaryColumn(zeros, new Dictionary(entry, true));
  }

  /**
   * Encodes the non-empty rows {@code [start, end)} for the cache.
   *
   * @param isKey whether staged entries get a dictionary even if they do not repeat
   */
  EncodedColumn encodeForCache(int start, int end, boolean isKey) {
    return encodeRows(start, end, isKey, true);
  }

  /** Encodes rows that are decoded only once, which does not repay compressing their strings. */
  EncodedColumn encodeForExtract(int start, int end) {
    return encodeRows(start, end, false, false);
  }

  EncodedColumn encodeRows(int start, int end, boolean isKey, boolean compressesStrings) {
    int[] entryIndexes = staged.entryIndexes();
    return entryIndexes == null
        ? encodeNumbers((Int64Vector) staged.entries(), start, end)
        : encodeEntries(entryIndexes, start, end, isKey, compressesStrings);
  }

  EncodedColumn encodeNumbers(Int64Vector numbers, int start, int end) {
    NumberPacker packer = new NumberPacker(numbers, start, end, codes);
    PackedColumn packed = type.isFloatingPoint() ? packer.packDoubles() : packer.packIntegers();
    if (packed != null) {
      return packed;
    }
    boolean isSorted = !type.isFloatingPoint() && packer.isSorted();
    return WideColumn.encodeRows(type, numbers, new Interval(start, end), isSorted, budget);
  }

  private EncodedColumn encodeEntries(
      int[] entryIndexes, int start, int end, boolean isKey, boolean compressesStrings) {
    int rowCount = end - start;
    if (packDecimals(entryIndexes, start, rowCount) instanceof PackedColumn packed) {
      return packed;
    }
    double maxShare = isKey ? 1 : getMaxDistinctShare(rowCount);
    int usedCount =
        isKey || staged.hasDistinctEntries() || mayRepeat(start, rowCount)
            ? listUsedEntries(entryIndexes, start, rowCount)
            : 0;
    int distinctCount =
        usedCount == 0
            ? rowCount
            : staged.hasDistinctEntries() ? usedCount : internUsedEntries(usedCount);
    hasPreviousRepeated = distinctCount < MAX_DISTINCT_SMALL_SHARE * rowCount;
    if (distinctCount > Math.max(1, maxShare * rowCount)) {
      return encodeDistinctValues(entryIndexes, start, rowCount, compressesStrings);
    }
    FlatVector entries = type.createVector();
    if (staged.hasDistinctEntries()) {
      entries.appendRows(staged.entries(), usedEntries, 0, usedCount);
    } else {
      entries.appendRange(interner.getValues(), 0, distinctCount);
    }
    if (!isKey && hasDistinctLongValues(entries, entryIndexes, start, end)) {
      return encodeDistinctValues(entryIndexes, start, rowCount, compressesStrings);
    }
    if (entries.getRowCount() < usedCount) {
      CodeArray.translateCodes(codes, rowCount, codesByPosition);
    }
    return new DictionaryColumn(
        new CodeArray(codes, rowCount, entries.getRowCount() - 1),
        new Dictionary(entries, type.hasBitwiseEquality()));
  }

  /**
   * Returns whether the distinct {@code values} are too long for a shared dictionary, and too few
   * of the rows that are not NULL repeat them for one of the segment's own.
   */
  private boolean hasDistinctLongValues(FlatVector values, int[] entryIndexes, int start, int end) {
    if (EncodedColumn.getMeanValueBytes(values) <= DictionaryDomain.MAX_MEAN_VALUE_BYTES) {
      return false;
    }
    long valueRowCount =
        Arrays.stream(entryIndexes, start, end)
            .filter(entry -> !staged.entries().isNull(entry))
            .count();
    return values.getRowCount() > MAX_DISTINCT_SHARE * (double) valueRowCount;
  }

  /**
   * Packs 128-bit decimals of a narrow range, or returns null. Those without a fraction may be
   * identifiers, and keep their dictionary.
   */
  private @Nullable PackedColumn packDecimals(int[] entryIndexes, int start, int rowCount) {
    if (type.kind() != TypeKind.DECIMAL
        || type.scale() == 0
        || !(staged.entries() instanceof Int128Vector entries)) {
      return null;
    }
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      scratch.reserve((2L * Long.BYTES + 2) * rowCount);
      Int128Vector values = new Int128Vector();
      values.ensureCapacity(rowCount);
      values.appendRows(entries, entryIndexes, start, rowCount);
      Int64Vector numbers = new Int64Vector(values.getLowWords());
      numbers.addNullsFrom(values);
      return values.fitsInLowWords()
          ? new NumberPacker(numbers, 0, rowCount, codes).packIntegers()
          : null;
    }
  }

  /**
   * Lists the entries of a segment's rows, sets each row's code to a position in that list, and
   * returns its length.
   */
  private int listUsedEntries(int[] entryIndexes, int start, int rowCount) {
    if (!staged.hasDictionaryEntries()) {
      System.arraycopy(entryIndexes, start, usedEntries, 0, rowCount);
      RowPlacement.fillAscending(codes, 0, 0, rowCount);
      return rowCount;
    }
    int[] positions = positionsByEntry;
    int usedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int entry = entryIndexes[start + row];
      int position = positions[entry];
      if (position == 0) {
        usedEntries[usedCount++] = entry;
        position = usedCount;
        positions[entry] = position;
      }
      codes[row] = position - 1;
    }
    for (int position = 0; position < usedCount; position++) {
      positions[usedEntries[position]] = 0;
    }
    return usedCount;
  }

  private EncodedColumn encodeDistinctValues(
      int[] entryIndexes, int start, int rowCount, boolean compressesStrings) {
    if (staged.entries() instanceof BytesVector strings) {
      return StringColumn.encodeRows(
          strings, entryIndexes, new Interval(start, start + rowCount), compressesStrings, budget);
    }
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      FlatVector values =
          type.getLayout() == Layout.INT64
              ? scratch.allocateVector(Layout.INT64, rowCount, 0)
              : type.createVector();
      values.appendRows(staged.entries(), entryIndexes, start, rowCount);
      return values instanceof Int64Vector integers
          ? encodeNumbers(integers, 0, rowCount)
          : WideColumn.encodeRows(type, values, new Interval(0, rowCount), false, budget);
    }
  }

  /**
   * Returns false if a sample shows that far too many of the rows are distinct. If a share s of the
   * rows repeats another, the sample has at least about s * SAMPLE_FACTOR^2 repeats.
   */
  boolean mayRepeat(int start, int rowCount) {
    int[] entryIndexes = requireNonNull(staged.entryIndexes());
    double maxShare = getMaxDistinctShare(rowCount);
    int stride = (int) Math.sqrt(rowCount) / SAMPLE_FACTOR;
    if (hasPreviousRepeated
        || stride <= 1
        || staged.entries().getRowCount() < maxShare * rowCount) {
      return true;
    }
    // Geometric gaps give every pair of rows the same chance, whether repeats are adjacent or
    // periodic.
    SplittableRandom random = new SplittableRandom(rowCount);
    int sampleCount = 0;
    for (int row = 0; row < rowCount; row += 1 + (int) ((stride - 1) * random.nextExponential())) {
      codes[sampleCount++] = entryIndexes[start + row];
    }
    interner.reset(sampleCount);
    interner.internRows(staged.entries(), codes, 0, sampleCount, codes);
    return sampleCount - interner.getValues().getRowCount()
        >= (1 - maxShare) * SAMPLE_FACTOR * SAMPLE_FACTOR / 4;
  }

  private static double getMaxDistinctShare(int rowCount) {
    return rowCount < MAX_SMALL_ROW_COUNT ? MAX_DISTINCT_SMALL_SHARE : MAX_DISTINCT_SHARE;
  }

  /** Sets the code of each used entry, and returns the number of distinct values. */
  private int internUsedEntries(int usedCount) {
    interner.reset(Math.min(usedCount, MAX_INITIAL_DISTINCT_COUNT));
    interner.internRows(staged.entries(), usedEntries, 0, usedCount, codesByPosition);
    return interner.getValues().getRowCount();
  }
}
