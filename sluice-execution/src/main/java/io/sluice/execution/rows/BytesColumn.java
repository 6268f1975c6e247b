package io.sluice.execution.rows;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedStrings;
import io.sluice.execution.state.StateArena;

/** A stored column of byte strings. */
public final class BytesColumn extends PlainColumn {
  private static final long EMPTY_STRING_ADDRESS = 0;

  private final PagedLongs addresses;
  private final PagedStrings strings;
  private int maxLength;

  BytesColumn(StateArena arena) {
    super(arena);
    this.addresses = new PagedLongs(arena, EMPTY_STRING_ADDRESS);
    this.strings = new PagedStrings(arena);
  }

  /** Returns each row's address in {@link #getStrings}. */
  public PagedLongs getAddresses() {
    return addresses;
  }

  public PagedStrings getStrings() {
    return strings;
  }

  @Override
  public int getMaxLength() {
    return maxLength;
  }

  @Override
  public int getLength(int row) {
    return strings.getLength(addresses.getLong(row));
  }

  @Override
  public BytesVector createOutputVector() {
    return new BytesVector();
  }

  @Override
  void appendValues(ColumnVector source, int count) {
    addresses.ensureLength(rowCount + count);
    BytesVector values = (BytesVector) VectorRows.getValues(source);
    int[] indexes = VectorRows.getIndexes(source);
    for (int row = 0; row < count; row++) {
      int length = values.getLength(indexes[row]);
      maxLength = Math.max(maxLength, length);
      addresses.setLong(
          rowCount + row,
          strings.appendString(values.getData(), values.getOffset(indexes[row]), length));
    }
  }

  @Override
  void clearValue(int row) {
    addresses.setLong(row, EMPTY_STRING_ADDRESS);
  }

  @Override
  void gatherValues(int[] rows, int count, ColumnVector target) {
    BytesVector values = (BytesVector) target;
    values.clear();
    values.ensureCapacity(count);
    // This pass also overlaps the cache misses on the addresses.
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += getLength(rows[index]);
    }
    values.reserveData(byteCount);
    for (int index = 0; index < count; index++) {
      strings.copyString(addresses.getLong(rows[index]), values);
    }
  }
}
