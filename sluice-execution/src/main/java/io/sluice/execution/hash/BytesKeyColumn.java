package io.sluice.execution.hash;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedStrings;
import io.sluice.execution.state.StateArena;

/** Keys that are byte strings. */
final class BytesKeyColumn implements KeyColumn {
  private static final long NULL_ADDRESS = -1;

  private final StateArena arena;
  private final PagedLongs addresses;
  private final PagedStrings strings;
  private final BytesVector output = new BytesVector();
  private BytesVector inputValues = output;
  private int[] inputIndexes = VectorRows.getIdentity();
  private long[] candidateAddresses = {};
  private int maxKeyBytes;

  BytesKeyColumn(StateArena arena) {
    this.arena = arena;
    this.addresses = new PagedLongs(arena, 0);
    this.strings = new PagedStrings(arena);
  }

  @Override
  public void loadRows(ColumnVector vector, int rowCount) {
    inputValues = (BytesVector) VectorRows.getValues(vector);
    inputIndexes = VectorRows.getIndexes(vector);
  }

  @Override
  public void mixHashes(long[] hashes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long hash = VectorHasher.hashRow(inputValues, inputIndexes[row]);
      hashes[row] = KeyColumn.mixWord(hashes[row], hash);
    }
  }

  @Override
  public void storeRows(int[] rows, int count, int firstId) {
    addresses.ensureLength(firstId + count);
    BytesVector values = inputValues;
    for (int index = 0; index < count; index++) {
      int source = inputIndexes[rows[index]];
      maxKeyBytes = Math.max(maxKeyBytes, values.getLength(source));
      addresses.setLong(
          firstId + index,
          values.isNull(source)
              ? NULL_ADDRESS
              : strings.appendString(
                  values.getData(), values.getOffset(source), values.getLength(source)));
    }
  }

  @Override
  public int findMismatch(int[] ids, int startRow, int rowCount) {
    // A separate loop lets the cache misses on the addresses overlap.
    candidateAddresses = arena.ensureBuffer(candidateAddresses, rowCount);
    for (int row = startRow; row < rowCount; row++) {
      candidateAddresses[row] = addresses.getLong(ids[row]);
    }
    int row = startRow;
    while (row < rowCount && matchesAddress(row, candidateAddresses[row])) {
      row++;
    }
    return row;
  }

  @Override
  public boolean matchesRow(int row, int id) {
    return matchesAddress(row, addresses.getLong(id));
  }

  @Override
  public FlatVector readKeys(int[] ids, int count) {
    output.clear();
    output.ensureCapacity(count);
    for (int index = 0; index < count; index++) {
      long address = addresses.getLong(ids[index]);
      if (address == NULL_ADDRESS) {
        output.appendNull();
      } else {
        strings.copyString(address, output);
      }
    }
    return output;
  }

  @Override
  public int getMaxKeyBytes() {
    return maxKeyBytes;
  }

  private boolean matchesAddress(int row, long address) {
    BytesVector values = inputValues;
    int source = inputIndexes[row];
    if (address == NULL_ADDRESS || values.isNull(source)) {
      return address == NULL_ADDRESS && values.isNull(source);
    }
    return strings.matchesString(
        address, values.getData(), values.getOffset(source), values.getOffset(source + 1));
  }
}
