package io.sluice.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
  @Test
  void dividesDomainsEvenlyAndNeverMixesThem() {
    assertThat(
            RollingRestart.divideDomains(
                List.of(List.of(1, 2, 3, 4, 5), List.of(6, 7, 8, 9), List.of(10)), 4))
        .containsExactly(List.of(1, 2), List.of(3, 4, 5), List.of(6, 7, 8, 9), List.of(10));
  }
}
