package io.sluice.execution.reuse;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.RowKernels;
import io.sluice.execution.state.StateArena;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.RowSelection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The codes of one shared dictionary that some batches have had in one column. */
final class TouchedCodes {
  private final long domainId;
  private final int[] words;

  /** Whether some values were not codes of the dictionary, so that any code may be among them. */
  private boolean hasUnknownValues;

  private TouchedCodes(long domainId, int[] words) {
    this.domainId = domainId;
    this.words = words;
  }

  /** Returns an empty set for the present codes of {@code domain}, or null if memory is short. */
  static @Nullable TouchedCodes tryCreateSet(DictionaryDomain domain, StateArena arena) {
    int[] words = arena.tryAcquireInts(domain.getDictionary().getEntryCount() / Integer.SIZE + 1);
    if (words == null) {
      return null;
    }
    Arrays.fill(words, 0);
    return new TouchedCodes(domain.getId(), words);
  }

  void addValues(ColumnVector values, int rowCount) {
    if (!(values instanceof DictionaryVector encoded)
        || encoded.getDictionary().getDomainId() != domainId) {
      hasUnknownValues = true;
      return;
    }
    int[] codes = encoded.getCodes();
    for (int row = 0; row < rowCount; row++) {
      int code = codes[row];
      // A code that is newer than the set is in no state that is tested against it.
      if (code >>> 5 < words.length) {
        words[code >>> 5] |= Integer.MIN_VALUE >>> code;
      }
    }
  }

  /** Returns false only if the set has none of the codes of {@code column}. */
  boolean mayIntersect(CompactVector.Codes column) {
    int lastIndex = column.getMaxCode() >>> 5;
    int index = column.firstCode() >>> 5;
    while (index <= lastIndex && words[index] == 0) {
      index++;
    }
    return index <= lastIndex || hasUnknownValues;
  }

  /** Keeps the rows of {@code selection} whose code is in the set, or those whose code is not. */
  void retainRows(DictionaryVector selectedCodes, boolean isTouched, RowSelection selection) {
    if (hasUnknownValues) {
      if (!isTouched) {
        selection.clear();
      }
      return;
    }
    int rowCount = selection.getRowCount();
    int[] codes = selectedCodes.getCodes();
    int[] flags = selection.getScratch();
    int inversionMask = isTouched ? 0 : -1;
    for (int row = 0; row < rowCount; row++) {
      flags[row] = (words[codes[row] >>> 5] << codes[row]) ^ inversionMask;
    }
    selection.retainIndexes(flags, RowKernels.listNegativeRows(flags, rowCount, flags));
  }
}
