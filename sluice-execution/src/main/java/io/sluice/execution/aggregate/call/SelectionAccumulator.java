package io.sluice.execution.aggregate.call;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.RowKernels;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.StateArena;
import io.sluice.function.aggregate.AggregateFunction;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the first row of each group in an order whose last key is the result: {@code min_by},
 * {@code max_by}, and the first element of a collection.
 *
 * <p>Each group has a word that orders like a prefix of its first key. A row that lowers it
 * replaces the selected one, so only rows that tie with it are compared in full.
 */
final class SelectionAccumulator extends Accumulator {
  /** The prefix of a group without rows, which is above that of any row. */
  private static final long NO_PREFIX = Long.MAX_VALUE;

  private static final int MIN_PREDICTABLE_GROUP_SIZE = 4;

  private record Key(Expression value, boolean descending, boolean nullsFirst) {}

  private final List<Key> keys;
  private final GroupWords prefixes;
  private final List<GroupValues> selectedColumns;
  private long[] rowPrefixes = {};
  private int[] lowerRows = {};
  private int[] tiedRows = {};

  private SelectionAccumulator(List<Key> keys, StateArena arena) {
    super(arena);
    this.keys = keys;
    this.prefixes = new GroupWords(arena, NO_PREFIX);
    this.selectedColumns =
        keys.stream().map(key -> new GroupValues(key.value().type().getLayout(), arena)).toList();
  }

  static AggregateSpec.AccumulatorFactory createFactory(AggregateCall call) {
    List<Key> keys = listKeys(call);
    return (_, arena) -> new SelectionAccumulator(keys, arena);
  }

  private static List<Key> listKeys(AggregateCall call) {
    List<Key> keys = new ArrayList<>();
    if (call.arguments().size() > 1) {
      keys.add(
          new Key(
              call.arguments().getLast(),
              AggregateFunction.getFunction(call.name()) == AggregateFunction.MAX_BY,
              false));
    }
    call.orderKeys()
        .forEach(key -> keys.add(new Key(key.column(), key.descending(), key.nullsFirst())));
    keys.add(new Key(call.arguments().getFirst(), false, false));
    return keys;
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    prefixes.ensureLength(groupCount);
    selectedColumns.forEach(column -> column.ensureGroupCount(groupCount));
  }

  @Override
  public void clearGroups(int groupCount) {
    prefixes.resetPrefix(groupCount);
    selectedColumns.forEach(column -> column.clearGroups(groupCount));
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    int[] ids = groups.getGroupIds();
    long[] candidates = computePrefixes(inputs[0], rowCount);
    lowerRows = arena.ensureBuffer(lowerRows, rowCount);
    tiedRows = arena.ensureBuffer(tiedRows, rowCount);
    if (groups.hasRuns() || groups.getGroupLimit() < rowCount / MIN_PREDICTABLE_GROUP_SIZE) {
      lowerFewPrefixes(candidates, ids, rowCount);
    } else {
      lowerPrefixes(candidates, ids, rowCount);
    }
    storeRows(inputs, listLeastRows(lowerRows, ids, rowCount), ids);
    int tiedCount = listLeastRows(tiedRows, ids, rowCount);
    for (int index = 0; index < tiedCount; index++) {
      int row = tiedRows[index];
      if (compareRow(inputs, row, ids[row]) < 0) {
        lowerRows[0] = row;
        storeRows(inputs, 1, ids);
      }
    }
  }

  /**
   * Visits the rows from the batch's better end, so that few lower a prefix and a branch is
   * predictable.
   */
  private void lowerFewPrefixes(long[] candidates, int[] ids, int rowCount) {
    Arrays.fill(lowerRows, 0, rowCount, 0);
    Arrays.fill(tiedRows, 0, rowCount, 0);
    boolean isReversed = candidates[0] > candidates[rowCount - 1];
    for (int index = 0; index < rowCount; index++) {
      int row = isReversed ? rowCount - 1 - index : index;
      long prefix = prefixes.getLong(ids[row]);
      if (candidates[row] <= prefix) {
        (candidates[row] < prefix ? lowerRows : tiedRows)[row] = -1;
        prefixes.setLong(ids[row], candidates[row]);
      }
    }
  }

  /**
   * Flags the rows that lower their group's prefix in {@link #lowerRows}, and those that equal it
   * in {@link #tiedRows}.
   */
  private void lowerPrefixes(long[] candidates, int[] ids, int rowCount) {
    int[] lowerFlags = lowerRows;
    int[] tiedFlags = tiedRows;
    // This short loop has more cache misses in flight than the next one could.
    for (int row = 0; row < rowCount; row++) {
      lowerFlags[row] = (int) prefixes.getLong(ids[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      long prefix = prefixes.getLong(ids[row]);
      long candidate = candidates[row];
      long difference = candidate - prefix;
      long lowerMask = (difference ^ ((candidate ^ prefix) & (candidate ^ difference))) >> 63;
      prefixes.setLong(ids[row], prefix + (difference & lowerMask));
      lowerFlags[row] = (int) lowerMask;
      tiedFlags[row] = (int) ~((difference | -difference) >> 63);
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    addRows(Arrays.copyOfRange(states, 1, states.length), groups);
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    for (int group = startGroup; group < startGroup + count; group++) {
      targets[0].appendValue(prefixes.getLong(group) == NO_PREFIX ? Values.NULL : Values.TRUE);
    }
    for (int index = 0; index < keys.size(); index++) {
      selectedColumns.get(index).appendValues(startGroup, count, targets[index + 1]);
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    selectedColumns.getLast().appendValues(startGroup, count, target);
  }

  @Override
  public ColumnVector readResults(int startGroup, int count, FlatVector buffer) {
    return selectedColumns.getLast().findCodes(startGroup, count) instanceof DictionaryVector codes
        ? codes
        : super.readResults(startGroup, count, buffer);
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    return limitRowCount(
        count, selectedColumns.stream().mapToLong(GroupValues::getMaxValueBytes).sum());
  }

  private long[] computePrefixes(ColumnVector input, int rowCount) {
    rowPrefixes = arena.ensureBuffer(rowPrefixes, rowCount);
    long[] target = rowPrefixes;
    Key key = keys.getFirst();
    DataType type = key.value().type();
    FlatVector values = flattenVector(input);
    if (values instanceof Int64Vector words) {
      System.arraycopy(words.getValues(), 0, target, 0, rowCount);
      for (int row = 0; type.isFloatingPoint() && row < rowCount; row++) {
        target[row] = ValueOrder.getDoubleSortKey(target[row]);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        target[row] = computeWidePrefix(type, values, row);
      }
    }
    for (int row = 0; key.descending() && row < rowCount; row++) {
      target[row] = ~target[row];
    }
    for (int row = 0; values.mayHaveNulls() && row < rowCount; row++) {
      if (values.isNull(row)) {
        target[row] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      target[row] = Math.min(target[row], NO_PREFIX - 1);
    }
    return target;
  }

  private static long computeWidePrefix(DataType type, FlatVector values, int row) {
    if (values instanceof BytesVector strings && !type.hasStructuralOrder()) {
      int start = strings.getOffset(row);
      int length = Math.min(strings.getOffset(row + 1) - start, Long.BYTES - 1);
      return Long.reverseBytes(LittleEndian.readPrefix(strings.getData(), start, length))
          ^ Long.MIN_VALUE;
    }
    if (values instanceof Int128Vector words && type.kind() == TypeKind.DECIMAL) {
      long high = words.getHighWords()[row];
      long low = words.getLowWords()[row];
      return high == (low >> (Long.SIZE - 1)) ? low : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return 0;
  }

  /** Replaces {@code flags} with the flagged rows that still have their group's least prefix. */
  private int listLeastRows(int[] flags, int[] ids, int rowCount) {
    int flaggedCount = RowKernels.listNegativeRows(flags, rowCount, flags);
    int count = 0;
    for (int index = 0; index < flaggedCount; index++) {
      int row = flags[index];
      flags[count] = row;
      count += rowPrefixes[row] == prefixes.getLong(ids[row]) ? 1 : 0;
    }
    return count;
  }

  /** Selects the first {@code count} of {@link #lowerRows}. */
  private void storeRows(ColumnVector[] inputs, int count, int[] ids) {
    for (int index = 0; index < inputs.length; index++) {
      selectedColumns.get(index).storeRows(inputs[index], lowerRows, count, ids);
    }
  }

  private int compareRow(ColumnVector[] inputs, int row, int group) {
    Value value = Values.NULL;
    Value other = Values.NULL;
    for (int index = 0; index < inputs.length; index++) {
      Key key = keys.get(index);
      value = inputs[index].getValue(row);
      other = selectedColumns.get(index).getValue(group);
      int order = ValueOrder.compareValues(key.value().type(), value, other);
      if (order != 0) {
        boolean isReversed =
            (value.isNull() || other.isNull()) ? key.nullsFirst() : key.descending();
        return isReversed ? -order : order;
      }
    }
    return compareBits(value, other);
  }

  /** Orders equal values, such as -0 and 0, so that the result does not depend on arrival order. */
  private static int compareBits(Value value, Value other) {
    return switch (value) {
      case Value.Null _ -> 0;
      case Value.Int64(long word) -> Long.compare(word, other.toLong());
      case Value.Int128(long high, _) -> Long.compare(high, ((Value.Int128) other).high());
      case Value.Bytes(byte[] bytes) -> Arrays.compareUnsigned(bytes, other.toBytes());
    };
  }
}
