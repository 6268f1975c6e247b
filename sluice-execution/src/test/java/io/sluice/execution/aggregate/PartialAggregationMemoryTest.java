package io.sluice.execution.aggregate;

import static io.sluice.columnar.DataType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.plan.AggregateCall;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartialAggregationMemoryTest {
  private static final long QUERY_LIMIT_BYTES = 8 << 20;
  private static final int KEY_COUNT = 200_000;
  private static final int ROWS_PER_KEY = 2;
  private static final List<AggregateCall> CALLS =
      List.of(new AggregateCall("count", List.of(), false, null, List.of(), BIGINT));

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void leavesHalfOfTheQueryLimitToConsumers(int instanceCount) {
    Random random = new Random(1);
    List<Batch> input =
        Stream.generate(() -> createBatch(random))
            .limit(KEY_COUNT * ROWS_PER_KEY / Batch.MAX_ROW_COUNT)
            .toList();
    AggregationRunner partialRunner =
        new AggregationRunner(List.of(BIGINT), List.of(0), CALLS)
            .limitQueryMemory(QUERY_LIMIT_BYTES);

    List<Batch> states = partialRunner.runPartialStage(input, instanceCount);

    assertThat(partialRunner.getPeakBytes()).isLessThan(QUERY_LIMIT_BYTES / 2);
    AggregationRunner.assertSameRows(
        new AggregationRunner(List.of(BIGINT, BIGINT), List.of(0), CALLS).runFinal(states),
        new AggregationRunner(List.of(BIGINT), List.of(0), CALLS).runSingle(input));
  }

  /** Repeats each key, so that the partial step does not pass its rows through. */
  private static Batch createBatch(Random random) {
    long[] keys = new long[Batch.MAX_ROW_COUNT];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = row % ROWS_PER_KEY == 0 ? random.nextLong() : keys[row - 1];
    }
    return new Batch(keys.length, new ColumnVector[] {new Int64Vector(keys)});
  }
}
