package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.store.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * Codes into a dictionary whose entries are in the order of their first occurrence. Values that
 * occur together in time, such as session ids, therefore have a narrow range of codes in each
 * block.
 */
final class DictionaryColumn extends EncodedColumn {
  private final CodeArray codes;
  private final int firstCode;
  private final int meanValueBytes;

  /** The column is read with a version of its domain that has this code. */
  private final int requiredCode;

  // Exactly one of these is set.
  private final @Nullable Dictionary ownDictionary;
  private final @Nullable DictionaryDomain domain;

  /** Creates a column with a dictionary of its own. */
  DictionaryColumn(CodeArray codes, Dictionary dictionary) {
    this.codes = codes;
    this.firstCode = 0;
    this.requiredCode = 0;
    this.ownDictionary = dictionary;
    this.domain = null;
    this.meanValueBytes = getMeanValueBytes(dictionary.getValues());
  }

  /** Creates a column whose stored codes are offsets from {@code firstCode} in a shared domain. */
  DictionaryColumn(CodeArray codes, int firstCode, DictionaryDomain domain, int meanValueBytes) {
    this(codes, firstCode, domain, meanValueBytes, firstCode + codes.getMaxCode());
  }

  DictionaryColumn(
      CodeArray codes,
      int firstCode,
      DictionaryDomain domain,
      int meanValueBytes,
      int requiredCode) {
    this.requiredCode = requiredCode;
    this.codes = codes;
    this.firstCode = firstCode;
    this.ownDictionary = null;
    this.domain = domain;
    this.meanValueBytes = meanValueBytes;
  }

  /** Creates a column of the {@code domainCodes} of its rows, and overwrites that array. */
  static DictionaryColumn packCodes(
      int[] domainCodes, DictionaryDomain domain, int meanValueBytes) {
    Interval range = rebaseCodes(domainCodes, domainCodes.length);
    return new DictionaryColumn(
        new CodeArray(domainCodes, domainCodes.length, range.getLength() - 1),
        range.start(),
        domain,
        meanValueBytes);
  }

  /**
   * Returns the column in {@code target}, given the code there of each own entry. Overwrites {@code
   * codesByEntry}.
   */
  DictionaryColumn translateCodes(
      int rowCount, int[] codesByEntry, DictionaryDomain target, MemoryBudget scratch) {
    Interval range = rebaseCodes(codesByEntry, getEntries().getRowCount());
    int[] rowCodes = scratch.allocateInts(rowCount);
    codes.copyCodes(rowCount, 0, rowCodes, 0);
    CodeArray.translateCodes(rowCodes, rowCount, codesByEntry);
    return new DictionaryColumn(
        new CodeArray(rowCodes, rowCount, range.getLength() - 1),
        range.start(),
        target,
        meanValueBytes);
  }

  @Override
  public @Nullable DictionaryDomain getDomain() {
    return domain;
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    DictionaryVector vector = buffer.getDictionaryVector();
    int count = selection.getRowCount();
    Dictionary dictionary =
        domain == null ? requireNonNull(ownDictionary) : buffer.getVersion(domain, requiredCode);
    int[] target = vector.resetRows(dictionary, count);
    int offset = firstCode;
    codes.readCodes(selection, offset, target);
    int firstRow = selection.getFirstRow();
    int lastRow = selection.getLastRow();
    vector.setCodeBounds(
        offset + codes.getMinCode(firstRow, lastRow), offset + codes.getMaxCode(firstRow, lastRow));
    return vector;
  }

  @Override
  public RowFilter createFilter(ColumnConstraint constraint) {
    FlatVector entries = getEntries();
    if (DecodingFilter.testsEquality(constraint) && isSearchable()) {
      return new EntryLookupFilter(codes, entries, firstCode, constraint.getOperands());
    }
    if (DecodingFilter.comparesBits(constraint) && isSearchable() && !entries.mayHaveNulls()) {
      ColumnCounters.EXCLUDED_ENTRY_LOOKUPS.increment();
      return new EntryLookupFilter(codes, entries, firstCode, constraint.getOperands())
          ::removeMatchingRows;
    }
    return CodeFilters.createCodeFilter(
        codes,
        code -> constraint.matchesRow(entries, firstCode + code),
        isDistinct() ? constraint.countAcceptedValues() : Integer.MAX_VALUE);
  }

  @Override
  public RowFilter createFilter(Int64Range range) {
    Int64Vector entries = (Int64Vector) getEntries();
    if (range.low() == range.high() && isSearchable()) {
      return new EntryLookupFilter(
          codes, entries, firstCode, new Int64Vector(new long[] {range.low()}));
    }
    return CodeFilters.createCodeFilter(
        codes,
        code ->
            !entries.isNull(firstCode + code)
                && range.containsValue(entries.getLong(firstCode + code)),
        Integer.MAX_VALUE);
  }

  @Override
  public boolean mayHaveNulls() {
    return getEntries().mayHaveNulls();
  }

  @Override
  public int getMaxDistinctCount() {
    return codes.getMaxCode() + 1;
  }

  @Override
  public int getMeanValueBytes() {
    return meanValueBytes;
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + codes.getRetainedBytes()
        + (ownDictionary == null
            ? 0
            : OVERHEAD_BYTES + ownDictionary.getValues().getRetainedBytes());
  }

  @Override
  long getInteger(int row) {
    return ((Int64Vector) getEntries()).getLong(firstCode + codes.getCode(row));
  }

  @Override
  ColumnBody findBody() {
    return codes.getBody();
  }

  CodeArray getCodes() {
    return codes;
  }

  int getFirstCode() {
    return firstCode;
  }

  @Override
  void appendValues(int rowCount, FlatVector target) {
    int[] entryRows = new int[rowCount];
    codes.copyCodes(rowCount, firstCode, entryRows, 0);
    target.appendRows(getEntries(), entryRows, 0, rowCount);
  }

  /** Returns whether one entry is found by a search, instead of a test of every code. */
  private boolean isSearchable() {
    return isDistinct() && !CodeFilters.hasFewCodes(codes);
  }

  private boolean isDistinct() {
    return ownDictionary == null || ownDictionary.isDistinct();
  }

  FlatVector getEntries() {
    return (domain == null ? requireNonNull(ownDictionary) : domain.getDictionary()).getValues();
  }

  /**
   * Subtracts their minimum from the first {@code count} of {@code codes}, and returns their former
   * range.
   */
  private static Interval rebaseCodes(int[] codes, int count) {
    int minCode = Integer.MAX_VALUE;
    int maxCode = 0;
    for (int index = 0; index < count; index++) {
      minCode = Math.min(minCode, codes[index]);
      maxCode = Math.max(maxCode, codes[index]);
    }
    for (int index = 0; index < count; index++) {
      codes[index] -= minCode;
    }
    return new Interval(minCode, maxCode + 1);
  }
}
