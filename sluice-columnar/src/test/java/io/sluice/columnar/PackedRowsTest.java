package io.sluice.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.decimal.Decimals;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class PackedRowsTest {
  @Test
  void decodesDoublesAsADivisionDoes() {
    Random random = new Random(1);
    PackedRows rows = new PackedRows();
    long[] words = new long[Batch.MAX_ROW_COUNT];
    for (int trial = 0; trial < 2000; trial++) {
      long base = random.nextLong() >> random.nextInt(13, Long.SIZE);
      long divisor = Decimals.getPowerOfTen(random.nextInt(7));
      rows.setEncoding(base, divisor, true, false);
      Arrays.setAll(rows.resetRows(words.length), row -> row);

      rows.writeRows(words);

      assertThat(words)
          .isEqualTo(
              LongStream.range(base, base + words.length)
                  .map(digits -> Double.doubleToRawLongBits((double) digits / divisor))
                  .toArray());
    }
  }
}
