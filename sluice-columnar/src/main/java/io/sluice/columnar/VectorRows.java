package io.sluice.columnar;

import java.util.stream.IntStream;

/**
 * Reads either encoding of a batch's vector without decoding it: row {@code r} is row {@code
 * getIndexes(vector)[r]} of {@code getValues(vector)}.
 */
public final class VectorRows {
  private static final int[] IDENTITY = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

  private VectorRows() {}

  public static FlatVector getValues(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded
        ? encoded.getDictionary().getValues()
        : (FlatVector) vector;
  }

  public static int[] getIndexes(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded ? encoded.getCodes() : IDENTITY;
  }

  /** Returns the position of one row in {@link #getValues}, for a vector of any length. */
  public static int getIndex(ColumnVector vector, int row) {
    return vector instanceof DictionaryVector encoded ? encoded.getCodes()[row] : row;
  }

  /** Returns a bound on the size of one value of {@code vector}. */
  public static int getMaxValueBytes(ColumnVector vector) {
    if (vector.getLayout() != Layout.BYTES) {
      return vector.getLayout() == Layout.INT64 ? Long.BYTES : 2 * Long.BYTES;
    }
    if (vector instanceof DictionaryVector encoded) {
      return encoded.getDictionary().getMaxStringBytes();
    }
    int length = 0;
    for (int row = 0; row < vector.getRowCount(); row++) {
      length = Math.max(length, ((BytesVector) vector).getLength(row));
    }
    return length;
  }

  /** Returns the shared array 0, 1, 2, ..., which nobody may modify. */
  public static int[] getIdentity() {
    return IDENTITY;
  }
}
