package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * An immutable, packed copy of a vector. It keeps the codes of a {@link DictionaryDomain} without
 * retaining that domain, so it may outlive the segments from which it was computed.
 */
public sealed interface CompactVector {
  /**
   * Decodes the rows of {@code selection}. The result is valid until {@code buffer} is used again.
   *
   * @param domains by id; they include the one of the vector's codes, if it has any
   */
  ColumnVector readRows(
      RowSelection selection, Map<Long, DictionaryDomain> domains, ColumnBuffer buffer);

  static ColumnBuffer createBuffer(DictionaryVersions versions) {
    return new ColumnBuffer(Layout.INT64, versions);
  }

  /** Copies the non-empty {@code vector}, as codes if they belong to one of {@code domains}. */
  static CompactVector copyVector(
      ColumnVector vector,
      DataType type,
      Map<Long, DictionaryDomain> domains,
      LongConsumer reserver) {
    int rowCount = vector.getRowCount();
    if (vector instanceof DictionaryVector encoded
        && domains.get(encoded.getDictionary().getDomainId()) instanceof DictionaryDomain domain) {
      DictionaryColumn column =
          DictionaryColumn.packCodes(Arrays.copyOf(encoded.getCodes(), rowCount), domain, 0);
      reserver.accept(column.getRetainedBytes());
      return new Codes(column.getCodes(), column.getFirstCode(), domain.getId());
    }
    FlatVector values = type.createVector();
    values.appendRange(vector, 0, rowCount);
    if (values instanceof Int64Vector integers
        && !type.isFloatingPoint()
        && new NumberPacker(integers, 0, rowCount, new int[rowCount]).packIntegers()
            instanceof PackedColumn column) {
      reserver.accept(column.getRetainedBytes());
      return new Packed(column);
    }
    reserver.accept(EncodedColumn.OVERHEAD_BYTES + values.getRetainedBytes());
    return new Plain(values);
  }

  /** Copies the codes of {@code vector} and retains its dictionary, which the caller reserves. */
  static CompactVector copyCodes(DictionaryVector vector, LongConsumer reserver) {
    Dictionary dictionary = vector.getDictionary();
    var column =
        new DictionaryColumn(
            new CodeArray(vector.getCodes(), vector.getRowCount(), dictionary.getEntryCount() - 1),
            dictionary);
    reserver.accept(column.getRetainedBytes() - dictionary.getValues().getRetainedBytes());
    return new Packed(column);
  }

  /** Offsets from {@code firstCode} in a domain. */
  record Codes(CodeArray codes, int firstCode, long domainId) implements CompactVector {
    /** Returns a bound on the codes in the domain. */
    public int getMaxCode() {
      return firstCode + codes.getMaxCode();
    }

    @Override
    public ColumnVector readRows(
        RowSelection selection, Map<Long, DictionaryDomain> domains, ColumnBuffer buffer) {
      DictionaryDomain domain = requireNonNull(domains.get(domainId), "domain");
      return new DictionaryColumn(codes, firstCode, domain, 0).readRows(selection, buffer);
    }
  }

  /** Integers of a narrow range, or codes with their own dictionary. */
  record Packed(EncodedColumn column) implements CompactVector {
    @Override
    public ColumnVector readRows(
        RowSelection selection, Map<Long, DictionaryDomain> domains, ColumnBuffer buffer) {
      return column.readRows(selection, buffer);
    }
  }

  /** Any other values. */
  record Plain(FlatVector values) implements CompactVector {
    @Override
    public ColumnVector readRows(
        RowSelection selection, Map<Long, DictionaryDomain> domains, ColumnBuffer buffer) {
      if (selection.getRowCount() == values.getRowCount()) {
        return values;
      }
      FlatVector selected = values.getLayout().createVector();
      if (selection.isRange()) {
        selected.appendRange(values, selection.getFirstRow(), selection.getRowCount());
      } else {
        selected.appendRows(values, selection.getRows(), 0, selection.getRowCount());
      }
      return selected;
    }
  }
}
