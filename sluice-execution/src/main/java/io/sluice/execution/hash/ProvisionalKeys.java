package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;

/**
 * Holds the keys of a {@link KeyTable} without hashing them, for as long as an assumption about the
 * input holds. Its methods are those of the table.
 */
sealed interface ProvisionalKeys permits DependentKeys, RunKeys {
  /** Also returns false if the rows violate the assumption. */
  boolean insertKeys(ColumnVector[] keys, int rowCount, int[] ids);

  /** Returns whether a row has contradicted the assumption. The stored keys remain valid. */
  boolean isViolated();

  int getKeyCount();

  void readKeys(int[] ids, int count, ColumnVector[] target);

  long getMaxKeyBytes();
}
