package io.sluice.execution.projection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DeferredRows;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.decimal.Decimals;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextParser;
import io.sluice.columnar.time.Dates;
import io.sluice.execution.ReferenceDivision;
import io.sluice.expression.CompiledExpression;
import io.sluice.expression.ConstantEvaluator;
import io.sluice.expression.EvaluationContext;
import io.sluice.expression.Evaluator;
import io.sluice.expression.ExpressionCompiler;
import io.sluice.function.FunctionCatalog;
import io.sluice.function.ResolvedFunction;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expression.Constant;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The kernels choose their loops by encoding, bounds and scalar arguments. Each test evaluates
 * random batches in all of those forms, whose NULL rows hold arbitrary values.
 */
class EvaluatorTest {
  private static final FormatSettings SETTINGS =
      FormatSettings.DEFAULT.withTimeZone(ZoneId.of("Europe/Berlin"));
  private static final List<DataType> EXACT_TYPES =
      List.of(
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.createDecimal(9, 2),
          DataType.createDecimal(18, 6),
          DataType.createDecimal(30, 4),
          DataType.createDecimal(38, 16));

  private final Random random = new Random(1);

  @Test
  void computesArithmeticAsBigDecimalDoes() {
    for (int iteration = 0; iteration < 3_000; iteration++) {
      List<DataType> types = List.of(chooseItem(EXACT_TYPES), chooseItem(EXACT_TYPES));
      String operator = chooseItem(List.of("+", "-", "*", "/", "%"));
      List<List<Value>> rows = drawRows(types);
      boolean scalar = random.nextBoolean();
      Value constant = rows.getFirst().get(1);
      Expression call =
          resolveCall(
              operator,
              new ColumnReference(0, types.get(0)),
              scalar ? new Constant(constant, types.get(1)) : new ColumnReference(1, types.get(1)));
      checkRows(
          call,
          types,
          rows,
          row ->
              computeExactly(
                  operator, types, row.get(0), scalar ? constant : row.get(1), call.type()));
    }
  }

  /** The times surround the end of summer time, and their runs have from 1 to 1,000 rows. */
  @Test
  void givesTheSameResultsForSortedTimesThatAreNotDecoded() {
    Expression time = new ColumnReference(0, DataType.TIMESTAMPTZ);
    List<Expression> calls = new ArrayList<>();
    for (Expression source :
        List.of(
            time, resolveCall("timezone", createConstant(DataType.TEXT, "Europe/Lisbon"), time))) {
      calls.add(convertType(source, DataType.DATE));
      for (String name : List.of("date_trunc", "extract", "date_part")) {
        for (String unit : List.of("hour", "day", "month")) {
          calls.add(resolveCall(name, createConstant(DataType.TEXT, unit), source));
        }
      }
    }
    long transition =
        Instant.parse("2026-10-25T01:00:00Z").getEpochSecond() * Dates.MICROS_PER_SECOND;
    for (int iteration = 0; iteration < 60; iteration++) {
      long step = 1L << random.nextInt(20, 33);
      TimeSeries times = new TimeSeries(transition + step * random.nextInt(-2_000, 1_000), step);
      for (Expression call : calls) {
        Int64Vector decoded = times.createVector();
        long[] _ = decoded.getValues();
        assertThat(listResults(call, times.createVector()))
            .as("%s of %s", call, times)
            .isEqualTo(listResults(call, decoded));
      }
    }
  }

  private record TimeSeries(long start, long step) implements DeferredRows {
    private static final int ROW_COUNT = 1_000;

    Int64Vector createVector() {
      Int64Vector vector = new Int64Vector();
      vector.deferRows(ROW_COUNT, this);
      vector.setBounds(start, readRow(ROW_COUNT));
      return vector;
    }

    @Override
    public void writeRows(long[] target) {
      Arrays.setAll(target, this::readRow);
    }

    @Override
    public long readRow(int row) {
      return start + step * row;
    }

    @Override
    public long sumRows(int startRow, int endRow) {
      return IntStream.range(startRow, endRow).mapToLong(this::readRow).sum();
    }

    @Override
    public boolean isSorted() {
      return true;
    }
  }

  private static List<Value> listResults(Expression call, ColumnVector column) {
    ColumnVector results =
        createEvaluator(ExpressionCompiler.compile(call))
            .evaluate(new Batch(column.getRowCount(), new ColumnVector[] {column}));
    return IntStream.range(0, column.getRowCount()).mapToObj(results::getValue).toList();
  }

  @ParameterizedTest
  @CsvSource({"none, true", "b, false"})
  void keepsADictionaryDistinctUnlessItHasTheDefaultValue(String defaultValue, boolean isDistinct) {
    FlatVector entries = DataType.TEXT.createVector();
    List.of(Value.fromText("a"), Values.NULL, Value.fromText("b")).forEach(entries::appendValue);
    DictionaryVector column = new DictionaryVector();
    Arrays.setAll(column.resetRows(new Dictionary(entries, true), 3), row -> row % 3);
    Expression call =
        Expressions.createCall(
            FunctionNames.COALESCE,
            DataType.TEXT,
            new ColumnReference(0, DataType.TEXT),
            createConstant(DataType.TEXT, defaultValue));

    ColumnVector results =
        createEvaluator(ExpressionCompiler.compile(call))
            .evaluate(new Batch(3, new ColumnVector[] {column}));

    assertThat(((DictionaryVector) results).getDictionary().isDistinct()).isEqualTo(isDistinct);
    assertThat(listResults(call, column))
        .map(Value::toText)
        .containsExactly("a", defaultValue, "b");
  }

  @Test
  void givesTheSameResultsForBatchesAndForSingleRows() {
    List<DataType> types =
        List.of(
            DataType.INTEGER,
            DataType.INTEGER,
            DataType.TEXT,
            DataType.TIMESTAMP,
            DataType.createDecimal(12, 4));
    Expression first = new ColumnReference(0, types.get(0));
    Expression second = new ColumnReference(1, types.get(1));
    Expression text = new ColumnReference(2, types.get(2));
    Expression time = new ColumnReference(3, types.get(3));
    Expression amount = new ColumnReference(4, types.get(4));
    Expression zero = createConstant(DataType.INTEGER, "0");
    Expression positive = resolveCall(">", second, zero);
    Expression quotient = resolveCall("/", first, second);
    Expression digits = resolveCall("~", text, createConstant(DataType.TEXT, "^[0-9]+$"));
    List<Expression> expressions =
        List.of(
            createCase(positive, quotient, first),
            createCase(positive, first, Expressions.createNull(DataType.INTEGER)),
            createCase(
                resolveCall(
                    "<", resolveCall("abs", first), createConstant(DataType.INTEGER, "999")),
                resolveCall("*", first, first),
                second),
            createCase(digits, convertType(text, DataType.BIGINT), Expressions.createBigint(0)),
            createCase(
                positive,
                createConstant(DataType.TEXT, "yes"),
                createConstant(DataType.TEXT, "no")),
            createCase(
                digits,
                resolveCall(
                    "chr",
                    resolveCall(
                        "+",
                        convertType(text, DataType.INTEGER),
                        createConstant(DataType.INTEGER, "65"))),
                text),
            Expressions.createPredicate("and", positive, resolveCall(">", quotient, zero), digits),
            Expressions.createPredicate(
                "or", resolveCall("not", positive), resolveCall(">", quotient, zero), digits),
            resolveCall("coalesce", first, second, zero),
            resolveCall("coalesce", resolveCall("upper", text), convertType(first, DataType.TEXT)),
            resolveCall("greatest", first, second),
            resolveCall("nullif", first, second),
            resolveCall("in", first, zero, second),
            resolveCall("=", text, createConstant(DataType.TEXT, "a")),
            resolveCall("<>", text, createConstant(DataType.TEXT, "a longer value")),
            resolveCall("length", text),
            convertType(time, DataType.DATE),
            resolveCall("to_char", time, createConstant(DataType.TEXT, "YYYY-MM-DD")),
            resolveCall("to_char", time, createConstant(DataType.TEXT, "HH24:MI")),
            convertType(convertType(time, DataType.TIMESTAMPTZ), DataType.DATE),
            resolveCall("date_trunc", createConstant(DataType.TEXT, "hour"), time),
            resolveCall("date_trunc", createConstant(DataType.TEXT, "week"), time),
            resolveCall("date_trunc", createConstant(DataType.TEXT, "month"), time),
            resolveCall("floor", resolveCall("/", amount, createConstant(DataType.INTEGER, "300"))),
            resolveCall("round", amount, createConstant(DataType.INTEGER, "2")));
    for (Expression expression : expressions) {
      CompiledExpression compiled = ExpressionCompiler.compile(expression);
      for (int iteration = 0; iteration < 40; iteration++) {
        checkRows(expression, types, drawRows(types), row -> evaluateRow(compiled, types, row));
      }
    }
  }

  /** No row has two zeros, for whose sum {@code chr} fails. */
  @Test
  void combinesCodesUnlessAnAbsentCombinationFails() {
    Expression sum =
        resolveCall(
            "+", new ColumnReference(0, DataType.BIGINT), new ColumnReference(1, DataType.BIGINT));
    for (boolean fails : List.of(true, false)) {
      Expression code =
          fails
              ? sum
              : resolveCall(
                  "least",
                  resolveCall("greatest", sum, Expressions.createBigint(1)),
                  Expressions.createBigint(99));
      Evaluator evaluator =
          createEvaluator(
              ExpressionCompiler.compile(resolveCall("chr", convertType(code, DataType.INTEGER))));
      Batch batch =
          new Batch(
              2,
              new ColumnVector[] {
                encodeColumn(DataType.INTEGER, List.of(Value.fromLong(0), Value.fromLong(66))),
                encodeColumn(DataType.INTEGER, List.of(Value.fromLong(65), Value.fromLong(0)))
              });
      for (int iteration = 0; iteration < 50; iteration++) {
        FlatVector letters = evaluator.evaluateFlat(batch);
        assertThat(letters.getValue(0).toText() + letters.getValue(1).toText()).isEqualTo("AB");
      }
      assertThat(evaluator.evaluate(batch) instanceof DictionaryVector).isEqualTo(!fails);
    }
  }

  @Test
  void keepsCodesThroughAFunctionOfOneDictionaryColumn() {
    Evaluator evaluator =
        createEvaluator(
            ExpressionCompiler.compile(
                resolveCall("upper", new ColumnReference(0, DataType.TEXT))));
    Batch batch =
        new Batch(
            2,
            new ColumnVector[] {
              encodeColumn(DataType.TEXT, List.of(Value.fromText("a"), Values.NULL))
            });
    Dictionary first = ((DictionaryVector) evaluator.evaluate(batch)).getDictionary();
    assertThat(((DictionaryVector) evaluator.evaluate(batch)).getDictionary()).isSameAs(first);
    assertThat(first.getValues().getValue(0)).isEqualTo(Value.fromText("A"));
  }

  @Test
  void boundsTheSizeAndTheWorkOfOneBatch() {
    Expression letter = createConstant(DataType.TEXT, "a");
    Expression text = resolveCall("repeat", letter, createConstant(DataType.INTEGER, "1000000"));
    for (Expression costly :
        List.of(
            resolveCall("repeat", text, createConstant(DataType.INTEGER, "1000")),
            resolveCall(
                "like",
                text,
                resolveCall("left", text, createConstant(DataType.INTEGER, "50000"))))) {
      assertThatThrownBy(() -> ConstantEvaluator.evaluate(costly, List.of(), SETTINGS))
          .isInstanceOfSatisfying(
              QueryException.class,
              exception ->
                  assertThat(exception.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }
  }

  /** Checks the rows for which {@code reference} has a value, and that each other row fails. */
  private void checkRows(
      Expression expression,
      List<DataType> types,
      List<List<Value>> rows,
      Function<List<Value>, Optional<Value>> reference) {
    CompiledExpression compiled = ExpressionCompiler.compile(expression);
    List<List<Value>> validRows = new ArrayList<>();
    List<Value> expected = new ArrayList<>();
    for (List<Value> row : rows) {
      reference
          .apply(row)
          .ifPresentOrElse(
              value -> {
                validRows.add(row);
                expected.add(value);
              },
              () ->
                  assertThat(evaluateRow(compiled, types, row))
                      .as("%s of %s", expression, row)
                      .isEmpty());
    }
    Evaluator evaluator = createEvaluator(compiled);
    for (int repetition = 0; repetition < 4 && !validRows.isEmpty(); repetition++) {
      int count = 1 + random.nextInt(validRows.size());
      Batch batch = createBatch(types, validRows.subList(0, count));
      ColumnVector result = evaluator.evaluate(batch);
      assertThat(IntStream.range(0, result.getRowCount()).mapToObj(result::getValue))
          .as("%s", expression)
          .isEqualTo(expected.subList(0, count));
      if (result instanceof Int64Vector longs) {
        assertThat(expected.subList(0, count))
            .allMatch(value ->
                value.isNull()
                    || (value.toLong() >= longs.getLowerBound()
                        && value.toLong() <= longs.getUpperBound()));
      }
      if (expression.type().equals(DataType.BOOLEAN)) {
        int stride = 1 + random.nextInt(6);
        int[] selected = IntStream.range(0, count).filter(row -> row % stride == 0).toArray();
        int[] expectedRows =
            Arrays.stream(selected).filter(row -> expected.get(row).equals(Values.TRUE)).toArray();

        int selectedCount = evaluator.retainRows(batch, selected, selected.length);
        assertThat(Arrays.copyOf(selected, selectedCount)).isEqualTo(expectedRows);
      }
    }
  }

  private static Optional<Value> evaluateRow(
      CompiledExpression compiled, List<DataType> types, List<Value> row) {
    BatchBuilder builder = new BatchBuilder(types);
    builder.appendValues(row);
    try {
      return Optional.of(createEvaluator(compiled).evaluate(builder.takeBatch()).getValue(0));
    } catch (QueryException _) {
      return Optional.empty();
    }
  }

  private static Optional<Value> computeExactly(
      String operator, List<DataType> types, Value left, Value right, DataType type) {
    if (left.isNull() || right.isNull()) {
      return Optional.of(Values.NULL);
    }
    BigDecimal first = Decimals.toBigDecimal(left, types.get(0));
    BigDecimal second = Decimals.toBigDecimal(right, types.get(1));
    try {
      BigDecimal exact =
          switch (operator) {
            case "+" -> first.add(second);
            case "-" -> first.subtract(second);
            case "*" -> first.multiply(second);
            case "/" ->
                type.isInteger()
                    ? first.divide(second, 0, RoundingMode.DOWN)
                    : ReferenceDivision.divideNumbers(first, second);
            default -> first.remainder(second).setScale(Math.max(first.scale(), second.scale()));
          };
      return Optional.of(
          type.isInteger()
              ? Value.fromLong(
                  type.equals(DataType.INTEGER) ? exact.intValueExact() : exact.longValueExact())
              : Decimals.fromBigDecimal(exact, type));
    } catch (ArithmeticException | QueryException _) {
      return Optional.empty();
    }
  }

  private List<List<Value>> drawRows(List<DataType> types) {
    int[] bitCounts = random.ints(types.size(), 1, random.nextBoolean() ? 64 : 127).toArray();
    boolean signed = random.nextBoolean();
    int nullPercent = chooseItem(List.of(0, 30));
    return Stream.generate(() ->
            IntStream.range(0, types.size())
                .mapToObj(index ->
                    random.nextInt(100) < nullPercent
                        ? Values.NULL
                        : drawValue(types.get(index), bitCounts[index], signed))
                .toList())
        .limit(40)
        .toList();
  }

  private Value drawValue(DataType type, int bitCount, boolean signed) {
    if (type.equals(DataType.TEXT)) {
      return Value.fromText(
          chooseItem(List.of("", "a", "12", "7", "é", "a longer value", "a longer vague")));
    }
    int maxBitCount =
        type.equals(DataType.INTEGER)
            ? 31
            : type.equals(DataType.BIGINT)
                ? 63
                : type.precision() == 0 ? 55 : type.precision() * 332 / 100;
    BigInteger magnitude = new BigInteger(Math.min(bitCount, maxBitCount), random);
    return Value.fromUnscaled(
        signed && random.nextBoolean() ? magnitude.negate() : magnitude, type);
  }

  private Batch createBatch(List<DataType> types, List<List<Value>> rows) {
    Batch batch = new Batch(rows.size(), new ColumnVector[types.size()]);
    for (int index = 0; index < types.size(); index++) {
      int column = index;
      List<Value> values = rows.stream().map(row -> row.get(column)).toList();
      batch.setColumn(
          index,
          random.nextInt(3) == 0
              ? encodeColumn(types.get(index), values)
              : createFlatColumn(types.get(index), values));
    }
    return batch;
  }

  private FlatVector createFlatColumn(DataType type, List<Value> values) {
    FlatVector vector = type.createVector();
    for (Value value : values) {
      vector.appendValue(
          !value.isNull()
              ? value
              : vector instanceof Int64Vector
                  ? Value.fromLong(random.nextLong() >> random.nextInt(64))
                  : drawValue(type, 126, true));
      if (value.isNull()) {
        vector.setNull(vector.getRowCount() - 1);
      }
    }
    if (vector instanceof Int64Vector longs && random.nextBoolean()) {
      var statistics =
          values.stream()
              .filter(value -> !value.isNull())
              .mapToLong(Value::toLong)
              .summaryStatistics();
      longs.setBounds(
          statistics.getCount() == 0 ? 0 : statistics.getMin(),
          statistics.getCount() == 0 ? 0 : statistics.getMax());
    }
    return vector;
  }

  /** The dictionary also has entries that no row uses, which must not raise errors. */
  private DictionaryVector encodeColumn(DataType type, List<Value> values) {
    List<Value> entries =
        Stream.concat(values.stream(), Stream.generate(() -> drawValue(type, 126, true)).limit(3))
            .distinct()
            .toList();
    DictionaryVector encoded = new DictionaryVector();
    int[] codes =
        encoded.resetRows(new Dictionary(createFlatColumn(type, entries), true), values.size());
    Arrays.setAll(codes, row -> entries.indexOf(values.get(row)));
    return encoded;
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static Evaluator createEvaluator(CompiledExpression compiled) {
    return compiled.createEvaluator(new EvaluationContext(List.of(), SETTINGS));
  }

  private static Expression resolveCall(String name, Expression... arguments) {
    ResolvedFunction function =
        FunctionCatalog.resolveCall(
            name,
            Expressions.getTypes(List.of(arguments)),
            index -> arguments[index] instanceof Constant constant ? constant.value() : null);
    return new Call(
        name,
        IntStream.range(0, arguments.length)
            .mapToObj(index -> convertType(arguments[index], function.argumentTypes().get(index)))
            .toList(),
        function.resultType());
  }

  private static Expression convertType(Expression expression, DataType type) {
    return Expressions.createCall(FunctionNames.CAST, type, expression);
  }

  private static Expression createCase(
      Expression condition, Expression result, Expression otherwise) {
    return Expressions.createCall(FunctionNames.CASE, result.type(), condition, result, otherwise);
  }

  private static Expression createConstant(DataType type, String text) {
    return new Constant(TextParser.parseValue(type, text, SETTINGS.timeZone()), type);
  }
}
