package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;

/** A stored column of 128-bit values. */
public final class Int128Column extends StoredColumn {
  private final LongPages highWords;
  private final LongPages lowWords;

  Int128Column(PageArena arena) {
    super(arena);
    this.highWords = new LongPages(arena);
    this.lowWords = new LongPages(arena);
  }

  public LongPages getHighWords() {
    return highWords;
  }

  public LongPages getLowWords() {
    return lowWords;
  }

  @Override
  void appendValues(ColumnVector source, int count) {
    highWords.ensureCapacity(rowCount + count);
    lowWords.ensureCapacity(rowCount + count);
    if (source instanceof DictionaryVector encoded) {
      Int128Vector entries = (Int128Vector) encoded.getDictionary().getValues();
      int[] codes = encoded.getCodes();
      for (int row = 0; row < count; row++) {
        highWords.setValue(rowCount + row, entries.getHighWords()[codes[row]]);
        lowWords.setValue(rowCount + row, entries.getLowWords()[codes[row]]);
      }
    } else {
      Int128Vector words = (Int128Vector) source;
      highWords.writeRange(rowCount, words.getHighWords(), count);
      lowWords.writeRange(rowCount, words.getLowWords(), count);
    }
  }

  @Override
  void clearValue(int row) {
    highWords.setValue(row, 0);
    lowWords.setValue(row, 0);
  }

  @Override
  void gatherValues(int[] rows, int count, FlatVector target) {
    Int128Vector words = (Int128Vector) target;
    words.resetRows(count);
    highWords.gatherValues(rows, count, words.getHighWords());
    lowWords.gatherValues(rows, count, words.getLowWords());
  }
}
