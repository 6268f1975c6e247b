package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.VectorRows;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.rows.BytesColumn;
import io.sluice.execution.rows.CodedColumn;
import io.sluice.execution.rows.RowStore;
import io.sluice.execution.sort.SortWord.Kind;
import io.sluice.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A compiled sort order. Rows whose keys are all equal are ordered by the keys' representations,
 * such as -0.0 before 0.0, so that only identical keys tie. Immutable.
 */
public final class SortOrder {
  private final List<DataType> types;
  private final SortKey[] keys;
  private final SortWord[] words;
  private final int partitionKeyCount;

  /** Creates the order of rows with columns of {@code types}. */
  public SortOrder(List<DataType> types, List<SortKey> keys) {
    this(types, keys, 0);
  }

  SortOrder(List<DataType> types, List<SortKey> keys, int partitionKeyCount) {
    this.partitionKeyCount = partitionKeyCount;
    this.types = types;
    this.keys = keys.toArray(SortKey[]::new);
    this.words = SortWord.listWords(keys).toArray(SortWord[]::new);
  }

  public List<DataType> getTypes() {
    return types;
  }

  public List<SortKey> listKeys() {
    return List.of(keys);
  }

  boolean hasPartitions() {
    return partitionKeyCount > 0;
  }

  SortWord[] getWords() {
    return words;
  }

  /**
   * Returns words for the rows of {@code store} that order partitions by code or hash, which one
   * word holds whatever the value. Such rows cannot be merged with others.
   */
  SortWord[] listPartitioningWords(RowStore store) {
    if (partitionKeyCount == 0) {
      return words;
    }
    List<SortWord> chosen = new ArrayList<>();
    for (SortKey key : listKeys().subList(0, partitionKeyCount)) {
      int index = key.column().index();
      DataType type = key.column().type();
      switch (store.getColumn(index)) {
        case CodedColumn _ -> chosen.add(new SortWord(Kind.PARTITION, index, type, 0));
        case BytesColumn _ ->
            Stream.of(Kind.PARTITION, Kind.NULL_FLAG, Kind.PIVOT)
                .forEach(kind -> chosen.add(new SortWord(kind, index, type, 0)));
        default -> chosen.addAll(SortWord.listWords(List.of(key)));
      }
    }
    chosen.addAll(SortWord.listWords(listKeys().subList(partitionKeyCount, keys.length)));
    return chosen.toArray(SortWord[]::new);
  }

  /** Compares row {@code leftRow} of {@code left} with row {@code rightRow} of {@code right}. */
  public int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
    for (SortKey key : keys) {
      int index = key.column().index();
      int order =
          compareValues(key, left.getColumn(index), leftRow, right.getColumn(index), rightRow);
      if (order != 0) {
        return order;
      }
    }
    for (SortKey key : keys) {
      if (!key.column().type().hasBitwiseEquality()) {
        int index = key.column().index();
        DataType rawType = key.column().type().getLayout().getRawType();
        int order =
            compareAs(rawType, left.getColumn(index), leftRow, right.getColumn(index), rightRow);
        if (order != 0) {
          return order;
        }
      }
    }
    return 0;
  }

  /** Compares two values in the direction of {@code key}, in which -0.0 equals 0.0. */
  public static int compareValues(
      SortKey key, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    boolean leftIsNull = left.isNull(leftRow);
    boolean rightIsNull = right.isNull(rightRow);
    if (leftIsNull || rightIsNull) {
      int order = Boolean.compare(leftIsNull, rightIsNull);
      return key.nullsFirst() ? -order : order;
    }
    int order = compareAs(key.column().type(), left, leftRow, right, rightRow);
    return key.descending() ? -order : order;
  }

  /**
   * Writes one prefix for each row of {@code batch}. A row with a smaller prefix precedes a row
   * with a greater one; equal prefixes imply nothing.
   */
  public void computePrefixes(Batch batch, long[] prefixes) {
    computeKeyPrefixes(0, batch, prefixes);
  }

  /** Writes words that order rows with equal {@code prefixes} in the same way. */
  void computeSuffixes(Batch batch, long[] prefixes, long[] suffixes) {
    boolean isPrefixExact = keys.length > 0 && keys[0].column().type().getLayout() == Layout.INT64;
    computeKeyPrefixes(isPrefixExact ? 1 : keys.length, batch, suffixes);
    for (int row = 0, rowCount = batch.getRowCount(); row < rowCount; row++) {
      // NULL shares its prefix with the least or the greatest value.
      if (prefixes[row] == Long.MIN_VALUE || prefixes[row] == Long.MAX_VALUE) {
        suffixes[row] = 0;
      }
    }
  }

  private void computeKeyPrefixes(int keyIndex, Batch batch, long[] prefixes) {
    int rowCount = batch.getRowCount();
    if (keyIndex == keys.length) {
      Arrays.fill(prefixes, 0, rowCount, 0);
      return;
    }
    SortKey key = keys[keyIndex];
    computeKeyPrefixes(key, batch.getColumn(key.column().index()), rowCount, prefixes);
  }

  /** Writes the prefixes of {@code column}, which has the values of {@code key}. */
  static void computeKeyPrefixes(SortKey key, ColumnVector column, int rowCount, long[] prefixes) {
    DataType type = key.column().type();
    long inversionMask = key.descending() ? -1 : 0;
    long nullPrefix = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    if (column instanceof Int64Vector longs) {
      long[] values = longs.getValues();
      boolean isFloat = type.isFloatingPoint();
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] =
            (isFloat ? ValueOrder.getDoubleSortKey(values[row]) : values[row]) ^ inversionMask;
      }
      if (longs.mayHaveNulls()) {
        RowKernels.fillFlaggedRows(longs.getNulls(), rowCount, nullPrefix, prefixes);
      }
      return;
    }
    int[] flatRows = VectorRows.getIndexes(column);
    FlatVector values = VectorRows.getValues(column);
    for (int row = 0; row < rowCount; row++) {
      int flatRow = flatRows[row];
      prefixes[row] =
          values.isNull(flatRow) ? nullPrefix : getPrefix(type, values, flatRow) ^ inversionMask;
    }
  }

  private static long getPrefix(DataType type, FlatVector vector, int row) {
    if (vector instanceof Int64Vector longs) {
      long value = longs.getLong(row);
      return type.isFloatingPoint() ? ValueOrder.getDoubleSortKey(value) : value;
    }
    if (vector instanceof BytesVector strings) {
      if (type.kind() == TypeKind.NUMERIC) {
        return SortWord.getEstimateWord(
            strings.getData(), strings.getOffset(row), strings.getLength(row));
      }
      return type.hasStructuralOrder()
          ? 0
          : SortWord.getBytesWord(
              strings.getData(), strings.getOffset(row), strings.getLength(row));
    }
    Int128Vector words = (Int128Vector) vector;
    long high = words.getHighWords()[row];
    long low = words.getLowWords()[row];
    if (type.kind() == TypeKind.DECIMAL) {
      // Saturation keeps the order, and distinguishes all values that fit in 64 bits.
      return high == low >> 63 ? low : (high >> 63) ^ Long.MAX_VALUE;
    }
    return type.kind() == TypeKind.UUID
        ? high ^ Long.MIN_VALUE
        : Intervals.getSaturatedSpan(high, low);
  }

  private static int compareAs(
      DataType type, ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    return ValueOrder.compareRows(
        type,
        VectorRows.getValues(left),
        VectorRows.getIndex(left, leftRow),
        VectorRows.getValues(right),
        VectorRows.getIndex(right, rightRow));
  }
}
