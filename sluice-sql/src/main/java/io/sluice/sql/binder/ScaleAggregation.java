package io.sluice.sql.binder;

import static io.sluice.sql.binder.DecimalScales.isArray;

import io.sluice.columnar.DataType;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.function.number.ScaleFunctions;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.WindowCall;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds the calls that compute the companions of {@link DecimalScales} to one aggregate or window.
 */
final class ScaleAggregation {
  /** The functions whose result consists of values of their operands. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of(
          "min",
          "max",
          "any_value",
          "min_by",
          "max_by",
          "mode",
          "percentile_disc",
          "array_agg",
          AggregateCatalog.FIRST_ELEMENT,
          AggregateCatalog.FIRST_NON_NULL,
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private final BindContext context;
  private final DecimalScales scales;
  private final PlanBuilder input;

  ScaleAggregation(BindContext context, DecimalScales scales, LogicalPlan input) {
    this.context = context;
    this.scales = scales;
    this.input = new PlanBuilder(context, input);
  }

  LogicalPlan extendAggregate(LogicalPlan.Aggregate aggregate) {
    List<Assignment<AggregateCall>> calls = new ArrayList<>(aggregate.calls());
    for (int index = 0; index < aggregate.calls().size(); index++) {
      ColumnReference column = calls.get(index).column();
      AggregateCall call = calls.get(index).value();
      List<Expression> operands =
          AggregateCatalog.isOrderedSet(call.name())
              ? List.of(call.orderKeys().getFirst().column())
              : call.arguments();
      if (call.name().startsWith("json")) {
        calls.set(index, new Assignment<>(column, call.mapExpressions(convertToNumbers(operands))));
      } else if (findSumOperand(call.name(), operands) instanceof Expression scale) {
        AggregateCall maximum =
            new AggregateCall("max", List.of(scale), false, call.filter(), List.of(), scale.type());
        scales.defineCompanion(column, addCall(calls, maximum, scale.type()));
      } else {
        repeatSelection(
            call.name(),
            operands,
            column,
            (mapper, type) -> addCall(calls, call.mapExpressions(mapper).withType(type), type));
      }
    }
    for (ColumnReference key : aggregate.keys()) {
      if (scales.findCompanion(key) instanceof Expression companion) {
        DataType type = companion.type();
        AggregateCall minimum =
            AggregateCall.createPlain("min", type, input.projectExpression(companion));
        // A grouping set may omit the key.
        scales.defineCompanion(
            key, DecimalScales.restrictCompanion(key, addCall(calls, minimum, type)));
      }
    }
    return new LogicalPlan.Aggregate(input.buildPlan(), aggregate.keys(), calls);
  }

  LogicalPlan extendWindow(LogicalPlan.Window window) {
    List<Assignment<WindowCall>> calls = new ArrayList<>(window.calls());
    for (int index = 0; index < window.calls().size(); index++) {
      ColumnReference column = calls.get(index).column();
      WindowCall call = calls.get(index).value();
      if (call.name().startsWith("json")) {
        calls.set(
            index,
            new Assignment<>(
                column, mapArguments(call, convertToNumbers(call.arguments()), call.type())));
      } else if (findSumOperand(call.name(), call.arguments()) instanceof Expression scale) {
        WindowCall maximum =
            new WindowCall("max", List.of(scale), call.filter(), call.frame(), scale.type());
        scales.defineCompanion(column, addCall(calls, maximum, scale.type()));
      } else {
        repeatSelection(
            call.name(),
            call.arguments(),
            column,
            (mapper, type) -> addCall(calls, mapArguments(call, mapper, type), type));
      }
    }
    return new LogicalPlan.Window(
        input.buildPlan(), window.partitionKeys(), window.orderKeys(), window.tieBreakers(), calls);
  }

  private static WindowCall mapArguments(
      WindowCall call, UnaryOperator<Expression> mapper, DataType type) {
    return new WindowCall(
        call.name(),
        call.arguments().stream().map(mapper).toList(),
        call.filter(),
        call.frame(),
        type);
  }

  /** Returns the mapper that replaces those of {@code operands} that have a companion. */
  private UnaryOperator<Expression> convertToNumbers(List<Expression> operands) {
    return value ->
        operands.contains(value) && scales.hasCompanion(value)
            ? input.projectExpression(scales.convertToNumbers(value))
            : value;
  }

  /** For a sum of values with their own scales, returns the column of those scales. */
  private @Nullable Expression findSumOperand(String name, List<Expression> operands) {
    return name.equals("sum") && scales.hasOwnScale(operands.getFirst())
        ? input.projectExpression(scales.restrictScale(operands.getFirst()))
        : null;
  }

  /**
   * Derives the companion of {@code result} from the same call on a form of the operands that
   * includes their scales and has their order.
   *
   * @param caller adds that call, given a mapper of its operands and its type
   */
  private void repeatSelection(
      String name,
      List<Expression> operands,
      ColumnReference result,
      BiFunction<UnaryOperator<Expression>, DataType, ColumnReference> caller) {
    if (!SELECTING_FUNCTIONS.contains(name)
        || !DecimalScales.hasDecimals(result)
        || operands.stream().noneMatch(scales::hasCompanion)) {
      return;
    }
    TypeResolver types = context.getTypes();
    // Packed values compare much faster than jsonb, but 1.0 and 1.00 are not equal among them.
    boolean packs = !isArray(result) && !name.equals("mode");
    ColumnReference selected =
        caller.apply(
            value ->
                !operands.contains(value) || !DecimalScales.hasDecimals(value)
                    ? value
                    : input.projectExpression(
                        packs && !isArray(value)
                            ? types.resolveCall(
                                ScaleFunctions.PACK_SCALE, value, scales.buildCompanion(value))
                            : scales.convertToNumbers(value)),
            packs ? ScaleFunctions.PACKED_TYPE : result.type().withScalarType(DataType.JSONB));
    scales.defineCompanion(
        result,
        packs
            ? types.resolveCall(ScaleFunctions.UNPACK_SCALE, selected)
            : isArray(result) ? selected : scales.parseScale(selected));
  }

  private <T> ColumnReference addCall(List<Assignment<T>> calls, T call, DataType type) {
    calls.add(new Assignment<>(context.allocateColumn(type), call));
    return calls.getLast().column();
  }
}
