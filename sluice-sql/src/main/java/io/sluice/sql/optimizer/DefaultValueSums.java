package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;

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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Separates the default from {@code sum} and {@code avg} of {@code coalesce(amount, 0)} or {@code
 * CASE WHEN condition THEN amount ELSE 0 END}. Such branches have different scales, so each row
 * would become a {@code numeric} with a scale of its own. Instead the amounts are summed at their
 * fixed scale, and each group adds the default times the number of its other rows.
 */
final class DefaultValueSums {
  private static final Expression ZERO = Expressions.createBigint(0);

  private final ColumnAllocator allocator;
  private final Map<Expression, Assignment<Expression>> inputs = new LinkedHashMap<>();
  private final Map<AggregateCall, Assignment<AggregateCall>> addedCalls = new LinkedHashMap<>();

  private DefaultValueSums(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** Rewrites {@code plan}, which has no correlation. */
  static LogicalPlan separateDefaults(LogicalPlan plan, ColumnAllocator allocator) {
    LogicalPlan rewritten =
        PlanRewriter.mapInputs(plan, input -> separateDefaults(input, allocator));
    if (!(rewritten instanceof LogicalPlan.Aggregate aggregate)) {
      return rewritten;
    }
    Map<ColumnReference, Expression> definitions =
        ConditionalAggregation.collectInputDefinitions(aggregate);
    DefaultValueSums rewrite = new DefaultValueSums(allocator);
    List<Assignment<AggregateCall>> calls = new ArrayList<>();
    List<Assignment<Expression>> results = new ArrayList<>();
    for (Assignment<AggregateCall> assignment : aggregate.calls()) {
      AggregateCall call = assignment.value();
      if ((call.name().equals("sum") || call.name().equals("avg"))
          && !call.distinct()
          && call.filter() == null
          && definitions.get(call.arguments().getFirst()) instanceof Expression.Call branches
          && findFixedScaleBranch(branches) instanceof Expression amount) {
        results.add(
            new Assignment<>(
                assignment.column(),
                rewrite.createResult(call.name().equals("avg"), branches, amount)));
      } else {
        calls.add(assignment);
      }
    }
    if (results.isEmpty()) {
      return aggregate;
    }
    calls.addAll(rewrite.addedCalls.values());
    LogicalPlan input = Plans.addProject(aggregate.input(), List.copyOf(rewrite.inputs.values()));
    return Plans.addProject(new LogicalPlan.Aggregate(input, aggregate.keys(), calls), results);
  }

  /**
   * Returns the first of two branches without its cast, if the second is a literal or parameter.
   */
  private static @Nullable Expression findFixedScaleBranch(Expression.Call branches) {
    List<Expression> arguments = branches.arguments();
    boolean hasTwoBranches =
        arguments.size() == 2
            ? branches.name().equals(FunctionNames.COALESCE)
            : arguments.size() == 3 && branches.name().equals(FunctionNames.CASE);
    return hasTwoBranches
            && branches.type().equals(DataType.NUMERIC)
            && !Expressions.isVolatile(branches)
            && (arguments.getLast() instanceof Expression.Parameter
                || arguments.getLast() instanceof Expression.Constant)
            && arguments.get(arguments.size() - 2) instanceof Expression.Call cast
            && cast.name().equals(FunctionNames.CAST)
            && cast.type().equals(DataType.NUMERIC)
            && (cast.getArgument(0).type().kind() == TypeKind.DECIMAL
                || cast.getArgument(0).type().isInteger())
        ? cast.getArgument(0)
        : null;
  }

  private Expression createResult(boolean isAverage, Expression.Call branches, Expression amount) {
    Expression defaultValue = castToNumeric(branches.arguments().getLast());
    ColumnReference condition =
        branches.name().equals(FunctionNames.CASE) ? addInput(branches.getArgument(0)) : null;
    // A computed amount may fail in the rows that the condition excludes.
    ColumnReference amounts =
        addInput(
            condition == null || amount instanceof ColumnReference
                ? amount
                : createCall(
                    FunctionNames.CASE,
                    amount.type(),
                    branches.getArgument(0),
                    amount,
                    Expressions.createNull(amount.type())));
    Expression defaultCount =
        createCall(
            "-",
            DataType.BIGINT,
            addCall("count", null),
            condition == null ? addCall("count", null, amounts) : addCall("count", condition));
    Expression amountSum = castToNumeric(addCall("sum", condition, amounts));
    Expression defaultSum =
        createCall(
            FunctionNames.CASE,
            DataType.NUMERIC,
            createPredicate(FunctionNames.GREATER, defaultCount, ZERO),
            createCall("*", DataType.NUMERIC, defaultValue, castToNumeric(defaultCount)),
            Expressions.createNull(DataType.NUMERIC));
    Expression sum =
        createCall(
            FunctionNames.COALESCE,
            DataType.NUMERIC,
            createCall("+", DataType.NUMERIC, amountSum, defaultSum),
            amountSum,
            defaultSum);
    if (!isAverage) {
      return sum;
    }
    Expression valueCount =
        createCall(
            "+",
            DataType.BIGINT,
            addCall("count", condition, amounts),
            createCall(
                FunctionNames.CASE,
                DataType.BIGINT,
                createPredicate(FunctionNames.IS_NULL, defaultValue),
                ZERO,
                defaultCount));
    return createCall("/", DataType.NUMERIC, sum, castToNumeric(valueCount));
  }

  private ColumnReference addInput(Expression value) {
    return value instanceof ColumnReference column
        ? column
        : inputs
            .computeIfAbsent(
                value, _ -> new Assignment<>(allocator.allocateColumn(value.type()), value))
            .column();
  }

  private ColumnReference addCall(
      String name, @Nullable ColumnReference filter, Expression... arguments) {
    List<Expression> values = List.of(arguments);
    DataType type =
        AggregateCatalog.resolveSignature(name, Expressions.getTypes(values), List.of())
            .resultType();
    return addedCalls
        .computeIfAbsent(
            new AggregateCall(name, values, false, filter, List.of(), type),
            call -> new Assignment<>(allocator.allocateColumn(type), call))
        .column();
  }

  private static Expression castToNumeric(Expression number) {
    return number.type().equals(DataType.NUMERIC)
        ? number
        : createCall(FunctionNames.CAST, DataType.NUMERIC, number);
  }
}
