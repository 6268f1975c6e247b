package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.function.comparison.Comparison;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operation on {@code numeric} values, each of which has its own scale. Nested operations pass
 * each other {@link NumericRows}, and even the outermost result is encoded only on demand. All
 * branches of a conditional are computed. After a failed row or an error, the general evaluator
 * takes over.
 */
final class NumericEvaluator extends Evaluator {
  private static final int ROWS_PER_WORK_STEP = 4;

  enum Operation {
    WIDENING,
    SUM,
    DIFFERENCE,
    PRODUCT,
    QUOTIENT,
    GREATEST,
    LEAST,
    CONDITIONAL,
    COMPARISON,
    DOUBLE_CONVERSION
  }

  private final Operation operation;
  private final CompiledExpression general;
  private final Evaluator[] conditions;
  private final Evaluator[] operands;
  private final NumericRows numbers;
  private final FlatVector result;
  private @Nullable Evaluator fallback;
  private int[] selectedRows = {};

  private NumericEvaluator(
      Operation operation,
      CompiledExpression general,
      List<CompiledExpression> conditions,
      List<CompiledExpression> operands,
      EvaluationContext context) {
    super(general, context);
    this.operation = operation;
    this.general = general;
    this.conditions = CompiledExpression.createEvaluators(conditions, context);
    this.operands = CompiledExpression.createEvaluators(operands, context);
    this.numbers = new NumericRows(context);
    this.result = context.createBuffer(general.getType());
  }

  /** Returns {@code general}, the compiled call of these operands, or a faster equivalent. */
  static CompiledExpression accelerateCall(
      CompiledExpression general,
      List<CompiledExpression> conditions,
      List<CompiledExpression> operands) {
    Operation operation = findOperation((Call) general.getSource());
    if (operation == null
        || general.getColumnIndexes().length == 0
        || !operands.stream().allMatch(operand -> isExact(operand.getType()))) {
      return general;
    }
    return new CompiledExpression(
        general.getSource(),
        general.getColumnIndexes(),
        false,
        general.isSpeculable(),
        (_, context) ->
            context.unpacksNumerics
                ? new NumericEvaluator(operation, general, conditions, operands, context)
                : general.createEvaluator(context));
  }

  /** Returns whether {@code call} is a {@code numeric} that costs less than a cache of it. */
  static boolean isLinearArithmetic(Call call) {
    return call.type().equals(DataType.NUMERIC)
        && findOperation(call) != null
        && !hasQuotient(call);
  }

  private static boolean hasQuotient(Expression expression) {
    return expression instanceof Call call
        && (call.name().equals("/")
            || call.arguments().stream().anyMatch(NumericEvaluator::hasQuotient));
  }

  private static @Nullable Operation findOperation(Call call) {
    if (call.arguments().isEmpty()) {
      return null;
    }
    if (!call.type().equals(DataType.NUMERIC)) {
      if (!call.getArgument(0).type().equals(DataType.NUMERIC)) {
        return null;
      }
      if (call.name().equals(FunctionNames.CAST)) {
        return call.type().equals(DataType.DOUBLE) ? Operation.DOUBLE_CONVERSION : null;
      }
      return Comparison.findBySymbol(call.name()) == null ? null : Operation.COMPARISON;
    }
    boolean isBinary = call.arguments().size() == 2;
    return switch (call.name()) {
      case FunctionNames.CAST -> isExact(call.getArgument(0).type()) ? Operation.WIDENING : null;
      case "+" -> isBinary ? Operation.SUM : null;
      case "-" -> isBinary ? Operation.DIFFERENCE : null;
      case "*" -> Operation.PRODUCT;
      case "/" -> Operation.QUOTIENT;
      case "greatest" -> Operation.GREATEST;
      case "least" -> Operation.LEAST;
      case FunctionNames.CASE, FunctionNames.COALESCE -> Operation.CONDITIONAL;
      default -> null;
    };
  }

  /** Returns whether {@code expression} is worth computing for rows that do not need it. */
  static boolean isCheap(Expression expression) {
    return !(expression instanceof Call call)
        || ((findOperation(call) != null || ExpressionCompiler.isCheapOperator(call))
            && call.arguments().stream().allMatch(NumericEvaluator::isCheap));
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (fallback == null) {
      try {
        if (tryWriteResult(evaluateNumbers(batch), batch.getRowCount())) {
          ExpressionCounters.UNPACKED_NUMERIC_BATCHES.increment();
          return result;
        }
      } catch (QueryException exception) {
        context.rethrowResourceError(exception);
      }
      ExpressionCounters.REJECTED_NUMERIC_BATCHES.increment();
      context.unpacksNumerics = false;
      fallback = general.createEvaluator(context);
    }
    return fallback.evaluate(batch);
  }

  @Override
  NumericRows evaluateNumbers(Batch batch) {
    int rowCount = batch.getRowCount();
    if (operation == Operation.CONDITIONAL) {
      overlayBranches(batch);
      return numbers;
    }
    NumericRows first = operands[0].evaluateNumbers(batch);
    if (operands.length == 1) {
      return first;
    }
    if (operation == Operation.GREATEST || operation == Operation.LEAST) {
      numbers.copyRows(first, rowCount);
    } else {
      numbers.resetRows(rowCount);
    }
    for (int index = 1; index < operands.length; index++) {
      NumericRows other = operands[index].evaluateNumbers(batch);
      context.chargeWork(
          operation == Operation.QUOTIENT ? rowCount : rowCount / ROWS_PER_WORK_STEP);
      switch (operation) {
        case SUM -> numbers.addRows(first, other, 1);
        case DIFFERENCE -> numbers.addRows(first, other, -1);
        case PRODUCT -> numbers.multiplyRows(first, other);
        case QUOTIENT -> numbers.divideRows(first, other);
        case GREATEST -> numbers.keepExtrema(other, 1);
        case LEAST -> numbers.keepExtrema(other, -1);
        default -> numbers.compareRows(first, other);
      }
    }
    return numbers;
  }

  private static boolean isExact(DataType type) {
    return type.isInteger() || type.isDecimal();
  }

  /** Starts with the last branch, and lets each earlier one replace the rows that choose it. */
  private void overlayBranches(Batch batch) {
    int rowCount = batch.getRowCount();
    selectedRows = reserveLength(selectedRows, rowCount);
    numbers.copyRows(operands[operands.length - 1].evaluateNumbers(batch), rowCount);
    for (int index = operands.length - 2; index >= 0; index--) {
      NumericRows branch = operands[index].evaluateNumbers(batch);
      context.chargeWork(rowCount / ROWS_PER_WORK_STEP);
      numbers.replaceRows(
          branch,
          selectedRows,
          conditions.length == 0
              ? branch.listNonNullRows(selectedRows, rowCount)
              : conditions[index].selectRows(batch, selectedRows));
    }
  }

  private boolean tryWriteResult(NumericRows rows, int rowCount) {
    if (result instanceof BytesVector encoded) {
      encoded.clear();
      encoded.extendRows(rowCount);
      rows.deferRows(encoded);
      return rows.tryWriteNulls(encoded);
    }
    Int64Vector words = (Int64Vector) result;
    long[] values = words.resetRows(rowCount);
    if (operation == Operation.COMPARISON) {
      Comparison comparison =
          Objects.requireNonNull(Comparison.findBySymbol(((Call) general.getSource()).name()));
      for (int row = 0; row < rowCount; row++) {
        values[row] = comparison.testOrder(rows.getOrder(row));
      }
      words.setBounds(0, 1);
    } else {
      for (int row = 0; row < rowCount; row++) {
        values[row] = Double.doubleToRawLongBits(rows.convertToDouble(row));
      }
    }
    return rows.tryWriteNulls(words);
  }
}
