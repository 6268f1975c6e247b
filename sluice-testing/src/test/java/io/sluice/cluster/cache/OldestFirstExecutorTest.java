package io.sluice.cluster.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OldestFirstExecutorTest {
  @Test
  void runsEarlierStartsFirstAndEqualOnesInOrder() {
    List<Runnable> queued = new ArrayList<>();
    List<Integer> order = new ArrayList<>();
    OldestFirstExecutor executor = new OldestFirstExecutor(queued::add);
    long[] startNanos = {30, 10, 20, 10};

    IntStream.range(0, startNanos.length)
        .forEach(index -> executor.execute(startNanos[index], () -> order.add(index)));
    queued.forEach(Runnable::run);

    assertThat(order).containsExactly(1, 3, 2, 0);
  }
}
