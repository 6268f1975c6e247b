package io.sluice.execution.rows;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.state.ArrayCopier;
import io.sluice.execution.state.PagedLongs;
import io.sluice.execution.state.PagedStrings;
import io.sluice.execution.state.StateArena;

/** A stored column of byte strings. */
public final class BytesColumn extends PlainColumn {
  private static final long EMPTY_STRING_ADDRESS = 0;

  /** Several threads may gather from one column. */
  private static final ThreadLocal<long[]> ADDRESS_BUFFER =
      ThreadLocal.withInitial(() -> new long[Batch.MAX_ROW_COUNT]);

  private final PagedLongs addresses;
  private final PagedStrings strings;
  private int maxLength;

  /**
   * Whether a gathered string is copied only once it is read, while the column must still exist.
   */
  private final boolean defersStrings;

  BytesColumn(StateArena arena, boolean defersStrings) {
    super(arena);
    this.defersStrings = defersStrings;
    this.addresses = PagedLongs.createUninitialized(arena);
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
  void appendValues(ColumnVector source, int count, ArrayCopier copier) {
    addresses.ensureLength(rowCount + count);
    if (source instanceof BytesVector flat) {
      int[] offsets = flat.getOffsets();
      int longest = maxLength;
      for (int row = 0; row < count; row++) {
        longest = Math.max(longest, offsets[row + 1] - offsets[row]);
      }
      maxLength = longest;
      for (int row = 0; row < count; ) {
        row = strings.appendStrings(flat, row, count, addresses, rowCount, copier);
      }
      return;
    }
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
    if (defersStrings) {
      long[] deferredAddresses = new long[count];
      addresses.gatherElements(rows, count, deferredAddresses);
      strings.deferStrings(deferredAddresses, (BytesVector) target);
      return;
    }
    long[] rowAddresses = ADDRESS_BUFFER.get();
    rowAddresses = count <= rowAddresses.length ? rowAddresses : new long[count];
    addresses.gatherElements(rows, count, rowAddresses);
    strings.gatherStrings(rowAddresses, count, (BytesVector) target);
  }
}
