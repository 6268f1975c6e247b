package io.sluice.storage.segmentstore.read;

import org.jspecify.annotations.Nullable;

/** Some rows of a scan that are opened together. One thread at a time uses it. */
interface RowInput {
  /** Returns null after a miss, which {@code pins} records. */
  @Nullable OpenRows tryOpenRows(PinSet pins);

  /** Returns a value that is the same for consecutive inputs with the same dictionaries. */
  Object getAffinity();

  /** Returns the rows over which partial results can be cached. */
  int getIdentifiedRowCount();
}
