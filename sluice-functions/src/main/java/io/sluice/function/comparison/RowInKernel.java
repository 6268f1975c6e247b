package io.sluice.function.comparison;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.function.kernel.Invocation;
import io.sluice.function.kernel.Kernel;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link FunctionNames#ROW_IN} with hash tables.
 *
 * <p>A comparison of two rows is not FALSE if they agree in all fields that are NULL in neither. So
 * the items are grouped by their non-NULL fields, and each group gets an index for each set of
 * compared fields that the input requires. Without NULLs, that is one index.
 */
final class RowInKernel implements Kernel {
  private static final int NO_ITEM = -1;

  private DataType[] types = {};

  /** For each field, its value in each item of the list. */
  private FlatVector[] itemFields = {};

  private final List<ItemGroup> groups = new ArrayList<>();
  private long retainedBytes;

  /**
   * The items whose non-NULL fields are {@code fieldMask}, and their indexes by compared fields.
   */
  private static final class ItemGroup {
    final int fieldMask;
    final int[] items;
    final @Nullable ItemIndex[] indexesByMask;

    ItemGroup(int fieldMask, int[] items) {
      this.fieldMask = fieldMask;
      this.items = items;
      this.indexesByMask = new ItemIndex[fieldMask + 1];
    }
  }

  @Override
  public FlatVector computeRows(Invocation call) {
    if (groups.isEmpty()) {
      collectItems(call);
    }
    FlatVector[] fields = new FlatVector[types.length];
    Arrays.setAll(fields, field -> call.getColumn(1 + field));
    int allFieldsMask = (1 << fields.length) - 1;
    Int64Vector result = call.startInt64Result();
    long[] target = result.getValues();
    for (int row = 0; row < call.getRowCount(); row++) {
      int rowMask = computeNonNullMask(fields, row);
      boolean isTrue = false;
      boolean isFalse = true;
      for (ItemGroup group : groups) {
        int comparedMask = rowMask & group.fieldMask;
        if (getIndex(group, comparedMask, call).containsRow(fields, row)) {
          isFalse = false;
          isTrue |= comparedMask == allFieldsMask;
        }
      }
      target[row] = isTrue ? 1 : 0;
      if (!isTrue && !isFalse) {
        result.setNull(row);
      }
    }
    call.chargeWork((long) call.getRowCount() * groups.size());
    return result;
  }

  private void collectItems(Invocation call) {
    int fieldCount = readFieldCount(call);
    types = IntStream.rangeClosed(1, fieldCount).mapToObj(call::getType).toArray(DataType[]::new);
    itemFields = Arrays.stream(types).map(DataType::createVector).toArray(FlatVector[]::new);
    for (int index = 1 + fieldCount; index < call.getArgumentCount(); index++) {
      itemFields[(index - 1) % fieldCount].appendRow(call.getVector(index), 0);
    }
    reserveBytes(call, Arrays.stream(itemFields).mapToLong(FlatVector::getRetainedBytes).sum());
    IntStream.range(0, itemFields[0].getRowCount())
        .boxed()
        .collect(Collectors.groupingBy(item -> computeNonNullMask(itemFields, item)))
        .forEach((mask, items) ->
            groups.add(new ItemGroup(mask, items.stream().mapToInt(Integer::intValue).toArray())));
  }

  /** Also validates the other arguments, which a signature cannot describe. */
  private static int readFieldCount(Invocation call) {
    int fieldCount =
        call.isScalar(0) && !call.getVector(0).isNull(0) ? (int) call.getScalarLong(0) : 0;
    if (fieldCount < 1
        || fieldCount
            > Math.min(ComparisonFunctions.MAX_ROW_IN_FIELD_COUNT, call.getArgumentCount() - 1)
        || (call.getArgumentCount() - 1) % fieldCount != 0
        || !IntStream.range(1 + fieldCount, call.getArgumentCount())
            .allMatch(index ->
                call.isScalar(index)
                    && call.getType(index).equals(call.getType(index - fieldCount)))) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s requires a constant field_count from 1 to %d, the fields, and constant rows of their types"
              .formatted(FunctionNames.ROW_IN, ComparisonFunctions.MAX_ROW_IN_FIELD_COUNT));
    }
    return fieldCount;
  }

  private ItemIndex getIndex(ItemGroup group, int comparedMask, Invocation call) {
    ItemIndex index = group.indexesByMask[comparedMask];
    if (index == null) {
      int bucketCount = 4 * Integer.highestOneBit(group.items.length);
      reserveBytes(call, (long) Integer.BYTES * (bucketCount + group.items.length));
      call.chargeWork(group.items.length);
      index = new ItemIndex(group.items, comparedMask, bucketCount);
      group.indexesByMask[comparedMask] = index;
    }
    return index;
  }

  private void reserveBytes(Invocation call, long byteCount) {
    retainedBytes += byteCount;
    call.reserveWorkspace(retainedBytes);
  }

  private static int computeNonNullMask(FlatVector[] fields, int row) {
    int mask = 0;
    for (int field = 0; field < fields.length; field++) {
      mask |= fields[field].isNull(row) ? 0 : 1 << field;
    }
    return mask;
  }

  /** A chained hash table of positions in {@code items}, by some of their fields. */
  private final class ItemIndex {
    private final int[] items;
    private final int[] comparedFields;
    private final int[] hashedFields;
    private final int[] firstPositions;
    private final int[] nextPositions;

    ItemIndex(int[] items, int comparedMask, int bucketCount) {
      this.items = items;
      this.comparedFields = BitSet.valueOf(new long[] {comparedMask}).stream().toArray();
      this.hashedFields =
          Arrays.stream(comparedFields).filter(field -> ValueSet.canHash(types[field])).toArray();
      this.firstPositions = new int[bucketCount];
      this.nextPositions = new int[items.length];
      Arrays.fill(firstPositions, NO_ITEM);
      for (int position = 0; position < items.length; position++) {
        int bucket = findBucket(itemFields, items[position]);
        nextPositions[position] = firstPositions[bucket];
        firstPositions[bucket] = position;
      }
    }

    boolean containsRow(FlatVector[] fields, int row) {
      int position = firstPositions[findBucket(fields, row)];
      while (position != NO_ITEM && !equalsItem(fields, row, items[position])) {
        position = nextPositions[position];
      }
      return position != NO_ITEM;
    }

    private int findBucket(FlatVector[] fields, int row) {
      long hash = 0;
      for (int field : hashedFields) {
        hash = VectorHasher.combineHashes(hash, ValueSet.hashRow(types[field], fields[field], row));
      }
      return (int) hash & (firstPositions.length - 1);
    }

    private boolean equalsItem(FlatVector[] fields, int row, int item) {
      for (int field : comparedFields) {
        if (ValueOrder.compareRows(types[field], fields[field], row, itemFields[field], item)
            != 0) {
          return false;
        }
      }
      return true;
    }
  }
}
