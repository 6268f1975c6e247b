package io.sluice.storage.cache.fill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompilationWindowTest {
  /** Returns when a JVM settles whose compiler is always busy until {@code busyMillis}. */
  private static long findSettledMillis(long busyMillis) {
    var window = new CompilationWindow();
    long millis = 0;
    while (!window.checkSettled(millis * 1_000_000, Math.min(millis, busyMillis))) {
      millis += 250;
    }
    return millis;
  }

  @ParameterizedTest
  @CsvSource({"0, 5000", "13000, 17250", "21000, 25250", "600000, 90000"})
  void settlesWithinOneWindowOfLastCompilation(long busyMillis, long expectedMillis) {
    assertThat(findSettledMillis(busyMillis)).isEqualTo(expectedMillis);
  }
}
