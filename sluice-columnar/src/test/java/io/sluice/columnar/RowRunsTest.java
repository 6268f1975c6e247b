package io.sluice.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

final class RowRunsTest {
  /** Bursts and loose bounds make the estimated ends of the runs wrong. */
  @Test
  void findsTheBucketsOfSortedRows() {
    Random random = new Random(1);
    int mappedCount = 0;
    for (int trial = 0; trial < 1000; trial++) {
      double skew = Math.pow(2, random.nextInt(-3, 4));
      int[] codes =
          random
              .doubles(random.nextInt(1, Batch.MAX_ROW_COUNT + 1))
              .mapToInt(draw -> (int) (10_000 * Math.pow(draw, skew)))
              .sorted()
              .toArray();
      PackedRows rows = new PackedRows();
      rows.setEncoding(0, 1, false, true);
      System.arraycopy(codes, 0, rows.resetRows(codes.length), 0, codes.length);
      Int64Vector source = new Int64Vector();
      source.deferRows(codes.length, rows);
      long margin = (1L << random.nextInt(random.nextBoolean() ? 2 : 63)) - 1;
      source.setBounds(codes[0] - margin, codes[codes.length - 1] + margin);
      long width = random.nextInt(500, 12_000);
      LongUnaryOperator getBucket = value -> Math.floorDiv(value, width);
      Int64Vector buckets = new Int64Vector(new long[codes.length]);

      if (RowRuns.tryMapRows(source, getBucket, buckets)) {
        assertThat(buckets.getValues())
            .isEqualTo(Arrays.stream(codes).asLongStream().map(getBucket).toArray());
        mappedCount++;
      }
    }
    assertThat(mappedCount).isGreaterThan(500);
  }
}
