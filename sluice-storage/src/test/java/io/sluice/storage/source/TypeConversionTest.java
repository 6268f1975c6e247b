package io.sluice.storage.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Checks single values, because in a scan the first refused value hides all others. */
class TypeConversionTest {
  private static final Map<DataType, Integer> MAGNITUDE_BITS =
      Map.of(DataType.SMALLINT, 15, DataType.INTEGER, 31, DataType.BIGINT, 63);

  private final Random random = new Random(1);

  @Test
  void convertsEachNumberExactlyOrRefusesIt() {
    List<DataType> types =
        new ArrayList<>(
            List.of(
                DataType.SMALLINT,
                DataType.INTEGER,
                DataType.BIGINT,
                DataType.REAL,
                DataType.DOUBLE));
    for (int precision : new int[] {4, 5, 10, 18, 19, 20, 38}) {
      for (int scale : new int[] {0, 2, precision}) {
        types.add(DataType.createDecimal(precision, scale));
      }
    }
    for (DataType source : types) {
      for (DataType target : types) {
        for (int index = 0; index < 100; index++) {
          checkConversion(generateValue(source), source, target);
        }
      }
    }
  }

  private static void checkConversion(Value value, DataType source, DataType target) {
    Value converted = TypeConversion.convertBound(value, source, target);
    BigDecimal expected = decodeNumber(value, source);
    String description = expected + " from " + source + " to " + target;
    if (converted.isNull()) {
      assertThat(expected.signum() != 0 || TypeConversion.findConversion(source, target) == null)
          .as(description)
          .isTrue();
      return;
    }
    BigDecimal actual = decodeNumber(converted, target);
    // A double stands for the one decimal of 15 digits that is nearest to it.
    boolean isNearest = source.isDecimal() && target.equals(DataType.DOUBLE);
    assertThat(isNearest ? actual.round(new MathContext(15)) : actual)
        .as(description)
        .isEqualByComparingTo(expected);
    assertThat(target.isFloatingPoint() || converted.toUnscaled().compareTo(getLimit(target)) < 0)
        .as(description)
        .isTrue();
  }

  private Value generateValue(DataType type) {
    BigInteger magnitude = new BigInteger(random.nextInt(1 << random.nextInt(3, 8)), random);
    BigInteger number = random.nextBoolean() ? magnitude : magnitude.negate();
    if (type.isFloatingPoint()) {
      double scaled = number.doubleValue() / random.nextInt(1, 5);
      return Value.fromDouble(type.equals(DataType.REAL) ? (float) scaled : scaled);
    }
    return Value.fromUnscaled(number.remainder(getLimit(type)), type);
  }

  private static BigInteger getLimit(DataType type) {
    return MAGNITUDE_BITS.get(type) instanceof Integer bitCount
        ? BigInteger.TWO.pow(bitCount)
        : BigInteger.TEN.pow(type.precision());
  }

  private static BigDecimal decodeNumber(Value value, DataType type) {
    return type.isFloatingPoint()
        ? new BigDecimal(value.toDouble())
        : new BigDecimal(value.toUnscaled(), type.scale());
  }
}
