package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.state.StateArena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Dictionary codes in 1, 2, 4, 8 or 16 bits each, which several threads may write at different
 * rows.
 */
final class NarrowCodeColumn implements ReadableColumn {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(int[].class);

  private final Dictionary dictionary;
  private final int minCode;
  private final int maxCode;
  private final boolean isConcurrent;
  private final int bitCount;

  /** The codes are packed into ints, because vectors gather nothing narrower. */
  private final int[] words;

  /** Creates a column for codes with the dictionary and the bounds of {@code template}. */
  NarrowCodeColumn(
      DictionaryVector template, int rowCount, boolean isConcurrent, StateArena arena) {
    this.dictionary = template.getDictionary();
    this.minCode = template.getMinCode();
    this.maxCode = template.getMaxCode();
    this.isConcurrent = isConcurrent;
    this.bitCount =
        Integer.highestOneBit(
            2 * (Integer.SIZE - Integer.numberOfLeadingZeros((maxCode - minCode) | 1)) - 1);
    int wordCount = Math.ceilDiv(rowCount, Integer.SIZE / bitCount);
    arena.reserveBytes((long) Integer.BYTES * wordCount);
    this.words = new int[wordCount];
  }

  static boolean canStore(ColumnVector template) {
    return template instanceof DictionaryVector encoded
        && encoded.getMaxCode() - encoded.getMinCode() <= Character.MAX_VALUE;
  }

  /**
   * Writes the codes of {@code source} to the rows {@code rows[0, count)}. A row that is written
   * twice becomes invalid.
   */
  void scatterCodes(DictionaryVector source, int[] rows, int count) {
    int[] codes = source.getCodes();
    for (int index = 0; index < count; index++) {
      int position = rows[index] * bitCount;
      int bits = (codes[index] - minCode) << position;
      if (isConcurrent) {
        WORDS.getAndBitwiseOr(words, position / Integer.SIZE, bits);
      } else {
        words[position / Integer.SIZE] |= bits;
      }
    }
  }

  @Override
  public boolean mayHaveNulls() {
    return dictionary.getValues().mayHaveNulls();
  }

  @Override
  public ColumnVector createOutputVector() {
    return new DictionaryVector();
  }

  @Override
  public void gatherRows(int[] rows, int count, ColumnVector target) {
    DictionaryVector encoded = (DictionaryVector) target;
    int[] codes = encoded.resetRows(dictionary, count);
    encoded.setCodeBounds(minCode, maxCode);
    RowKernels.gatherBitFields(words, bitCount, rows, count, minCode, codes);
  }
}
