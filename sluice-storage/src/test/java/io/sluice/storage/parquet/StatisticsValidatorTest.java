package io.sluice.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import java.util.Arrays;
import java.util.Random;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

class StatisticsValidatorTest {
  private final Random random = new Random(1);

  @Test
  void rejectsExactlyTheStringsOutsideBounds() {
    StatisticsValidator validator =
        new StatisticsValidator(
            new ParquetField.Primitive(
                0,
                0,
                0,
                new PrimitiveType(
                    Type.BYTE_ARRAY, 0, DataType.BYTEA, PrimitiveType.Conversion.NONE),
                null));
    for (int iteration = 0; iteration < 10_000; iteration++) {
      Value min = random.nextInt(8) == 0 ? Values.NULL : createString();
      Value max = random.nextInt(8) == 0 ? Values.NULL : createString();
      Value value = createString();
      FlatVector values = DataType.BYTEA.createVector();
      values.appendValue(value);
      validator.openChunk(
          new ColumnChunk(0, 0, 0, 1, CompressionCodec.UNCOMPRESSED, 0, 1, min, max));
      boolean isOutside =
          (!min.isNull() && Arrays.compareUnsigned(value.toBytes(), min.toBytes()) < 0)
              || (!max.isNull() && Arrays.compareUnsigned(value.toBytes(), max.toBytes()) > 0);
      assertThat(
              catchThrowableOfType(QueryException.class, () -> validator.checkValues(values))
                  != null)
          .as("iteration=%d", iteration)
          .isEqualTo(isOutside);
    }
  }

  /** Returns strings that share long prefixes. */
  private Value createString() {
    byte[] bytes = new byte[random.nextInt(20)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) (random.nextInt(12) == 0 ? random.nextInt() : 0);
    }
    return new Value.Bytes(bytes);
  }
}
