package io.sluice.storage.segment;

import io.sluice.columnar.PackedRows;

/** The codes of a selection's rows, numbered from 0, which are unpacked only on demand. */
record SelectedCodes(CodeArray codes, RowSelection selection) implements PackedRows.CodeSource {
  @Override
  public int getCode(int row) {
    return codes.getCode(selection.getRow(row));
  }

  /** Reads all rows, which is what {@link PackedRows} asks for. */
  @Override
  public void readCodes(int firstRow, int count, int[] target) {
    codes.readCodes(selection, 0, target);
  }

  @Override
  public long sumCodes(int startRow, int endRow) {
    return PackedRows.NO_SUM;
  }
}
