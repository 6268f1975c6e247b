package io.sluice.cluster.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadlineExecutorTest {
  private final Queue<Runnable> queued = new ArrayDeque<>();
  private final List<Integer> order = new ArrayList<>();
  private final DeadlineExecutor executor = new DeadlineExecutor(queued::add);

  @Test
  void runsEarlierDeadlinesFirstAndEqualOnesInOrder() {
    long[] deadlineNanos = {30, 10, 20, 10};

    IntStream.range(0, deadlineNanos.length)
        .forEach(index -> executor.execute(deadlineNanos[index], index, () -> order.add(index)));
    runQueuedActions();

    assertThat(order).containsExactly(1, 3, 2, 0);
  }

  @Test
  void runsOtherKeysWhileOneKeyIsRunning() {
    // The nested call stands for the other threads.
    executor.execute(
        10,
        7,
        () -> {
          runQueuedActions();
          order.add(0);
        });
    executor.execute(30, 7, () -> order.add(1));
    executor.execute(20, 7, () -> order.add(2));
    executor.execute(40, 8, () -> order.add(3));
    runQueuedActions();

    assertThat(order).containsExactly(3, 0, 2, 1);
  }

  private void runQueuedActions() {
    while (!queued.isEmpty()) {
      queued.remove().run();
    }
  }
}
