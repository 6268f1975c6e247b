package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.convertType;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate as two: a lower one by finer keys, and an upper one that combines its results. A
 * DISTINCT call stays in the upper one, so its operands must be among the lower keys.
 */
final class AggregateSplit {
  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or");

  private final Aggregate aggregate;
  private final ColumnAllocator allocator;
  private final List<Assignment<AggregateCall>> lowerCalls = new ArrayList<>();
  private final List<Assignment<AggregateCall>> upperCalls = new ArrayList<>();
  private final List<Assignment<Expression>> results = new ArrayList<>();

  AggregateSplit(Aggregate aggregate, ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.allocator = allocator;
    aggregate
        .calls()
        .forEach(call -> results.add(new Assignment<>(call.column(), splitCall(call.value()))));
  }

  static boolean canSplit(Aggregate aggregate) {
    return aggregate.calls().stream().map(Assignment::value).allMatch(AggregateSplit::canSplitCall);
  }

  /** Like {@link #canSplit}, but accepts {@code count(DISTINCT)} too. */
  static boolean canSplitAroundDistinctCounts(Aggregate aggregate) {
    return aggregate.calls().stream()
        .map(Assignment::value)
        .allMatch(call -> canSplitCall(call) || call.name().equals("count"));
  }

  static Set<ColumnReference> listDistinctOperands(Aggregate aggregate) {
    return collectOperands(
        aggregate.calls().stream().filter(call -> call.value().distinct()).toList());
  }

  static Set<ColumnReference> listOperands(Aggregate aggregate) {
    return collectOperands(aggregate.calls());
  }

  private static Set<ColumnReference> collectOperands(List<Assignment<AggregateCall>> calls) {
    Set<ColumnReference> operands = new LinkedHashSet<>();
    for (Assignment<AggregateCall> call : calls) {
      call.value().arguments().forEach(argument -> Expressions.collectColumns(argument, operands));
      if (call.value().filter() != null) {
        operands.add(call.value().filter());
      }
    }
    return operands;
  }

  /** Returns the lower aggregate. {@code input} has the columns that the calls read. */
  Aggregate addLowerAggregate(LogicalPlan input, List<ColumnReference> keys) {
    return new Aggregate(input, keys, lowerCalls);
  }

  /** Returns the original's outputs. {@code input} has its keys and the lower one's results. */
  LogicalPlan addUpperAggregate(LogicalPlan input) {
    return Plans.addProject(new Aggregate(input, aggregate.keys(), upperCalls), results);
  }

  private static boolean canSplitCall(AggregateCall call) {
    return !call.distinct()
        && switch (call.name()) {
          case "count" -> true;
          case "sum", "avg" -> {
            DataType type = call.arguments().getFirst().type();
            yield type.isNumeric() && type.kind() != TypeKind.REAL;
          }
          default -> IDEMPOTENT_FUNCTIONS.contains(call.name());
        };
  }

  /** Returns the value of {@code call} in terms of the upper aggregate's results. */
  private Expression splitCall(AggregateCall call) {
    if (call.distinct()) {
      upperCalls.add(new Assignment<>(allocator.allocateColumn(call.type()), call));
      return upperCalls.getLast().column();
    }
    if (call.name().equals("sum")) {
      return convertType(addSums(call), call.type());
    }
    if (call.name().equals("count")) {
      // An outer join between the two aggregates may leave a group without any lower count.
      return Expressions.createCall(
          FunctionNames.COALESCE,
          call.type(),
          convertType(addCalls(call, "count", "sum"), call.type()),
          Expressions.createBigint(0));
    }
    if (!call.name().equals("avg")) {
      return addCalls(call, call.name(), call.name());
    }
    return call.type().isFloatingPoint()
        ? addCalls(call, AggregateCatalog.UNROUNDED_SUM, AggregateCatalog.MERGED_AVG)
        : Expressions.createCall("/", call.type(), addSums(call), addCalls(call, "count", "sum"));
  }

  /** The lower sums of floating-point values stay exact, so that the total is rounded once. */
  private ColumnReference addSums(AggregateCall call) {
    return call.type().isFloatingPoint()
        ? addCalls(call, AggregateCatalog.UNROUNDED_SUM, AggregateCatalog.MERGED_SUM)
        : addCalls(call, "sum", "sum");
  }

  private ColumnReference addCalls(AggregateCall call, String lowerName, String upperName) {
    return addCall(
        upperCalls,
        upperName,
        List.of(addCall(lowerCalls, lowerName, call.arguments(), call.filter())),
        null);
  }

  private ColumnReference addCall(
      List<Assignment<AggregateCall>> calls,
      String name,
      List<Expression> arguments,
      @Nullable ColumnReference filter) {
    calls.add(assignCall(name, arguments, filter, allocator));
    return calls.getLast().column();
  }

  /** Returns a call of the aggregate function {@code name} with a new result column. */
  static Assignment<AggregateCall> assignCall(
      String name,
      List<Expression> arguments,
      @Nullable ColumnReference filter,
      ColumnAllocator allocator) {
    DataType type =
        AggregateCatalog.resolveSignature(name, Expressions.getTypes(arguments), List.of())
            .resultType();
    return new Assignment<>(
        allocator.allocateColumn(type),
        new AggregateCall(name, arguments, false, filter, List.of(), type));
  }
}
