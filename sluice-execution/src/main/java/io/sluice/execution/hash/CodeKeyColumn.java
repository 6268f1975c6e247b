package io.sluice.execution.hash;

import static io.sluice.execution.state.PagedInts.PAGE_MASK;
import static io.sluice.execution.state.PagedInts.PAGE_SHIFT;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.state.PagedInts;
import io.sluice.execution.state.StateArena;
import org.jspecify.annotations.Nullable;

/** Keys that are codes of one dictionary. Their values are never read or compared. */
final class CodeKeyColumn implements KeyColumn {
  private final Dictionary dictionary;
  private final PagedInts codes;
  private final DictionaryVector output = new DictionaryVector();
  private DictionaryVector input = output;

  CodeKeyColumn(Dictionary dictionary, StateArena arena) {
    this.dictionary = dictionary;
    this.codes = new PagedInts(arena, 0);
  }

  /** Returns a bound on the codes, which is infinite if the dictionary may grow. */
  double getMaxCodeCount() {
    return dictionary.isGrowing() ? Double.POSITIVE_INFINITY : dictionary.getEntryCount();
  }

  @Override
  public boolean acceptsDictionary(@Nullable Dictionary other) {
    return dictionary.sharesCodes(other);
  }

  @Override
  public void loadRows(ColumnVector vector, int rowCount) {
    input = (DictionaryVector) vector;
  }

  @Override
  public void mixHashes(long[] hashes, int rowCount) {
    int[] rowCodes = input.getCodes();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = KeyColumn.mixWord(hashes[row], rowCodes[row]);
    }
  }

  @Override
  public void storeRows(int[] rows, int count, int firstId) {
    codes.ensureLength(firstId + count);
    int[][] pages = codes.getPages();
    int[] rowCodes = input.getCodes();
    for (int index = 0; index < count; index++) {
      int id = firstId + index;
      pages[id >>> PAGE_SHIFT][id & PAGE_MASK] = rowCodes[rows[index]];
    }
  }

  @Override
  public int findMismatch(int[] ids, int startRow, int rowCount) {
    int[][] pages = codes.getPages();
    int[] rowCodes = input.getCodes();
    int row = startRow;
    while (row < rowCount
        && pages[ids[row] >>> PAGE_SHIFT][ids[row] & PAGE_MASK] == rowCodes[row]) {
      row++;
    }
    return row;
  }

  @Override
  public ColumnVector readKeys(int[] ids, int count) {
    codes.gatherElements(ids, count, output.resetRows(dictionary.getLatestVersion(), count));
    return output;
  }

  @Override
  public int getMaxKeyBytes() {
    return Integer.BYTES;
  }
}
