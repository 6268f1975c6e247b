package io.sluice.plan;

import io.sluice.columnar.DataType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate function over a group.
 *
 * @param arguments columns, or row-independent expressions such as a delimiter; none for {@code
 *     count(*)}. For an ordered-set aggregate these are the direct arguments, such as the fraction
 * @param distinct whether duplicate argument values count once
 * @param filter the boolean column of the FILTER clause
 * @param orderKeys the ORDER BY or WITHIN GROUP order. The arguments break remaining ties
 */
public record AggregateCall(
    String name,
    List<Expression> arguments,
    boolean distinct,
    Expression.@Nullable ColumnReference filter,
    List<SortKey> orderKeys,
    DataType type) {

  /** Returns this call with {@code mapper}, which maps columns to columns, on each expression. */
  public AggregateCall mapExpressions(UnaryOperator<Expression> mapper) {
    return new AggregateCall(
        name,
        arguments.stream().map(mapper).toList(),
        distinct,
        filter == null ? null : (Expression.ColumnReference) mapper.apply(filter),
        orderKeys.stream()
            .map(key -> key.withColumn((Expression.ColumnReference) mapper.apply(key.column())))
            .toList(),
        type);
  }

  /** Creates a call without DISTINCT, FILTER or ORDER BY. */
  public static AggregateCall createPlain(String name, DataType type, Expression... arguments) {
    return new AggregateCall(name, List.of(arguments), false, null, List.of(), type);
  }

  public AggregateCall withOrderKeys(List<SortKey> keys) {
    return new AggregateCall(name, arguments, distinct, filter, keys, type);
  }

  public AggregateCall withType(DataType resultType) {
    return new AggregateCall(name, arguments, distinct, filter, orderKeys, resultType);
  }

  public AggregateCall withoutDistinct() {
    return new AggregateCall(name, arguments, false, filter, orderKeys, type);
  }
}
