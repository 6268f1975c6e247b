package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.convertType;
import static io.sluice.plan.Expressions.createCall;
import static io.sluice.plan.Expressions.createPredicate;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.DecimalTypes;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
import io.sluice.sql.logical.LogicalPlan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code sum} and {@code avg} of a {@code numeric} such as {@code price * (1 -
 * coalesce(discount, 0))}, whose scale depends on the row, at its greatest scale. The sum is then
 * given the greatest scale that its rows would have had, which drops only zeros.
 */
final class MixedScaleSums {
  /** The expression of a scale repeats parts of the value's. */
  private static final int MAX_NODE_COUNT = 200;

  private static final Set<String> OPERATIONS =
      Set.of("+", "-", "*", "greatest", "least", FunctionNames.CASE, FunctionNames.COALESCE);

  private final Map<ColumnReference, Expression> definitions = new HashMap<>();
  private final Function<Expression, @Nullable Value> constantReader;
  private final ColumnAllocator allocator;
  private final List<Assignment<Expression>> inputs = new ArrayList<>();
  private final List<Assignment<Expression>> filters = new ArrayList<>();
  private final List<Assignment<AggregateCall>> calls = new ArrayList<>();

  /** A number as a decimal of a fixed scale, and the integer that is its own scale. */
  private record Term(Expression value, Expression scale) {}

  private MixedScaleSums(
      Function<Expression, @Nullable Value> constantReader, ColumnAllocator allocator) {
    this.constantReader = constantReader;
    this.allocator = allocator;
  }

  /** Rewrites {@code plan}, which has no correlation. */
  static LogicalPlan fixScales(
      LogicalPlan plan,
      Function<Expression, @Nullable Value> constantReader,
      ColumnAllocator allocator) {
    LogicalPlan node =
        PlanRewriter.mapInputs(plan, input -> fixScales(input, constantReader, allocator));
    return node instanceof LogicalPlan.Aggregate aggregate
            && aggregate.calls().stream()
                .map(Assignment::value)
                .anyMatch(MixedScaleSums::sumsNumerics)
        ? new MixedScaleSums(constantReader, allocator).rewriteAggregate(aggregate)
        : node;
  }

  private static boolean sumsNumerics(AggregateCall call) {
    return (call.name().equals("sum") || call.name().equals("avg"))
        && !call.distinct()
        && call.arguments().getFirst().type().equals(DataType.NUMERIC);
  }

  private LogicalPlan rewriteAggregate(LogicalPlan.Aggregate aggregate) {
    Plans.collectDefinitions(aggregate.input(), definitions);
    List<Assignment<Expression>> results = new ArrayList<>();
    for (Assignment<AggregateCall> assignment : aggregate.calls()) {
      AggregateCall call = assignment.value();
      Expression argument =
          sumsNumerics(call)
              ? Plans.substituteColumns(call.arguments().getFirst(), definitions)
              : null;
      if (argument != null
          && !Expressions.isVolatile(argument)
          && isSeparable(argument)
          && separateScale(argument) instanceof Term term) {
        results.add(new Assignment<>(assignment.column(), createResult(call, term)));
      } else {
        calls.add(assignment);
      }
    }
    if (results.isEmpty()) {
      return aggregate;
    }
    LogicalPlan input = Plans.addProject(Plans.addProject(aggregate.input(), inputs), filters);
    return Plans.addProject(new LogicalPlan.Aggregate(input, aggregate.keys(), calls), results);
  }

  private Expression createResult(AggregateCall call, Term term) {
    ColumnReference value = addColumn(inputs, term.value());
    Expression scale = term.scale();
    if (!(scale instanceof Expression.Constant)) {
      Expression isSummed = createPredicate(FunctionNames.IS_NOT_NULL, value);
      scale =
          addCall(
              "max",
              addColumn(inputs, scale),
              addColumn(
                  filters,
                  call.filter() == null
                      ? isSummed
                      : createPredicate(FunctionNames.AND, call.filter(), isSummed)));
    }
    Expression sum =
        createCall(
            "round",
            DataType.NUMERIC,
            convertType(addCall("sum", value, call.filter()), DataType.NUMERIC),
            scale);
    return call.name().equals("sum")
        ? sum
        : createCall(
            "/",
            DataType.NUMERIC,
            sum,
            convertType(addCall("count", value, call.filter()), DataType.NUMERIC));
  }

  /** Tests the operations first, so that literals are hardly ever pinned in vain. */
  private static boolean isSeparable(Expression number) {
    if (!number.type().equals(DataType.NUMERIC)) {
      return number.type().isInteger() || number.type().isDecimal();
    }
    return number instanceof Call call
        ? (OPERATIONS.contains(call.name()) || call.name().equals(FunctionNames.CAST))
            && listNumbers(call).stream().allMatch(MixedScaleSums::isSeparable)
        : !(number instanceof ColumnReference);
  }

  /** Returns the arguments of {@code call} other than the conditions of a CASE. */
  private static List<Expression> listNumbers(Call call) {
    return call.arguments().stream()
        .filter(argument -> !argument.type().equals(DataType.BOOLEAN))
        .toList();
  }

  /** Returns null if a literal is a placeholder, or if 38 digits do not suffice. */
  private @Nullable Term separateScale(Expression number) {
    if (!number.type().equals(DataType.NUMERIC)) {
      return new Term(
          convertType(number, DecimalTypes.convertToDecimal(number.type())),
          createScale(number.type().scale()));
    }
    if (!(number instanceof Call call)) {
      return separateLiteral(
          number instanceof Expression.Constant constant
              ? constant.value()
              : constantReader.apply(number));
    }
    List<Term> terms = new ArrayList<>();
    for (Expression argument : listNumbers(call)) {
      Term term = separateScale(argument);
      if (term == null) {
        return null;
      }
      terms.add(term);
    }
    Term term = terms.isEmpty() ? null : combineTerms(call, terms);
    return term != null
            && term.value().type().kind() == TypeKind.DECIMAL
            && Expressions.countNodes(term.scale()) <= MAX_NODE_COUNT
        ? term
        : null;
  }

  private static @Nullable Term separateLiteral(@Nullable Value value) {
    if (value == null || value.isNull()) {
      return value == null
          ? null
          : new Term(Expressions.createNull(DataType.createDecimal(1, 0)), createScale(0));
    }
    BigDecimal number = Decimals.toBigDecimal(value, DataType.NUMERIC);
    DataType type =
        DecimalTypes.createExactType(
            Math.max(0, number.precision() - number.scale()), number.scale());
    return type.kind() == TypeKind.DECIMAL
        ? new Term(
            new Expression.Constant(Decimals.fromBigDecimal(number, type), type),
            createScale(type.scale()))
        : null;
  }

  private static Term combineTerms(Call call, List<Term> terms) {
    Term first = terms.getFirst();
    Term last = terms.getLast();
    if (terms.size() == 1) {
      return call.name().equals("-")
          ? new Term(createCall("-", first.value().type(), first.value()), first.scale())
          : first;
    }
    return switch (call.name()) {
      case "+", "-" ->
          new Term(
              createCall(
                  call.name(),
                  DecimalTypes.getSumType(first.value().type(), last.value().type()),
                  first.value(),
                  last.value()),
              combineScales("greatest", first.scale(), last.scale()));
      case "*" ->
          new Term(
              createCall(
                  "*",
                  DecimalTypes.getProductType(first.value().type(), last.value().type()),
                  first.value(),
                  last.value()),
              combineScales("+", first.scale(), last.scale()));
      default -> selectTerm(call, terms);
    };
  }

  /** Returns the term of a call that selects one of its arguments. */
  private static Term selectTerm(Call call, List<Term> terms) {
    DataType type =
        terms.stream()
            .map(term -> term.value().type())
            .reduce(DecimalTypes::getComparedType)
            .orElseThrow();
    List<Expression> values = terms.stream().map(term -> convertType(term.value(), type)).toList();
    List<Expression> arguments = new ArrayList<>(call.arguments());
    boolean isCase = call.name().equals(FunctionNames.CASE);
    for (int index = 0; index < values.size(); index++) {
      arguments.set(
          isCase ? Math.min(2 * index + 1, arguments.size() - 1) : index, values.get(index));
    }
    Expression value = new Call(call.name(), arguments, type);
    List<Expression> scales = new ArrayList<>();
    for (int index = 0; index < terms.size() - 1; index++) {
      // Of equal extrema, the first is the result.
      scales.add(
          isCase
              ? call.getArgument(2 * index)
              : call.name().equals(FunctionNames.COALESCE)
                  ? createPredicate(FunctionNames.IS_NOT_NULL, terms.get(index).value())
                  : createPredicate(FunctionNames.EQUAL, values.get(index), value));
      scales.add(terms.get(index).scale());
    }
    scales.add(terms.getLast().scale());
    return new Term(value, new Call(FunctionNames.CASE, scales, DataType.INTEGER));
  }

  private static Expression combineScales(String name, Expression first, Expression second) {
    return first instanceof Expression.Constant(Value.Int64(long left), _)
            && second instanceof Expression.Constant(Value.Int64(long right), _)
        ? createScale(name.equals("+") ? left + right : Math.max(left, right))
        : createCall(name, DataType.INTEGER, first, second);
  }

  private static Expression createScale(long scale) {
    return new Expression.Constant(new Value.Int64(scale), DataType.INTEGER);
  }

  private ColumnReference addColumn(List<Assignment<Expression>> assignments, Expression value) {
    assignments.add(new Assignment<>(allocator.allocateColumn(value.type()), value));
    return assignments.getLast().column();
  }

  private ColumnReference addCall(
      String name, Expression argument, @Nullable ColumnReference filter) {
    calls.add(AggregateSplit.assignCall(name, List.of(argument), filter, allocator));
    return calls.getLast().column();
  }
}
