package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.store.UnlimitedBudget;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceRowsTest {
  @Test
  void restoresRunsAtAnyDistance() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      int bound = (Integer.MAX_VALUE - 1000) >> random.nextInt(31);
      int[] rows =
          random
              .ints(random.nextInt(20), 0, bound)
              .flatMap(start ->
                  IntStream.range(start, start + 1 + random.nextInt(2) * random.nextInt(300)))
              .toArray();
      int start = random.nextInt(rows.length + 1);

      SourceRows original = new SourceRows(rows, start, rows.length);
      SourceRows decoded =
          SegmentCodec.decodeRows(SegmentCodec.encodeRows(original, new UnlimitedBudget()));

      assertThat(decoded).isEqualTo(original);
      assertThat(decoded.addOffset(3).listRows())
          .isEqualTo(Arrays.stream(rows).skip(start).map(row -> row + 3).toArray());
    }
  }

  @Test
  void storesARowOfAShardInOneByte() {
    Random random = new Random(1);
    int[] rows = IntStream.range(0, 100_000).filter(_ -> random.nextInt(4) == 0).toArray();

    assertThat(new SourceRows(rows, 0, rows.length).getRetainedBytes()).isLessThan(rows.length);
  }
}
