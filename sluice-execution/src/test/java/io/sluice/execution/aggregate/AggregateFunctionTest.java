package io.sluice.execution.aggregate;

import static io.sluice.columnar.DataType.BIGINT;
import static io.sluice.columnar.DataType.DOUBLE;
import static io.sluice.columnar.DataType.INTERVAL;
import static io.sluice.columnar.DataType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.text.TextParser;
import io.sluice.function.aggregate.AggregateCatalog;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.PlanNode.AggregateStep;
import io.sluice.plan.SortKey;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Boundary cases of single functions. Rows are separated by semicolons, columns by slashes. */
final class AggregateFunctionTest {
  private static final DataType WIDE_DECIMAL = DataType.createDecimal(38, 0);
  private static final String MAX_DECIMAL = "9".repeat(38);

  @ParameterizedTest
  @CsvSource({
    "sum, 1e308;1e308;-1e308;-1e308;1, 1",
    "sum, 1e100;1;-1e100;1e-100;-1, 1e-100",
    "sum, 5e-324;1e-323, 1.5e-323",
    "sum, 9007199254740992;1;1e-30, 9.007199254740994e+15",
    "sum, Infinity;1, Infinity",
    "sum, Infinity;-Infinity, NaN",
    "avg, NaN;1, NaN",
    "min, 0;-0;NaN, -0",
    "max, -0;0;-1, 0",
    "max, Infinity;NaN, NaN",
    "var_samp, 1000000004;1000000007;1000000013;1000000016, 30",
    "stddev_pop, 0.1;0.1;0.1, 0",
    "stddev, 3, NULL",
    "var_pop, Infinity, NaN",
    "corr, 1/2;2/4;3/6;NULL/1, 1",
    "corr, 1/2;1/4, NULL",
    "var_pop, 1e200, 0",
    "var_pop, 1e200;Infinity, NaN",
    "var_samp, 1.7976931348623157e308;1.7976931348623157e308;1.7976931348623157e308, 0",
    "stddev_pop, 1e200;-1e200, 1e+200",
    "stddev_pop, 1.7976931348623157e308;-1.7976931348623157e308, 1.7976931348623157e+308",
    "covar_pop, 1e308/2;1e308/6, 0",
    "corr, 1e200/-1e300;3e200/-2e300, -1",
    "regr_slope, 2e200/1e200;4e200/2e200;0/0, 2",
    "regr_intercept, 1e300/1e200;1e300/2e200, 1e+300",
    "regr_avgx, 1/1e308;2/1e308, 1e+308",
    "covar_pop, 1/2;3/6, 2",
    "covar_samp, 1/2;3/6, 4",
    "regr_slope, 3/1;5/2;7/3, 2",
    "regr_intercept, 3/1;5/2;7/3, 1",
    "regr_r2, 3/1;3/2, 1",
    "regr_sxx, 3/1;5/2;7/3, 2",
    "regr_avgy, 3/1;5/2;9/NULL, 4",
    "regr_count, NULL/1, 0",
    "approx_count_distinct, 0;-0;1;NULL, 2",
  })
  void computesDoublesInAnyOrder(String name, String rows, String expected) {
    assertThat(computeInAnyOrder(name, DOUBLE, rows)).isEqualTo(expected);
  }

  @Test
  void overflowsOnlyInTheFinalValue() {
    String rows = "%1$s;%1$s;%1$s;-%1$s;-%1$s".formatted(MAX_DECIMAL);
    assertThat(computeInAnyOrder("sum", WIDE_DECIMAL, rows)).isEqualTo(MAX_DECIMAL);
    assertThat(computeInAnyOrder("sum", WIDE_DECIMAL, MAX_DECIMAL + ";1"))
        .isEqualTo("1" + "0".repeat(38));
    assertOutOfRange(() -> computeInAnyOrder("sum", DOUBLE, "1e308;1e308"));
    assertOutOfRange(() -> computeInAnyOrder("var_pop", DOUBLE, "1e200;-1e200"));
    assertOutOfRange(() -> computeInAnyOrder("stddev_samp", DOUBLE, "1.7e308;-1.7e308"));
  }

  @Test
  void addsAndAveragesIntervals() {
    assertThat(computeInAnyOrder("sum", INTERVAL, "1 mon;2 days;03:00:00"))
        .isEqualTo("1 mon 2 days 03:00:00");
    assertThat(computeInAnyOrder("avg", INTERVAL, "1 mon;1 day")).isEqualTo("15 days 12:00:00");
    assertThat(computeInAnyOrder("max", INTERVAL, "1 day;24:00:00")).isEqualTo("1 day");
  }

  @Test
  void buildsJson() {
    assertThat(computeInAnyOrder("json_agg", TEXT, "b;NULL;a\""))
        .isEqualTo("[\"a\\\"\", \"b\", null]");
    assertThat(computeInAnyOrder("json_object_agg", TEXT, "aa/1;b/NULL"))
        .isEqualTo("{ \"aa\" : \"1\", \"b\" : null }");
    assertThat(computeInAnyOrder("jsonb_object_agg", TEXT, "aa/1;b/NULL"))
        .isEqualTo("{\"b\": null, \"aa\": \"1\"}");
  }

  @Test
  void interpolatesPercentiles() {
    Value fractions =
        ArrayCodec.encodeArray(
            DOUBLE, List.of(Value.fromDouble(0.5), Values.NULL, Value.fromDouble(1)));
    DataType type = DataType.createArray(DOUBLE);
    SortKey descending = new SortKey(new ColumnReference(0, DOUBLE), true, true);
    AggregateCall call =
        new AggregateCall(
            "percentile_cont",
            List.of(new Expression.Constant(fractions, type)),
            false,
            null,
            List.of(descending),
            type);
    assertThat(computeInAnyOrder(call, List.of(DOUBLE), parseRows(DOUBLE, "4;1;NULL;2;8")))
        .isEqualTo("{3,NULL,1}");
  }

  @Test
  void estimatesLargeCardinalities() {
    List<List<Value>> rows =
        IntStream.range(0, 60_000).mapToObj(row -> List.of(Value.fromLong(row / 2))).toList();
    String estimate =
        computeInAnyOrder(
            createCall("approx_count_distinct", List.of(BIGINT)), List.of(BIGINT), rows);
    assertThat(Long.parseLong(estimate)).isCloseTo(30_000, withinPercentage(4));
  }

  @Test
  void passesUniqueKeysThroughThePartialStep() {
    List<DataType> types = List.of(BIGINT);
    List<List<Value>> rows =
        IntStream.range(0, 200_000)
            .mapToObj(row -> List.of(Value.fromLong(row % 100_000 * 1_000_003L)))
            .toList();
    List<Batch> batches = RandomEncoder.encodeRows(types, rows, new Random(1));
    AggregationRunner runner =
        new AggregationRunner(types, List.of(0), List.of(createCall("count", types)));

    List<Batch> states = runner.runStep(AggregateStep.PARTIAL, batches);
    List<Batch> results = runner.runStep(AggregateStep.FINAL, states);

    assertThat(states.stream().mapToInt(Batch::getRowCount).sum()).isEqualTo(200_000);
    assertThat(AggregationRunner.listRows(results).stream().map(row -> row.get(1).toLong()))
        .hasSize(100_000)
        .containsOnly(2L);
  }

  private static void assertOutOfRange(Runnable computation) {
    assertThatThrownBy(computation::run)
        .isInstanceOfSatisfying(
            QueryException.class,
            error ->
                assertThat(error.getSqlState()).isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE));
  }

  private static String computeInAnyOrder(String name, DataType type, String text) {
    List<List<Value>> rows = parseRows(type, text);
    List<DataType> types = Collections.nCopies(rows.getFirst().size(), type);
    return computeInAnyOrder(createCall(name, types), types, rows);
  }

  /** Returns the text of the result, which must be the same for several orders and splits. */
  private static String computeInAnyOrder(
      AggregateCall call, List<DataType> types, List<List<Value>> rows) {
    AggregationRunner runner = new AggregationRunner(types, List.of(), List.of(call));
    Random random = new Random(1);
    Value result = runner.runSingle(RandomEncoder.encodeRows(types, rows, random)).get(0).get(0);
    List<List<Value>> shuffled = new ArrayList<>(rows);
    for (int attempt = 0; attempt < 4; attempt++) {
      Collections.shuffle(shuffled, random);
      int split = random.nextInt(rows.size());
      List<Batch> batches = RandomEncoder.encodeRows(types, shuffled.subList(0, split), random);
      batches.addAll(RandomEncoder.encodeRows(types, shuffled.subList(split, rows.size()), random));
      assertThat(runner.runInTwoSteps(batches, 2)).containsExactly(List.of(result));
    }
    return result.isNull()
        ? "NULL"
        : TextFormatter.formatValue(call.type(), result, ZoneOffset.UTC);
  }

  private static AggregateCall createCall(String name, List<DataType> types) {
    Expression[] arguments = new Expression[types.size()];
    Arrays.setAll(arguments, index -> new ColumnReference(index, types.get(index)));
    DataType type = AggregateCatalog.resolveSignature(name, types, List.of()).resultType();
    return AggregateCall.createPlain(name, type, arguments);
  }

  private static List<List<Value>> parseRows(DataType type, String text) {
    return Arrays.stream(text.split(";"))
        .map(row -> Arrays.stream(row.split("/")).map(value -> parseValue(type, value)).toList())
        .toList();
  }

  private static Value parseValue(DataType type, String text) {
    return text.equals("NULL") ? Values.NULL : TextParser.parseValue(type, text, ZoneOffset.UTC);
  }
}
