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
  private final Dictionary dictionary;

  DictionaryColumn(CodeArray codes, Dictionary dictionary) {
    this.codes = codes;
    this.dictionary = dictionary;
  }

  @Override
  public ColumnVector readRows(RowSelection selection, ColumnBuffer buffer) {
    DictionaryVector vector = buffer.getDictionaryVector();
    codes.readCodes(selection, vector.resetRows(dictionary, selection.getRowCount()));
    int firstRow = selection.getFirstRow();
    int lastRow = selection.getLastRow();
    vector.setCodeBounds(codes.getMinCode(firstRow, lastRow), codes.getMaxCode(firstRow, lastRow));
    return vector;
  }

  @Override
  public RowFilter createFilter(ColumnConstraint constraint) {
    FlatVector entries = dictionary.getValues();
    return CodeFilters.createCodeFilter(codes, code -> constraint.matchesRow(entries, code));
  }

  @Override
  public RowFilter createFilter(Int64Range range) {
    Int64Vector entries = (Int64Vector) dictionary.getValues();
    return CodeFilters.createCodeFilter(
        codes, code -> !entries.isNull(code) && range.containsValue(entries.getLong(code)));
  }

  @Override
  public boolean mayHaveNulls() {
    return dictionary.getValues().mayHaveNulls();
  }

  @Override
  public int getMeanValueBytes() {
    return getMeanValueBytes(dictionary.getValues());
  }

  @Override
  public long getRetainedBytes() {
    return 2 * OVERHEAD_BYTES
        + codes.getRetainedBytes()
        + dictionary.getValues().getRetainedBytes();
  }

  @Override
  long getInteger(int row) {
    return ((Int64Vector) dictionary.getValues()).getLong(codes.getCode(row));
  }
}
