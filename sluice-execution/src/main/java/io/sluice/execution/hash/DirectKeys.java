package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keys whose id is their position in the product of the columns' dictionaries. No row is looked up,
 * and in exchange every combination has an id, whether or not it occurs.
 */
final class DirectKeys implements ProvisionalKeys {
  private final Dictionary[] dictionaries;
  private final DictionaryVector[] outputs;
  private final int keyCount;
  private boolean violated;

  private DirectKeys(Dictionary[] dictionaries, int keyCount) {
    this.dictionaries = dictionaries;
    this.outputs = new DictionaryVector[dictionaries.length];
    this.keyCount = keyCount;
    Arrays.setAll(outputs, _ -> new DictionaryVector());
  }

  /**
   * Returns null unless all columns have distinct dictionaries, with at most {@code maxKeyCount}
   * combinations.
   */
  static @Nullable DirectKeys tryCreate(ColumnVector[] keys, int columnCount, int maxKeyCount) {
    Dictionary[] dictionaries = new Dictionary[columnCount];
    long keyCount = 1;
    for (int column = 0; column < columnCount; column++) {
      Dictionary dictionary = KeyColumn.findDistinctDictionary(keys[column]);
      if (dictionary == null || keyCount * dictionary.getEntryCount() > maxKeyCount) {
        return null;
      }
      dictionaries[column] = dictionary;
      keyCount *= dictionary.getEntryCount();
    }
    return new DirectKeys(dictionaries, (int) keyCount);
  }

  @Override
  public int getKeyCount() {
    return keyCount;
  }

  @Override
  public boolean isViolated() {
    return violated;
  }

  @Override
  public long getMaxKeyBytes() {
    return (long) Integer.BYTES * dictionaries.length;
  }

  @Override
  public boolean insertKeys(ColumnVector[] keys, int rowCount, int[] ids) {
    for (int column = 0; column < dictionaries.length; column++) {
      violated |= KeyColumn.findDistinctDictionary(keys[column]) != dictionaries[column];
    }
    if (violated) {
      return false;
    }
    System.arraycopy(((DictionaryVector) keys[0]).getCodes(), 0, ids, 0, rowCount);
    for (int column = 1; column < dictionaries.length; column++) {
      CodeRange.coverDictionary(dictionaries[column]).combineOffsets(keys[column], rowCount, ids);
    }
    return true;
  }

  @Override
  public void readKeys(int[] ids, int count, ColumnVector[] target) {
    int[] quotients = outputs[0].resetRows(dictionaries[0], count);
    System.arraycopy(ids, 0, quotients, 0, count);
    for (int column = dictionaries.length - 1; column > 0; column--) {
      int[] codes = outputs[column].resetRows(dictionaries[column], count);
      int entryCount = dictionaries[column].getEntryCount();
      for (int index = 0; index < count; index++) {
        codes[index] = quotients[index] % entryCount;
        quotients[index] /= entryCount;
      }
    }
    System.arraycopy(outputs, 0, target, 0, outputs.length);
  }
}
