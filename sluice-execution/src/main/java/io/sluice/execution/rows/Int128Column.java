package io.sluice.execution.rows;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.execution.state.ArrayCopier;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;

/** A stored column of 128-bit values. */
public final class Int128Column extends PlainColumn {
  private final PagedLongs highWords;
  private final PagedLongs lowWords;

  /** Whether each high word only extends the sign, so that a gather can spare its cache miss. */
  private boolean fitsInLowWords = true;

  Int128Column(StateArena arena) {
    super(arena);
    this.highWords = PagedLongs.createUninitialized(arena);
    this.lowWords = PagedLongs.createUninitialized(arena);
  }

  public PagedLongs getHighWords() {
    return highWords;
  }

  public PagedLongs getLowWords() {
    return lowWords;
  }

  @Override
  public ColumnVector createOutputVector() {
    return new Int128Vector();
  }

  @Override
  void appendValues(ColumnVector source, int count, ArrayCopier copier) {
    highWords.ensureLength(rowCount + count);
    lowWords.ensureLength(rowCount + count);
    if (source instanceof DictionaryVector encoded) {
      Int128Vector entries = (Int128Vector) encoded.getDictionary().getValues();
      int[] codes = encoded.getCodes();
      fitsInLowWords = false;
      for (int row = 0; row < count; row++) {
        highWords.setLong(rowCount + row, entries.getHighWords()[codes[row]]);
        lowWords.setLong(rowCount + row, entries.getLowWords()[codes[row]]);
      }
    } else {
      Int128Vector words = (Int128Vector) source;
      fitsInLowWords = fitsInLowWords && words.fitsInLowWords();
      highWords.writeRange(rowCount, count, words.getHighWords(), copier);
      lowWords.writeRange(rowCount, count, words.getLowWords(), copier);
    }
  }

  @Override
  void clearValue(int row) {
    highWords.setLong(row, 0);
    lowWords.setLong(row, 0);
  }

  @Override
  void gatherValues(int[] rows, int count, ColumnVector target) {
    Int128Vector words = (Int128Vector) target;
    words.resetRows(count);

    lowWords.gatherElements(rows, count, words.getLowWords());
    if (fitsInLowWords) {
      words.extendSigns(0);
    } else {
      highWords.gatherElements(rows, count, words.getHighWords());
    }
  }
}
