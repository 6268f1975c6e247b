package io.sluice.execution.join;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.execution.state.StateArena;

/** Dictionary codes in one or two bytes each, which several threads may write at different rows. */
final class NarrowCodeColumn implements ReadableColumn {
  private final Dictionary dictionary;
  private final int minCode;
  private final int maxCode;

  // One of these has each row's offset from minCode, and the other is empty.
  private final byte[] bytes;
  private final char[] chars;

  /** Creates a column for codes with the dictionary and the bounds of {@code template}. */
  NarrowCodeColumn(DictionaryVector template, int rowCount, StateArena arena) {
    this.dictionary = template.getDictionary();
    this.minCode = template.getMinCode();
    this.maxCode = template.getMaxCode();
    boolean fitsInByte = maxCode - minCode < 1 << Byte.SIZE;
    arena.reserveBytes((long) (fitsInByte ? Byte.BYTES : Character.BYTES) * rowCount);
    this.bytes = new byte[fitsInByte ? rowCount : 0];
    this.chars = new char[fitsInByte ? 0 : rowCount];
  }

  static boolean canStore(ColumnVector template) {
    return template instanceof DictionaryVector encoded
        && encoded.getMaxCode() - encoded.getMinCode() <= Character.MAX_VALUE;
  }

  /** Writes the codes of {@code source} to the rows {@code rows[0, count)}. */
  void scatterCodes(DictionaryVector source, int[] rows, int count) {
    int[] codes = source.getCodes();
    for (int index = 0; index < count; index++) {
      if (chars.length == 0) {
        bytes[rows[index]] = (byte) (codes[index] - minCode);
      } else {
        chars[rows[index]] = (char) (codes[index] - minCode);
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
    if (chars.length == 0) {
      gatherBytes(bytes, rows, count, codes);
    } else {
      gatherChars(chars, rows, count, codes);
    }
    for (int index = 0, offset = minCode; offset != 0 && index < count; index++) {
      codes[index] += offset;
    }
  }

  private static void gatherBytes(byte[] source, int[] rows, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = Byte.toUnsignedInt(source[rows[index]]);
    }
  }

  private static void gatherChars(char[] source, int[] rows, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[rows[index]];
    }
  }
}
