package io.sluice.execution.window;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.plan.Expression;
import io.sluice.plan.WindowCall;
import io.sluice.plan.WindowCall.BoundKind;
import io.sluice.plan.WindowCall.FrameBound;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** The definition of each window function, over the rows of one partition. */
final class ReferenceWindow {
  private final List<List<Value>> rows;
  private final int orderIndex;
  private final int direction;
  private final long[] peerGroups;

  /** {@code direction} is 1 for ascending and -1 for descending order; NULLs are greatest. */
  ReferenceWindow(List<List<Value>> rows, int orderIndex, int direction) {
    this.rows = rows;
    this.orderIndex = orderIndex;
    this.direction = direction;
    this.peerGroups = new long[rows.size()];
    for (int row = 1; row < rows.size(); row++) {
      boolean isPeer = rows.get(row).get(orderIndex).equals(rows.get(row - 1).get(orderIndex));
      peerGroups[row] = peerGroups[row - 1] + (isPeer ? 0 : 1);
    }
  }

  Value computeResult(WindowCall call, int row) {
    int size = rows.size();
    int peerStart = findFirst(other -> peerGroups[other] >= peerGroups[row]);
    int start = findEdge(call, call.frame().start(), row, 0);
    int end = Math.max(start, findEdge(call, call.frame().end(), row, 1));
    return switch (call.name()) {
      case "row_number" -> Value.fromLong(row + 1L);
      case "rank" -> Value.fromLong(peerStart + 1L);
      case "dense_rank" -> Value.fromLong(peerGroups[row] + 1);
      case "percent_rank" -> Value.fromDouble(size == 1 ? 0 : peerStart / (size - 1.0));
      case "cume_dist" ->
          Value.fromDouble(findFirst(other -> peerGroups[other] > peerGroups[row]) / (double) size);
      case "ntile" -> {
        long bucketCount = getArgument(call, 0, row).toLong();
        long bucket = 0;
        for (long covered = 0; covered <= row; bucket++) {
          covered += size / bucketCount + (bucket < size % bucketCount ? 1 : 0);
        }
        yield Value.fromLong(bucket);
      }
      case "lag", "lead" -> {
        Value offset = getArgument(call, 1, row);
        if (offset.isNull()) {
          yield offset;
        }
        long source = row + (call.name().equals("lag") ? -offset.toLong() : offset.toLong());
        yield source < 0 || source >= size
            ? getArgument(call, 2, row)
            : getArgument(call, 0, (int) source);
      }
      case "first_value" -> start == end ? Values.NULL : getArgument(call, 0, start);
      case "last_value" -> start == end ? Values.NULL : getArgument(call, 0, end - 1);
      case "nth_value" -> {
        long source = start + getArgument(call, 1, row).toLong() - 1;
        yield source >= end ? Values.NULL : getArgument(call, 0, (int) source);
      }
      default -> computeAggregate(call, start, end);
    };
  }

  private Value computeAggregate(WindowCall call, int start, int end) {
    List<Value> values =
        rows.subList(start, end).stream()
            .filter(
                row -> call.filter() == null || row.get(call.filter().index()).equals(Values.TRUE))
            .map(row -> evaluate(call.arguments().getFirst(), row))
            .filter(value -> !value.isNull())
            .toList();
    if (call.name().equals("count")) {
      return Value.fromLong(values.size());
    }
    if (values.isEmpty()) {
      return Values.NULL;
    }
    if (call.name().equals("string_agg")) {
      return Value.fromText(values.stream().map(Value::toText).collect(Collectors.joining(",")));
    }
    if (call.name().equals("max") && call.type().equals(DataType.TEXT)) {
      return Value.fromText(
          values.stream().map(Value::toText).max(String::compareTo).orElseThrow());
    }
    LongSummaryStatistics statistics = values.stream().mapToLong(Value::toLong).summaryStatistics();
    return Value.fromLong(
        switch (call.name()) {
          case "sum" -> statistics.getSum();
          case "max" -> statistics.getMax();
          default -> statistics.getMin();
        });
  }

  /** {@code strictness} is 0 for the first row of the frame, and 1 for the row after it. */
  private int findEdge(WindowCall call, FrameBound bound, int row, int strictness) {
    if (bound.kind() == BoundKind.UNBOUNDED_PRECEDING
        || bound.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
      return bound.kind() == BoundKind.UNBOUNDED_PRECEDING ? 0 : rows.size();
    }
    Value offset = bound.offset() == null ? null : evaluate(bound.offset(), rows.get(row));
    if (call.frame().unit() == WindowCall.FrameUnit.RANGE && offset != null) {
      return findFirst(other ->
          direction
                  * Integer.signum(
                      Long.compare(
                          getOrderValue(rows.get(other).get(orderIndex)), getOrderValue(offset)))
              >= strictness);
    }
    long distance =
        strictness
            + (offset == null
                ? 0
                : offset.toLong() * (bound.kind() == BoundKind.PRECEDING ? -1 : 1));
    return call.frame().unit() == WindowCall.FrameUnit.ROWS
        ? findFirst(other -> other >= row + distance)
        : findFirst(other -> peerGroups[other] >= peerGroups[row] + distance);
  }

  private int findFirst(IntPredicate predicate) {
    int low = 0;
    for (int high = rows.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  static long getOrderValue(Value value) {
    return value.isNull() ? Long.MAX_VALUE : value.toLong();
  }

  private Value getArgument(WindowCall call, int index, int row) {
    return evaluate(call.arguments().get(index), rows.get(row));
  }

  private static Value evaluate(Expression expression, List<Value> row) {
    return expression instanceof Expression.ColumnReference column
        ? row.get(column.index())
        : ((Expression.Constant) expression).value();
  }
}
