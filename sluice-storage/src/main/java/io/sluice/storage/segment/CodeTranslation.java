package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.store.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives the codes of another worker's dictionary their meaning in a local one. Immutable. */
public final class CodeTranslation {
  private final int offset;

  /** Null if all codes only gain {@link #offset}, so that encoded rows stay as they are. */
  private final int @Nullable [] localCodes;

  /**
   * Creates the translation of the distinct {@code entries}.
   *
   * @param adopted the result of adopting {@link #createColumn} of those entries
   */
  public CodeTranslation(FlatVector entries, EncodedColumn adopted) {
    DictionaryColumn column = (DictionaryColumn) adopted;
    int[] codes = column.getCodes().copyCodes(entries.getRowCount());
    this.offset = column.getFirstCode();
    this.localCodes =
        IntStream.range(0, codes.length).allMatch(code -> codes[code] == code) ? null : codes;
  }

  /** Returns a column that has each of the distinct {@code entries} once. */
  public static EncodedColumn createColumn(FlatVector entries) {
    int[] codes = IntStream.range(0, entries.getRowCount()).toArray();
    return new DictionaryColumn(
        new CodeArray(codes, codes.length, codes.length - 1), new Dictionary(entries, true));
  }

  /**
   * Decodes a column with the other worker's codes, and returns it with the local ones. The result
   * has no entries, so it can only be encoded.
   */
  public EncodedColumn translateColumn(
      ByteBuffer input, DataType type, int rowCount, MemoryBudget scratch) {
    DictionaryDomain placeholder = new DictionaryDomain(type.createVector(), _ -> null);
    scratch.reserve(input.remaining());
    DictionaryColumn column =
        (DictionaryColumn)
            SegmentCodec.decodeColumn(
                input, type, rowCount, new Interval(0, rowCount), placeholder);
    int firstCode = column.getFirstCode();
    if (localCodes != null) {
      scratch.reserve(2L * Integer.BYTES * rowCount);
      int[] codes = new int[rowCount];
      column.getCodes().copyCodes(rowCount, firstCode, codes, 0);
      CodeArray.translateCodes(codes, rowCount, localCodes);
      column = DictionaryColumn.packCodes(codes, placeholder, column.getMeanValueBytes());
    }
    return new DictionaryColumn(
        column.getCodes(), column.getFirstCode() + offset, placeholder, column.getMeanValueBytes());
  }

  public long getRetainedBytes() {
    return localCodes == null ? 0 : (long) Integer.BYTES * localCodes.length;
  }
}
