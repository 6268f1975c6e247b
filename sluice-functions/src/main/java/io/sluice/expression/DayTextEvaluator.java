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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Formats each day once, for text that reads no field of a timestamp's time. It turns the rows'
 * days into codes of a range of days, so the text is dictionary-encoded, and grouping by it hashes
 * no string.
 */
final class DayTextEvaluator extends Evaluator {
  /** The range grows in whole blocks, so that its dictionary rarely changes. */
  private static final int BLOCK_DAY_COUNT = 128;

  private static final int MAX_DAY_COUNT = 4_096;
  private static final int NULL_CODE = 0;
  private static final Set<String> FIELD_FUNCTIONS = Set.of("extract", "date_part", "date_trunc");
  private static final Set<String> DATE_UNITS =
      Set.of("day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear");

  /**
   * A call as the text of a day.
   *
   * @param text an expression over the value of {@code day} as column 0
   * @param fields the templates or units, each of which must pass {@code dateTest} for the parts to
   *     be equivalent to the call
   */
  record Parts(
      CompiledExpression day,
      CompiledExpression text,
      List<CompiledExpression> fields,
      Predicate<String> dateTest) {}

  private final Parts parts;
  private final Evaluator rowEvaluator;
  private final DictionaryVector codes = context.createCodeBuffer();
  private final Batch dayBatch = new Batch(1);
  private @Nullable Evaluator dayEvaluator;
  private @Nullable Evaluator textEvaluator;
  private boolean hasCheckedFields;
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
    Expression midnight = Expressions.createCall(FunctionNames.CAST, DataType.TIMESTAMP, day);
    if (call.name().equals(FunctionNames.CAST) && value.type().equals(DataType.DATE)) {
      return new Parts(
          ExpressionCompiler.compile(value),
          ExpressionCompiler.compilePerCode(Expressions.createCall(call.name(), call.type(), day)),
          List.of(),
          DATE_UNITS::contains);
    }
    if (!call.name().equals("to_char")
        || !value.type().isDateOrTimestamp()
        || call.getArgument(1) instanceof Call
        || call.getArgument(1) instanceof ColumnReference) {
      return splitDateFields(call, midnight);
    }
    return new Parts(
        ExpressionCompiler.compile(
            Expressions.createCall(FunctionNames.CAST, DataType.DATE, value)),
        ExpressionCompiler.compilePerCode(
            Expressions.createCall(call.name(), call.type(), midnight, call.getArgument(1))),
        List.of(ExpressionCompiler.compile(call.getArgument(1))),
        TimeTemplateFormatter::readsOnlyDate);
  }

  /** Splits a call such as {@code 'Q' || extract(quarter FROM t)}, which reads one column. */
  private static @Nullable Parts splitDateFields(Call call, Expression midnight) {
    ColumnReference column = Expressions.collectColumns(call).iterator().next();
    List<Expression> units = new ArrayList<>();
    if (!column.type().equals(DataType.TIMESTAMP) || !tryCollectUnits(call, units)) {
      return null;
    }
    return new Parts(
        ExpressionCompiler.compile(
            Expressions.createCall(FunctionNames.CAST, DataType.DATE, column)),
        ExpressionCompiler.compilePerCode((Call) Expressions.replaceColumns(call, _ -> midnight)),
        ExpressionCompiler.compileAll(units),
        DATE_UNITS::contains);
  }

  /** Returns false unless the column is read only as a date, or by the collected {@code units}. */
  private static boolean tryCollectUnits(Expression expression, List<Expression> units) {
    if (!(expression instanceof Call call)) {
      return !(expression instanceof ColumnReference);
    }
    if (call.name().equals(FunctionNames.CAST)
        && call.type().equals(DataType.DATE)
        && call.getArgument(0) instanceof ColumnReference) {
      return true;
    }
    if (FIELD_FUNCTIONS.contains(call.name())
        && call.arguments().size() == 2
        && (call.getArgument(0) instanceof Expression.Constant
            || call.getArgument(0) instanceof Expression.Parameter)
        && call.getArgument(1) instanceof ColumnReference) {
      units.add(call.getArgument(0));
      return true;
    }
    return call.arguments().stream().allMatch(argument -> tryCollectUnits(argument, units));
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    if (!hasCheckedFields) {
      hasCheckedFields = true;
      if (parts.fields().stream().allMatch(this::isDateField)) {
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

  private boolean isDateField(CompiledExpression field) {
    Value text =
        field.createEvaluator(context).evaluateOperand(ScalarEvaluator.ONE_ROW).getValue(0);
    return !text.isNull() && parts.dateTest().test(text.toText());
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
      ExpressionCounters.DAY_TEXT_DICTIONARIES.increment();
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
