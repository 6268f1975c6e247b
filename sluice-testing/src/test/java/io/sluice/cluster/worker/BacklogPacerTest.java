package io.sluice.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BacklogPacerTest {
  private static final long ATTEMPT_NANOS = 100_000;

  private final Simulation simulation = new Simulation(1);
  private final BacklogPacer pacer = new BacklogPacer(simulation, 1);

  @Test
  void neverDelaysTheOnlyTenant() {
    assertThat(countAttemptsInSecond("flood", 100)).isEqualTo(10_000);
  }

  @Test
  void limitsABacklogOnlyWhileAnotherTenantIsActive() {
    assertThat(countAttemptsInSecond("other", 100)).isBetween(700, 750);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(countAttemptsInSecond("other", 0)).isEqualTo(10_000);
  }

  @Test
  void neverDelaysABacklogWithHalfOfTheAttempts() {
    assertThat(countAttemptsInSecond("other", 10_000)).isEqualTo(10_000);
  }

  /** Runs a backlog in one slot, beside {@code otherCount} attempts that have no backlog. */
  private int countAttemptsInSecond(String otherTenant, int otherCount) {
    int backlogCount = 0;
    int endedOtherCount = 0;
    for (long elapsedNanos = 0; elapsedNanos < 1e9; backlogCount++) {
      long nanos = pacer.computeStartDelayNanos("flood", true) + ATTEMPT_NANOS;
      simulation.runFor(Duration.ofNanos(nanos));
      elapsedNanos += nanos;
      for (; endedOtherCount < otherCount * (elapsedNanos / 1e9); endedOtherCount++) {
        assertThat(pacer.computeStartDelayNanos(otherTenant, false)).isZero();
      }
    }
    return backlogCount;
  }
}
