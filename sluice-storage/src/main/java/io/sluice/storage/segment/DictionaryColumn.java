package io.sluice.storage.segment;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Int64Range;

/**
 * Codes into a dictionary whose entries are in the order of their first occurrence. Values that
 * occur together in time, such as session ids, therefore have a narrow range of codes in each
 * block.
 */
final class DictionaryColumn extends EncodedColumn {
  private final CodeArray codes;
  private final int firstCode;
  private final DictionaryDomain domain;
  private final int meanValueBytes;

  /** The size of the dictionary if this column alone uses it, otherwise 0. */
  private final long ownedBytes;

  /** Creates a column with a dictionary of its own. */
  DictionaryColumn(CodeArray codes, Dictionary dictionary) {
    this.codes = codes;
    this.firstCode = 0;
    this.domain = new DictionaryDomain(dictionary);
    this.meanValueBytes = getMeanValueBytes(dictionary.getValues());
    this.ownedBytes = OVERHEAD_BYTES + dictionary.getValues().getRetainedBytes();
  }

  /** Creates a column whose stored codes are offsets from {@code firstCode} in a shared domain. */
  DictionaryColumn(CodeArray codes, int firstCode, DictionaryDomain domain, int meanValueBytes) {
    this.codes = codes;
    this.firstCode = firstCode;
    this.domain = domain;
    this.meanValueBytes = meanValueBytes;
    this.ownedBytes = 0;
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    DictionaryVector vector = buffer.getDictionaryVector();
    int count = selection.getRowCount();
    int[] target = vector.resetRows(domain.getDictionary(), count);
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
    return CodeFilters.createCodeFilter(
        codes, code -> constraint.matchesRow(entries, firstCode + code));
  }

  @Override
  public RowFilter createFilter(Int64Range range) {
    Int64Vector entries = (Int64Vector) getEntries();
    return CodeFilters.createCodeFilter(
        codes,
        code ->
            !entries.isNull(firstCode + code)
                && range.containsValue(entries.getLong(firstCode + code)));
  }

  @Override
  public boolean mayHaveNulls() {
    return getEntries().mayHaveNulls();
  }

  @Override
  public int getMeanValueBytes() {
    return meanValueBytes;
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + codes.getRetainedBytes() + ownedBytes;
  }

  @Override
  long getInteger(int row) {
    return ((Int64Vector) getEntries()).getLong(firstCode + codes.getCode(row));
  }

  CodeArray getCodes() {
    return codes;
  }

  FlatVector getEntries() {
    return domain.getDictionary().getValues();
  }
}
