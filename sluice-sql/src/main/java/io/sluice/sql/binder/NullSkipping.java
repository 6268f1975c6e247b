package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.SortKey;
import io.sluice.plan.WindowCall;
import io.sluice.plan.WindowCall.FrameBound;
import io.sluice.runtime.error.QueryException;
import java.util.List;
import java.util.Set;

/**
 * Lowers one call with IGNORE NULLS to ordinary window calls. A running count numbers the values of
 * the partition that are not NULL, and the call becomes a lookup by that number. No frame is
 * searched, however long its run of NULLs.
 */
final class NullSkipping {
  private static final Set<String> FUNCTION_NAMES =
      Set.of("lag", "lead", "first_value", "last_value", "nth_value");
  private static final WindowCall.Frame ROWS_SO_FAR = createFrame(WindowCall.BoundKind.CURRENT_ROW);
  private static final WindowCall.Frame WHOLE_PARTITION =
      createFrame(WindowCall.BoundKind.UNBOUNDED_FOLLOWING);

  private final WindowCalls windows;
  private final WindowCalls.Partitioning partitioning;
  private final WindowCalls.BoundCall call;
  private final Expression value;
  private final Expression hasValue;
  private final Expression valueCount;

  NullSkipping(
      WindowCalls windows, WindowCalls.Partitioning partitioning, WindowCalls.BoundCall call) {
    this.windows = windows;
    this.partitioning = partitioning;
    this.call = call;
    this.value = call.arguments().getFirst();
    this.hasValue = Expressions.createPredicate(FunctionNames.IS_NOT_NULL, value);
    this.valueCount = addCall(partitioning, ROWS_SO_FAR, "count", DataType.BIGINT, value);
  }

  static boolean appliesTo(String name) {
    return FUNCTION_NAMES.contains(name);
  }

  Expression lowerCall() {
    return switch (call.name()) {
      case "first_value" -> addFrameCall("min_by", value.type(), value, valueCount);
      case "last_value" -> addFrameCall("max_by", value.type(), value, valueCount);
      case "nth_value" -> lowerNthValue();
      default -> lowerOffset();
    };
  }

  private Expression lowerNthValue() {
    Expression ordinal = call.arguments().getLast();
    Expression number =
        createArithmetic(
            "+", addFrameCall("first_value", DataType.BIGINT, countEarlierValues()), ordinal);
    if (call.frame().exclusion() != WindowCall.Exclusion.NO_OTHERS) {
      throw QueryException.createUnsupported("nth_value with IGNORE NULLS and EXCLUDE");
    }
    // An ordinal below 1 is passed on, so that it raises the usual error.
    return createCase(
        createLessOrEqual(number, addFrameCall("last_value", DataType.BIGINT, valueCount)),
        findValue(2, createCase(isPositive(ordinal), number, ordinal)),
        Expressions.createNull(value.type()));
  }

  private Expression lowerOffset() {
    List<Expression> arguments = call.arguments();
    Expression zero = Expressions.createBigint(0);
    Expression offset = arguments.size() > 1 ? arguments.get(1) : Expressions.createBigint(1);
    Expression distance = call.name().equals("lag") ? createArithmetic("-", zero, offset) : offset;
    Expression number =
        createArithmetic(
            "+",
            distance,
            createCase(
                isPositive(distance),
                valueCount,
                createArithmetic("+", countEarlierValues(), Expressions.createBigint(1))));
    Expression found =
        findValue(
            1, createCase(isPositive(number), number, Expressions.createNull(DataType.BIGINT)));
    return Expressions.createCall(
        FunctionNames.CASE,
        value.type(),
        Expressions.createPredicate(FunctionNames.EQUAL, offset, zero),
        value,
        Expressions.createPredicate(FunctionNames.IS_NULL, offset),
        Expressions.createNull(value.type()),
        arguments.size() > 2
            ? Expressions.createCall(
                FunctionNames.COALESCE, value.type(), found, arguments.getLast())
            : found);
  }

  private Expression countEarlierValues() {
    return createCase(
        hasValue, createArithmetic("-", valueCount, Expressions.createBigint(1)), valueCount);
  }

  /**
   * Returns the partition's value with the one-based {@code number}, from a window that sorts NULLs
   * last. Those rows stay in the order of their lookups, which then read spilled blocks in turn.
   */
  private Expression findValue(int level, Expression number) {
    Expression key = createCase(hasValue, valueCount, Expressions.createNull(DataType.BIGINT));
    return addCall(
        new WindowCalls.Partitioning(
            partitioning.keys(),
            List.of(
                new BoundSortItem(key, false, false), new BoundSortItem(valueCount, false, false)),
            List.of(),
            level),
        WHOLE_PARTITION,
        "nth_value",
        value.type(),
        value,
        number);
  }

  private Expression addFrameCall(String name, DataType type, Expression... arguments) {
    // Peers must keep the order in which they were counted.
    SortKey position =
        SortKey.createAscending(addCall(partitioning, ROWS_SO_FAR, "row_number", DataType.BIGINT));
    return addCall(
        new WindowCalls.Partitioning(
            partitioning.keys(), partitioning.order(), List.of(position), 1),
        call.frame(),
        name,
        type,
        arguments);
  }

  private ColumnReference addCall(
      WindowCalls.Partitioning window,
      WindowCall.Frame frame,
      String name,
      DataType type,
      Expression... arguments) {
    return windows.addBoundCall(
        window, new WindowCalls.BoundCall(name, List.of(arguments), null, frame, type));
  }

  private static Expression createArithmetic(String operator, Expression left, Expression right) {
    return Expressions.createCall(operator, DataType.BIGINT, left, right);
  }

  private static Expression isPositive(Expression number) {
    return createLessOrEqual(Expressions.createBigint(1), number);
  }

  private static Expression createLessOrEqual(Expression left, Expression right) {
    return Expressions.createPredicate(FunctionNames.LESS_OR_EQUAL, left, right);
  }

  private static Expression createCase(
      Expression condition, Expression result, Expression otherwise) {
    return Expressions.createCall(FunctionNames.CASE, result.type(), condition, result, otherwise);
  }

  private static WindowCall.Frame createFrame(WindowCall.BoundKind end) {
    return new WindowCall.Frame(
        WindowCall.FrameUnit.ROWS,
        new FrameBound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
        new FrameBound(end, null));
  }
}
