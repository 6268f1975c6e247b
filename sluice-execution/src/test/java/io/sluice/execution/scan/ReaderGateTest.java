package io.sluice.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.execution.scan.ReaderGate.Decision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderGateTest {
  private final ReaderGate gate = new ReaderGate(3, 3);
  private final List<Integer> wokenInstances = new ArrayList<>();

  @Test
  void admitsOneReaderForEachIdleThread() {
    assertThat(enterGate(0, 1, 2, 3))
        .containsExactly(Decision.READ, Decision.WAIT, Decision.WAIT, Decision.WAIT);

    gate.admitReaders(0, 0);
    assertThat(wokenInstances).isEmpty();

    gate.admitReaders(1, 0);
    gate.admitReaders(1, 0);
    assertThat(wokenInstances).containsExactly(1);
    assertThat(enterGate(1)).containsExactly(Decision.READ);

    gate.admitReaders(8, 0);
    assertThat(wokenInstances).containsExactly(1, 2, 3);
    assertThat(enterGate(3, 2)).containsExactly(Decision.READ, Decision.SKIP);
  }

  @Test
  void admitsTheReadersOfALongQueryWithoutIdleThreads() {
    enterGate(0, 1, 2);

    gate.admitReaders(0, 1_000_000_000);

    assertThat(wokenInstances).containsExactly(1, 2);
    assertThat(enterGate(1, 2)).containsOnly(Decision.READ);
  }

  @Test
  void takesIdleThreadsWhenAScanOutlastsItsEstimate() {
    ReaderGate underestimated = new ReaderGate(1, 3);
    underestimated.tryEnter(() -> {});

    underestimated.admitReaders(8, 100_000);
    assertThat(underestimated.tryEnter(() -> wokenInstances.add(1))).isEqualTo(Decision.WAIT);

    underestimated.admitReaders(8, 5_000_000);
    assertThat(wokenInstances).containsExactly(1);
  }

  @Test
  void endsWaitingInstancesWhenNoMorselIsLeft() {
    enterGate(0, 1, 2);

    gate.markExhausted();
    gate.admitAllReaders();

    assertThat(wokenInstances).containsExactly(1, 2);
    assertThat(enterGate(1, 2)).containsOnly(Decision.SKIP);
  }

  private List<Decision> enterGate(int... instances) {
    return Arrays.stream(instances)
        .mapToObj(instance -> gate.tryEnter(() -> wokenInstances.add(instance)))
        .toList();
  }
}
