package io.sluice.execution.aggregate.call;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.state.GroupWords;
import io.sluice.execution.state.PagedObjects;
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
 * <p>Each group has a word that orders like a prefix of its first key. A batch first lowers these
 * words, so that only the rows that tie with the new minimum are compared in full, usually one for
 * each group.
 */
final class SelectionAccumulator extends Accumulator {
  private static final int VALUE_BYTES = 48;

  private record Key(Expression value, boolean descending, boolean nullsFirst) {}

  private final List<Key> keys;
  private final GroupWords prefixes;
  private final PagedObjects<Value[]> selectedRows;
  private long[] rowPrefixes = {};
  private long maxRowBytes;

  private SelectionAccumulator(List<Key> keys, StateArena arena) {
    super(arena);
    this.keys = keys;
    this.prefixes = new GroupWords(arena, Long.MAX_VALUE);
    this.selectedRows = new PagedObjects<>(arena);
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
  }

  @Override
  public void clearGroups(int groupCount) {
    prefixes.resetPrefix(groupCount);
    for (int group = 0; group < groupCount; group++) {
      if (selectedRows.getElement(group) instanceof Value[] row) {
        arena.reserveBytes(-measureRow(row));
        selectedRows.setElement(group, null);
      }
    }
  }

  @Override
  public void addRows(ColumnVector[] inputs, GroupAssignment groups) {
    int rowCount = groups.getRowCount();
    int[] ids = groups.getGroupIds();
    long[] candidates = computePrefixes(inputs[0], rowCount);
    for (int row = 0; row < rowCount; row++) {
      prefixes.setLong(ids[row], Math.min(prefixes.getLong(ids[row]), candidates[row]));
    }
    for (int row = 0; row < rowCount; row++) {
      if (candidates[row] == prefixes.getLong(ids[row])) {
        offerRow(ids[row], inputs, row);
      }
    }
  }

  @Override
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    addRows(Arrays.copyOfRange(states, 1, states.length), groups);
  }

  @Override
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    for (int group = startGroup; group < startGroup + count; group++) {
      Value[] row = selectedRows.getElement(group);
      targets[0].appendValue(row == null ? Values.NULL : Values.TRUE);
      for (int index = 0; index < keys.size(); index++) {
        targets[index + 1].appendValue(row == null ? Values.NULL : row[index]);
      }
    }
  }

  @Override
  public void appendResults(int startGroup, int count, FlatVector target) {
    for (int group = startGroup; group < startGroup + count; group++) {
      Value[] row = selectedRows.getElement(group);
      target.appendValue(row == null ? Values.NULL : row[row.length - 1]);
    }
  }

  @Override
  public int limitGroupCount(int startGroup, int count) {
    return limitRowCount(count, maxRowBytes);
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

  private void offerRow(int group, ColumnVector[] inputs, int row) {
    Value[] current = selectedRows.getElement(group);
    if (current != null && compareRow(inputs, row, current) >= 0) {
      return;
    }
    Value[] selected = new Value[inputs.length];
    Arrays.setAll(selected, index -> inputs[index].getValue(row));
    long rowBytes = measureRow(selected);
    arena.reserveBytes(rowBytes - (current == null ? 0 : measureRow(current)));
    maxRowBytes = Math.max(maxRowBytes, rowBytes);
    selectedRows.setElement(group, selected);
  }

  private int compareRow(ColumnVector[] inputs, int row, Value[] other) {
    Value value = Values.NULL;
    for (int index = 0; index < other.length; index++) {
      Key key = keys.get(index);
      value = inputs[index].getValue(row);
      int order = ValueOrder.compareValues(key.value().type(), value, other[index]);
      if (order != 0) {
        boolean isReversed =
            (value.isNull() || other[index].isNull()) ? key.nullsFirst() : key.descending();
        return isReversed ? -order : order;
      }
    }
    return compareBits(value, other[other.length - 1]);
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

  private static long measureRow(Value[] row) {
    long byteCount = (long) VALUE_BYTES * row.length;
    for (Value value : row) {
      byteCount += value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0;
    }
    return byteCount;
  }
}
