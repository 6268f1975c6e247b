package io.sluice.execution.join;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.rows.IntegerBounds;
import io.sluice.execution.rows.ReadableColumn;
import io.sluice.plan.JoinKey;
import java.util.List;

/**
 * Maps the keys of a row to one non-negative word, or to {@link #NO_WORD} if no right row can have
 * them. The word is <em>exact</em> if all keys are integers whose ranges on the right side have a
 * small enough product: it is then the position in that product. Otherwise it is a hash.
 */
final class KeyEncoder {
  static final long NO_WORD = -1;

  private final List<JoinKey> keys;
  private final long[] minValues;

  /** The number of values from the least to the greatest. A NULL that matches comes after them. */
  private final long[] valueCounts;

  private final int[] keyIndexes;

  /** The number of exact words, or -1. */
  private final long wordCount;

  KeyEncoder(List<JoinKey> keys, ReadableColumn[] columns, long maxWordCount) {
    this.keys = keys;
    this.minValues = new long[keys.size()];
    this.valueCounts = new long[keys.size()];
    this.keyIndexes = new int[keys.size()];
    long product = 1;
    for (int key = 0; key < keys.size(); key++) {
      keyIndexes[key] = key;
      IntegerBounds bounds = columns[key].getBounds();
      minValues[key] = bounds.min();
      valueCounts[key] = bounds.getSpan() + 1;
      product =
          product > 0 && bounds.getSpan() < maxWordCount / product - 1
              ? product * getRadix(key)
              : -1;
    }
    this.wordCount = product;
  }

  boolean isExact() {
    return wordCount > 0;
  }

  long getWordCount() {
    return wordCount;
  }

  /** Writes the word of each row of {@code keyBatch}, which has one column for each key. */
  void encodeKeys(Batch keyBatch, long[] words) {
    int rowCount = keyBatch.getRowCount();
    if (isExact()) {
      for (int key = 0; key < keyIndexes.length; key++) {
        packColumn(key, keyBatch.getColumn(key), rowCount, words);
      }
      return;
    }
    VectorHasher.hashRows(keyBatch, keyIndexes, words);
    for (int row = 0; row < rowCount; row++) {
      words[row] &= Long.MAX_VALUE;
    }
    for (int key = 0; key < keyIndexes.length; key++) {
      ColumnVector column = keyBatch.getColumn(key);
      if (column.mayHaveNulls() && !keys.get(key).nullsMatch()) {
        for (int row = 0; row < rowCount; row++) {
          words[row] = column.isNull(row) ? NO_WORD : words[row];
        }
      }
    }
  }

  /** Writes one more than the exact word of each value of the only key, none of which is NULL. */
  void encodeSlots(int[] codes, int rowCount, int[] slots) {
    int min = (int) minValues[0];
    int maxOffset = (int) valueCounts[0] - 1;
    for (int row = 0; row < rowCount; row++) {
      int offset = codes[row] - min;
      slots[row] = (offset | ((offset | (maxOffset - offset)) >> 31)) + 1;
    }
  }

  private long getRadix(int key) {
    return valueCounts[key] + (keys.get(key).nullsMatch() ? 1 : 0);
  }

  private void packColumn(int key, ColumnVector column, int rowCount, long[] words) {
    long min = minValues[key];
    long maxOffset = valueCounts[key] - 1;
    if (key == 0 && column instanceof Int64Vector longs && !longs.mayHaveNulls()) {
      long[] values = longs.getValues();
      for (int row = 0; row < rowCount; row++) {
        long offset = values[row] - min;
        words[row] = offset | ((offset | (maxOffset - offset)) >> 63);
      }
      return;
    }
    Int64Vector longs = (Int64Vector) VectorRows.getValues(column);
    long[] values = longs.getValues();
    int[] indexes = VectorRows.getIndexes(column);
    long radix = getRadix(key);
    long nullOffset = keys.get(key).nullsMatch() ? valueCounts[key] : NO_WORD;
    for (int row = 0; row < rowCount; row++) {
      long offset = values[indexes[row]] - min;
      offset |= (offset | (maxOffset - offset)) >> 63;
      offset = longs.isNull(indexes[row]) ? nullOffset : offset;
      long prefix = key == 0 ? 0 : words[row];
      words[row] = (prefix * radix + offset) | ((prefix | offset) >> 63);
    }
  }
}
