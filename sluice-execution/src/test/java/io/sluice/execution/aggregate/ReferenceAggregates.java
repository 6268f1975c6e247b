package io.sluice.execution.aggregate;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.order.ValueOrder;
import io.sluice.execution.ReferenceDivision;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Aggregates row by row, with lists and {@link BigDecimal}. */
final class ReferenceAggregates {
  private ReferenceAggregates() {}

  static List<List<Value>> aggregateRows(
      List<List<Value>> rows, List<Integer> keyIndexes, List<AggregateCall> calls) {
    Map<List<Value>, List<List<Value>>> groups = new HashMap<>();
    if (keyIndexes.isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (List<Value> row : rows) {
      List<Value> key = keyIndexes.stream().map(row::get).toList();
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    }
    List<List<Value>> results = new ArrayList<>();
    groups.forEach((key, groupRows) -> {
      Stream<Value> values = calls.stream().map(call -> computeCall(call, groupRows));
      results.add(Stream.concat(key.stream(), values).toList());
    });
    return results;
  }

  private static Value computeCall(AggregateCall call, List<List<Value>> groupRows) {
    Stream<List<Value>> rows =
        groupRows.stream()
            .filter(
                row -> call.filter() == null || row.get(call.filter().index()).equals(Values.TRUE));
    if (call.arguments().isEmpty() && call.orderKeys().isEmpty()) {
      return Value.fromLong(rows.count());
    }
    ColumnReference column =
        AggregateCatalog.isOrderedSet(call.name())
            ? call.orderKeys().getFirst().column()
            : (ColumnReference) call.arguments().getFirst();
    DataType type = column.type();
    Stream<Value> inputs =
        rows.map(row -> row.get(column.index()))
            .filter(value -> call.name().equals("array_agg") || !value.isNull());
    Comparator<Value> order = (left, right) -> ValueOrder.compareValues(type, left, right);
    List<Value> values = (call.distinct() ? inputs.distinct() : inputs).sorted(order).toList();
    if (call.name().equals("count")) {
      return Value.fromLong(values.size());
    }
    if (values.isEmpty()) {
      return Values.NULL;
    }
    return switch (call.name()) {
      case "min", "bool_and" -> values.getFirst();
      case "max", "bool_or" -> values.getLast();
      case "sum" -> computeSum(values, false, type, call.type());
      case "avg" -> computeSum(values, true, type, call.type());
      case "bit_xor" ->
          Value.fromLong(values.stream().mapToLong(Value::toLong).reduce(0, (a, b) -> a ^ b));
      case "array_agg" -> ArrayCodec.encodeArray(type, values);
      case "string_agg" ->
          Value.fromText(
              values.stream()
                  .map(Value::toText)
                  .collect(Collectors.joining(getConstant(call, 1).toText())));
      case "percentile_disc" ->
          values.get((int) Math.ceil(getConstant(call, 0).toDouble() * values.size()) - 1);
      case "mode" ->
          values.stream()
              .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
              .entrySet()
              .stream()
              .max(
                  Map.Entry.<Value, Long>comparingByValue()
                      .thenComparing(Map.Entry::getKey, order.reversed()))
              .orElseThrow()
              .getKey();
      default -> throw new IllegalArgumentException("no reference for name=" + call.name());
    };
  }

  private static Value getConstant(AggregateCall call, int index) {
    return ((Expression.Constant) call.arguments().get(index)).value();
  }

  private static Value computeSum(
      List<Value> values, boolean average, DataType type, DataType resultType) {
    int divisor = average ? values.size() : 1;
    BigDecimal sum = BigDecimal.ZERO;
    for (Value value : values) {
      sum =
          sum.add(
              type.isFloatingPoint()
                  ? new BigDecimal(value.toDouble())
                  : Decimals.toBigDecimal(value, type));
    }
    if (resultType.isFloatingPoint()) {
      return Value.fromDouble(sum.doubleValue() / divisor);
    }
    if (resultType.isInteger()) {
      return Value.fromLong(sum.longValueExact());
    }
    return Decimals.fromBigDecimal(
        average ? ReferenceDivision.divideNumbers(sum, BigDecimal.valueOf(divisor)) : sum,
        resultType);
  }
}
