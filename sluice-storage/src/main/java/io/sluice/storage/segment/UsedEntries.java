package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.store.MemoryBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Finds the dictionary entries that the rows of a column refer to. */
public final class UsedEntries {
  private UsedEntries() {}

  /** Sets the bit of each code that occurs in {@code column}, which has a shared dictionary. */
  public static void markCodes(
      EncodedColumn column, int rowCount, BitSet usedCodes, MemoryBudget scratch) {
    DictionaryColumn input = (DictionaryColumn) column;
    int[] codes = scratch.allocateInts(rowCount);
    input.getCodes().copyCodes(rowCount, input.getFirstCode(), codes, 0);
    for (int row = 0; row < rowCount; row++) {
      usedCodes.set(codes[row]);
    }
  }

  /**
   * Returns {@code column} with its own copy of the entries that it uses of a shared dictionary.
   */
  public static EncodedColumn copyEntries(
      DataType type, EncodedColumn column, int rowCount, MemoryBudget scratch) {
    scratch.reserve((long) Integer.BYTES * rowCount);
    return copyEntries(
        type, (DictionaryColumn) column, rowCount, IntStream.range(0, rowCount).toArray(), scratch);
  }

  /**
   * The same for the rows in {@code order}. The entries are distinct already, so none is hashed.
   */
  static EncodedColumn copyEntries(
      DataType type, DictionaryColumn input, int inputRowCount, int[] order, MemoryBudget scratch) {
    int[] inputCodes = scratch.allocateInts(inputRowCount);
    input.getCodes().copyCodes(inputRowCount, 0, inputCodes, 0);
    int codeCount = input.getCodes().getMaxCode() + 1;
    int[] newCodes = scratch.allocateInts(codeCount);
    Arrays.fill(newCodes, 0, codeCount, -1);
    int[] usedEntries = scratch.allocateInts(Math.min(codeCount, order.length));
    int[] codes = scratch.allocateInts(order.length);
    int usedCount = 0;
    for (int row = 0; row < order.length; row++) {
      int code = inputCodes[order[row]];
      if (newCodes[code] < 0) {
        usedEntries[usedCount] = input.getFirstCode() + code;
        newCodes[code] = usedCount++;
      }
      codes[row] = newCodes[code];
    }
    scratch.reserve(2L * Long.BYTES * usedCount);
    FlatVector entries = scratch.createGrowingVector(type.getLayout());
    entries.appendRows(input.getEntries(), usedEntries, 0, usedCount);
    return new DictionaryColumn(
        new CodeArray(codes, order.length, usedCount - 1),
        new Dictionary(entries, type.hasBitwiseEquality()));
  }
}
