package io.sluice.expression;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.time.Dates;
import io.sluice.function.time.TimeTemplateFormatter;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Formats each day once, for a cast of a date or a {@code to_char} without fields of the time. It
 * turns the rows' days into codes of a range of days, so the text is dictionary-encoded, and
 * grouping by it hashes no string.
 */
final class DayTextEvaluator extends Evaluator {
  /** The range grows in whole blocks, so that its dictionary rarely changes. */
  private static final int BLOCK_DAY_COUNT = 128;

  private static final int MAX_DAY_COUNT = 4_096;
  private static final int NULL_CODE = 0;

  /**
   * A call as the text of a day.
   *
   * @param text an expression over the value of {@code day} as column 0
   * @param template the parts are equivalent to the call only if it has no field of the time
   */
  record Parts(
      CompiledExpression day, CompiledExpression text, @Nullable CompiledExpression template) {}

  private final Parts parts;
  private final Evaluator rowEvaluator;
  private final DictionaryVector codes = new DictionaryVector();
  private final Batch dayBatch = new Batch(1);
  private @Nullable Evaluator dayEvaluator;
  private @Nullable Evaluator textEvaluator;
  private boolean hasCheckedTemplate;
  private @Nullable Dictionary days;
  private long firstDay = Long.MAX_VALUE;
  private long lastDay = Long.MIN_VALUE;

  DayTextEvaluator(EvaluationContext context, CompiledExpression call, Parts parts) {
    super(call, context);
    this.parts = parts;
    this.rowEvaluator = call.createEvaluator(context);
  }

  /** Returns the parts of {@code call}, or null if it is not the text of a date or timestamp. */
  static @Nullable Parts splitCall(Call call) {
    if (!call.type().equals(DataType.TEXT) || call.arguments().isEmpty()) {
      return null;
    }
    Expression value = call.getArgument(0);
    Expression day = new ColumnReference(0, DataType.DATE);
    if (call.name().equals(FunctionNames.CAST) && value.type().equals(DataType.DATE)) {
      return new Parts(
          ExpressionCompiler.compile(value),
          ExpressionCompiler.compilePerCode(Expressions.createCall(call.name(), call.type(), day)),
          null);
    }
    if (!call.name().equals("to_char")
        || !value.type().isDateOrTimestamp()
        || call.getArgument(1) instanceof Call
        || call.getArgument(1) instanceof ColumnReference) {
      return null;
    }
    Expression midnight = Expressions.createCall(FunctionNames.CAST, DataType.TIMESTAMP, day);
    return new Parts(
        ExpressionCompiler.compile(
            Expressions.createCall(FunctionNames.CAST, DataType.DATE, value)),
        ExpressionCompiler.compilePerCode(
            Expressions.createCall(call.name(), call.type(), midnight, call.getArgument(1))),
        ExpressionCompiler.compile(call.getArgument(1)));
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (!hasCheckedTemplate) {
      hasCheckedTemplate = true;
      if (parts.template() == null || isDateTemplate(parts.template())) {
        dayEvaluator = parts.day().createEvaluator(context);
        textEvaluator = parts.text().createEvaluator(context);
      }
    }
    if (dayEvaluator == null || textEvaluator == null) {
      return rowEvaluator.evaluate(batch);
    }
    dayBatch.setColumn(0, encodeDays((Int64Vector) dayEvaluator.evaluateFlat(batch)));
    dayBatch.setRowCount(batch.getRowCount());
    return textEvaluator.evaluate(dayBatch);
  }

  private boolean isDateTemplate(CompiledExpression template) {
    Value text =
        template.createEvaluator(context).evaluateOperand(ScalarEvaluator.ONE_ROW).getValue(0);
    return !text.isNull() && TimeTemplateFormatter.readsOnlyDate(text.toText());
  }

  /** Returns {@code values} as codes, or as they are if their range is too long. */
  private ColumnVector encodeDays(Int64Vector values) {
    int rowCount = values.getRowCount();
    long[] source = values.getValues();
    long lower = firstDay;
    long upper = lastDay;
    for (int row = 0; row < rowCount; row++) {
      if ((source[row] < lower || source[row] > upper) && !values.isNull(row)) {
        lower = Math.min(lower, source[row] & -BLOCK_DAY_COUNT);
        upper = Math.max(upper, source[row] | (BLOCK_DAY_COUNT - 1));
      }
    }
    if (upper < lower
        || upper - lower >= MAX_DAY_COUNT
        || lower < Dates.MIN_DAY
        || upper > Dates.MAX_DAY) {
      return values;
    }
    if (days == null || lower != firstDay || upper != lastDay) {
      days = listDays(lower, upper);
      firstDay = lower;
      lastDay = upper;
    }
    int[] target = codes.resetRows(days, rowCount);
    for (int row = 0; row < rowCount; row++) {
      target[row] = values.isNull(row) ? NULL_CODE : (int) (source[row] - lower) + 1;
    }
    return codes;
  }

  private static Dictionary listDays(long firstDay, long lastDay) {
    Int64Vector entries = new Int64Vector();
    entries.appendNull();
    LongStream.rangeClosed(firstDay, lastDay).forEach(entries::appendLong);
    return new Dictionary(entries, true);
  }
}
