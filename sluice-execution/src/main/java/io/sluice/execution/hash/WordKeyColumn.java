package io.sluice.execution.hash;

import static io.sluice.execution.state.PagedLongs.PAGE_MASK;
import static io.sluice.execution.state.PagedLongs.PAGE_SHIFT;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;

/**
 * Keys of one or two words. NULL is stored as {@link #NULL_WORD}, so that the NULL flags are read
 * only for keys with that word.
 */
final class WordKeyColumn implements KeyColumn {
  private static final long NULL_WORD = VectorHasher.NULL_HASH;
  private static final long[] EMPTY = {};

  private final StateArena arena;
  private final PagedLongs[] words;
  private final long[][] inputWords;
  private final long[][] gatheredWords;
  private final FlatVector output;

  /** One bit per id; it grows only once a key is NULL. */
  private final PagedLongs nullBits;

  private boolean hasNulls;
  private ColumnVector input;

  WordKeyColumn(Layout layout, StateArena arena) {
    int wordCount = layout == Layout.INT64 ? 1 : 2;
    this.arena = arena;
    this.words = new PagedLongs[wordCount];
    this.inputWords = new long[wordCount][];
    this.gatheredWords = new long[wordCount][];
    this.output = layout.createVector();
    this.input = output;
    this.nullBits = new PagedLongs(arena, 0);
    Arrays.setAll(words, _ -> PagedLongs.createUninitialized(arena));
    Arrays.fill(gatheredWords, EMPTY);
  }

  @Override
  public void loadRows(ColumnVector vector, int rowCount) {
    input = vector;
    FlatVector values = VectorRows.getValues(vector);
    for (int part = 0; part < words.length; part++) {
      long[] rowWords = getWords(values, part);
      if (values != vector || values.mayHaveNulls()) {
        gatheredWords[part] = arena.ensureBuffer(gatheredWords[part], rowCount);
        gatherWords(values, rowWords, VectorRows.getIndexes(vector), rowCount, gatheredWords[part]);
        rowWords = gatheredWords[part];
      }
      inputWords[part] = rowWords;
    }
  }

  @Override
  public void mixHashes(long[] hashes, int rowCount) {
    for (long[] rowWords : inputWords) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = KeyColumn.mixWord(hashes[row], rowWords[row]);
      }
    }
  }

  @Override
  public void storeRows(int[] rows, int count, int firstId) {
    for (int part = 0; part < words.length; part++) {
      words[part].ensureLength(firstId + count);
      long[][] pages = words[part].getPages();
      long[] rowWords = inputWords[part];
      for (int index = 0; index < count; index++) {
        int id = firstId + index;
        pages[id >>> PAGE_SHIFT][id & PAGE_MASK] = rowWords[rows[index]];
      }
    }
    if (input.mayHaveNulls()) {
      for (int index = 0; index < count; index++) {
        if (inputWords[0][rows[index]] == NULL_WORD && input.isNull(rows[index])) {
          int id = firstId + index;
          nullBits.ensureLength(id / Long.SIZE + 1);
          nullBits.addLong(id / Long.SIZE, 1L << id);
          hasNulls = true;
        }
      }
    }
  }

  @Override
  public int findMismatch(int[] ids, int startRow, int rowCount) {
    int endRow = rowCount;
    for (int part = 0; part < words.length; part++) {
      long[][] pages = words[part].getPages();
      long[] rowWords = inputWords[part];
      int row = startRow;
      while (row < endRow
          && pages[ids[row] >>> PAGE_SHIFT][ids[row] & PAGE_MASK] == rowWords[row]) {
        row++;
      }
      endRow = row;
    }
    if (hasNulls || input.mayHaveNulls()) {
      for (int row = startRow; row < endRow; row++) {
        if (!matchesNullFlag(row, ids[row])) {
          return row;
        }
      }
    }
    return endRow;
  }

  @Override
  public FlatVector readKeys(int[] ids, int count) {
    output.clear();
    output.extendRows(count);
    for (int part = 0; part < words.length; part++) {
      long[][] pages = words[part].getPages();
      long[] target = getWords(output, part);
      for (int index = 0; index < count; index++) {
        target[index] = pages[ids[index] >>> PAGE_SHIFT][ids[index] & PAGE_MASK];
      }
    }
    for (int index = 0; hasNulls && index < count; index++) {
      if (isNullKey(ids[index])) {
        output.setNull(index);
      }
    }
    return output;
  }

  @Override
  public int getMaxKeyBytes() {
    return Long.BYTES * words.length;
  }

  /** Returns the low words of the current input. That of NULL exceeds 32 bits. */
  long[] getInputWords() {
    return inputWords[0];
  }

  private boolean matchesNullFlag(int row, int id) {
    return inputWords[0][row] != NULL_WORD || input.isNull(row) == isNullKey(id);
  }

  private boolean isNullKey(int id) {
    int index = id / Long.SIZE;
    return nullBits.isModified(index) && (nullBits.getLong(index) & (1L << id)) != 0;
  }

  private static long[] getWords(FlatVector vector, int part) {
    if (vector instanceof Int128Vector wide) {
      return part == 0 ? wide.getLowWords() : wide.getHighWords();
    }
    return ((Int64Vector) vector).getValues();
  }

  private static void gatherWords(
      FlatVector values, long[] source, int[] indexes, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = source[indexes[row]];
    }
    if (values.mayHaveNulls()) {
      boolean[] nulls = values.getNulls();
      for (int row = 0; row < rowCount; row++) {
        target[row] = nulls[indexes[row]] ? NULL_WORD : target[row];
      }
    }
  }
}
