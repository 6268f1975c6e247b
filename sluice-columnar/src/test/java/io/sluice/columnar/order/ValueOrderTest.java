package io.sluice.columnar.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.scheduler.StepCancellation;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueOrderTest {
  @Test
  void ordersNanAfterInfinityAndNullLast() {
    assertAscending(
        DataType.DOUBLE,
        Value.fromDouble(Double.NEGATIVE_INFINITY),
        Value.fromDouble(-1.5),
        Value.fromDouble(0),
        Value.fromDouble(Double.POSITIVE_INFINITY),
        Value.fromDouble(Double.NaN),
        Values.NULL);
  }

  @Test
  void equatesSignedZerosAndEqualSpans() {
    assertThat(
            ValueOrder.compareValues(DataType.DOUBLE, Value.fromDouble(-0.0), Value.fromDouble(0)))
        .isZero();
    Value month = new Value.Int128(Intervals.packHighWord(1, -1), 0);
    Value hours = new Value.Int128(0, 29 * Intervals.MICROS_PER_DAY);
    assertThat(ValueOrder.compareValues(DataType.INTERVAL, month, hours)).isZero();
  }

  @Test
  void ordersWideDecimalsAcrossTheWordBoundary() {
    DataType type = DataType.createDecimal(38, 0);
    List<BigInteger> numbers =
        Stream.of("-18446744073709551616", "-1", "0", "9223372036854775808", "18446744073709551616")
            .map(BigInteger::new)
            .toList();
    Value[] values =
        numbers.stream().map(number -> Value.fromUnscaled(number, type)).toArray(Value[]::new);
    assertAscending(type, values);
    assertThat(Arrays.stream(values).map(Value::toUnscaled)).isEqualTo(numbers);
  }

  @Test
  void ordersDocumentsByItemCountOfOutermostContainer() {
    assertAscending(
        DataType.JSONB,
        Stream.of(
                "[]",
                "null",
                "\"\\n\"",
                "\"a\"",
                "\"a\\\"]\"",
                "-1",
                "2",
                "10.5",
                "false",
                "true",
                "[[9, 9]]",
                "[[1], 2]",
                "[[1], 10]",
                "[[2], 1]",
                "[[1, 0], 0]",
                "[{}, 0]",
                "[0, 0, 0]",
                "{}",
                "{\"a\": {\"b\": \"}\", \"c\": 1}}",
                "{\"b\": 0}",
                "{\"a\": 0, \"b\": 0}")
            .map(Value::fromText)
            .toArray(Value[]::new));
  }

  @Test
  void stopsComparingLongDocumentsAfterCancellation() {
    Value longDocument = Value.fromText("[" + "1, ".repeat(1000) + "1]");
    Supplier<Integer> comparison =
        () -> ValueOrder.compareValues(DataType.JSONB, Value.fromText("[1]"), longDocument);
    assertThat(StepCancellation.runSteps(() -> false, comparison)).isNegative();
    assertThatThrownBy(() -> StepCancellation.runSteps(() -> true, comparison))
        .hasMessageContaining("cancelled");
  }

  @Test
  void ordersArraysByElements() {
    assertAscending(
        DataType.createArray(DataType.BIGINT),
        createArray(),
        createArray(-1, 5),
        createArray(2),
        createArray(2, 0),
        createArray(256));
  }

  private static Value createArray(long... elements) {
    return ArrayCodec.encodeArray(
        DataType.BIGINT, Arrays.stream(elements).mapToObj(Value::fromLong).toList());
  }

  private static void assertAscending(DataType type, Value... values) {
    for (int left = 0; left < values.length; left++) {
      for (int right = 0; right < values.length; right++) {
        assertThat(Integer.signum(ValueOrder.compareValues(type, values[left], values[right])))
            .as("%s against %s", values[left], values[right])
            .isEqualTo(Integer.compare(left, right));
      }
    }
  }
}
