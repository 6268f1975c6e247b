package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.RowKernels;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Presents integers or dates in a small range as the codes of a dictionary, so that a costly
 * expression of them is evaluated once for each value.
 */
final class IntegerRangeEvaluator extends Evaluator {
  private static final int MAX_VALUE_COUNT = 1 << 16;
  private static final int MIN_ROWS_PER_VALUE = 3;

  /** On fixed-width values, these cost less than a lookup. */
  private static final Set<String> CHEAP_FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "abs",
          "least",
          "greatest",
          "nullif",
          FunctionNames.CAST,
          FunctionNames.CASE,
          FunctionNames.COALESCE);

  private final Evaluator perCodeEvaluator;
  private final int columnIndex;
  private final Batch encodedBatch;
  private final DictionaryVector encoded = context.createCodeBuffer();

  /** Has NULL, and then the values from {@link #lowerBound} to {@link #upperBound}. */
  private @Nullable Dictionary dictionary;

  private long lowerBound = Long.MAX_VALUE;
  private long upperBound = Long.MIN_VALUE;
  private long seenRowCount;

  IntegerRangeEvaluator(
      CompiledExpression expression, EvaluationContext context, Evaluator perCodeEvaluator) {
    super(expression, context);
    this.perCodeEvaluator = perCodeEvaluator;
    this.columnIndex = expression.getColumnIndexes()[0];
    this.encodedBatch = new Batch(columnIndex + 1);
    encodedBatch.setColumn(columnIndex, encoded);
  }

  /** Returns whether this evaluator suits {@code call}, which reads one column. */
  static boolean acceptsCall(Call call) {
    DataType type = Expressions.collectColumns(call).iterator().next().type();
    return (type.isInteger() || type.equals(DataType.DATE)) && isCostly(call);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (!(batch.getColumn(columnIndex) instanceof Int64Vector column) || !tryCoverRows(column)) {
      return perCodeEvaluator.evaluate(batch);
    }
    int rowCount = batch.getRowCount();
    int[] codes = encoded.resetRows(Objects.requireNonNull(dictionary), rowCount);
    long[] values = column.getValues();
    int bias = (int) lowerBound - 1;
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (int) values[row] - bias;
    }
    if (column.mayHaveNulls()) {
      RowKernels.clearFlaggedRows(column.getNulls(), rowCount, codes);
    }
    encodedBatch.setRowCount(rowCount);
    return perCodeEvaluator.evaluate(encodedBatch);
  }

  private static boolean isCostly(Expression expression) {
    if (!(expression instanceof Call call) || Expressions.isRowIndependent(call)) {
      return false;
    }
    DataType type = call.type();
    return type.getLayout() == Layout.BYTES
        || !(CHEAP_FUNCTIONS.contains(call.name())
            || type.isInteger()
            || type.equals(DataType.BOOLEAN))
        || call.arguments().stream().anyMatch(IntegerRangeEvaluator::isCostly);
  }

  /** Sorted rows are left to the kernels, which return their runs. */
  private boolean tryCoverRows(Int64Vector column) {
    long low = column.getLowerBound();
    long high = column.getUpperBound();
    if (low != (int) low
        || high != (int) high
        || low > high
        || context.getResumableRowId() != EvaluationContext.NOT_RESUMABLE
        || (column.findDeferredRows() instanceof DeferredRows rows && rows.isSorted())) {
      return false;
    }
    seenRowCount += column.getRowCount();
    if (low >= lowerBound && high <= upperBound) {
      return true;
    }
    // Each new dictionary discards the results. Slack stops at 1 and 0, where many functions fail.
    long slack = dictionary == null ? 0 : (upperBound - lowerBound) / 4;
    low = low >= lowerBound ? lowerBound : low - (low < 0 ? slack : Math.clamp(low - 1, 0, slack));
    high =
        high <= upperBound
            ? upperBound
            : high
                + (high > Short.MAX_VALUE
                    ? Math.min(slack, Integer.MAX_VALUE - high)
                    : Math.min(slack, Short.MAX_VALUE - high));
    if (high - low >= Math.min(MAX_VALUE_COUNT, seenRowCount / MIN_ROWS_PER_VALUE)) {
      return false;
    }
    replaceDictionary(low, high);
    return true;
  }

  private void replaceDictionary(long low, long high) {
    ExpressionCounters.INTEGER_RANGE_DICTIONARIES.increment();
    int entryCount = (int) (high - low) + 2;
    context.addCacheBytes(
        (long) Long.BYTES * (entryCount - (dictionary == null ? 0 : dictionary.getEntryCount())));
    Int64Vector entries = new Int64Vector(new long[entryCount]);
    Arrays.setAll(entries.getValues(), code -> low + Math.max(0, code - 1));
    entries.setNull(0);
    dictionary = new Dictionary(entries, true);
    lowerBound = low;
    upperBound = high;
  }
}
