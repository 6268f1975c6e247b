package io.sluice.columnar.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.time.Dates;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TextRoundTripTest {
  private static final ZoneId ZONE = ZoneId.of("America/New_York");

  private final Random random = new Random(1);

  @Test
  void writesIntegersAndDecimalsAsJavaDoes() {
    for (int iteration = 0; iteration < 20_000; iteration++) {
      long integer = random.nextLong() >> random.nextInt(Long.SIZE);
      assertThat(checkRoundTrip(DataType.BIGINT, Value.fromLong(integer)))
          .isEqualTo(Long.toString(integer));
      DataType type = DataType.createDecimal(38, random.nextInt(39));
      BigInteger unscaled =
          new BigInteger(random.nextInt(127), random)
              .multiply(BigInteger.valueOf(Long.signum(integer)));
      assertThat(checkRoundTrip(type, Value.fromUnscaled(unscaled, type)))
          .isEqualTo(new BigDecimal(unscaled, type.scale()).toPlainString());
    }
  }

  @Test
  void readsWhatItWrites() {
    for (int iteration = 0; iteration < 5_000; iteration++) {
      long timestamp =
          random.nextLong(Dates.MIN_TIMESTAMP / 2, Dates.MAX_TIMESTAMP) >> random.nextInt(20);
      checkRoundTrip(
          DataType.DOUBLE,
          Value.fromDouble(
              Math.scalb(random.nextGaussian(), random.nextInt(-1070, 1020) >> random.nextInt(8))));
      checkRoundTrip(
          DataType.REAL,
          Value.fromDouble((float) Math.scalb(random.nextGaussian(), random.nextInt(-40, 40))));
      checkRoundTrip(DataType.DATE, Value.fromLong(Dates.getEpochDay(timestamp)));
      checkRoundTrip(DataType.TIME, Value.fromLong(Dates.getTimeOfDay(timestamp)));
      checkRoundTrip(DataType.TIMESTAMP, Value.fromLong(timestamp));
      checkRoundTrip(DataType.TIMESTAMPTZ, Value.fromLong(timestamp));
      checkRoundTrip(DataType.UUID, new Value.Int128(random.nextLong(), random.nextLong()));
      checkRoundTrip(
          DataType.INTERVAL,
          new Value.Int128(
              Intervals.packHighWord(random.nextInt(-30, 30), random.nextInt(-3, 3)), timestamp));
      String text =
          random
              .ints(random.nextInt(4), 0, 8)
              .mapToObj(index -> "a \"\\,{}é".substring(index, index + 1))
              .collect(Collectors.joining());
      checkRoundTrip(
          DataType.createArray(DataType.TEXT),
          ArrayCodec.encodeArray(DataType.TEXT, List.of(Value.fromText(text), Values.NULL)));
    }
  }

  private static String checkRoundTrip(DataType type, Value value) {
    String text = TextFormatter.formatValue(type, value, ZONE);
    assertThat(TextParser.parseValue(type, text, ZONE)).as("%s %s", type, text).isEqualTo(value);
    return text;
  }
}
