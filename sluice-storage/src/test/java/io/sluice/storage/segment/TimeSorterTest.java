package io.sluice.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.store.UnlimitedBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeSorterTest {
  @Test
  void sortsClusteredAndExtremeTimesStably() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      int start = random.nextInt(3);
      long[] clusters = random.longs(1 + random.nextInt(20)).toArray();
      int spreadShift = random.nextInt(Long.SIZE);
      long[] original = new long[start + random.nextInt(1 << random.nextInt(14))];
      Arrays.setAll(
          original,
          _ -> clusters[random.nextInt(clusters.length)] + (random.nextLong() >> spreadShift));
      long[] times = original.clone();
      int[] rows = IntStream.range(0, times.length).toArray();
      int[] expectedRows =
          IntStream.concat(
                  IntStream.range(0, start),
                  IntStream.range(start, times.length)
                      .boxed()
                      .sorted(Comparator.comparingLong(row -> original[row]))
                      .mapToInt(row -> row))
              .toArray();

      TimeSorter.sortRows(times, rows, start, times.length, new UnlimitedBudget());

      assertThat(rows).as("trial=%d", trial).isEqualTo(expectedRows);
      assertThat(times).isEqualTo(Arrays.stream(rows).mapToLong(row -> original[row]).toArray());
    }
  }
}
