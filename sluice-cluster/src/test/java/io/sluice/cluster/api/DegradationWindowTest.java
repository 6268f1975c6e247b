package io.sluice.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DegradationWindowTest {
  private final DegradationWindow window = new DegradationWindow();

  private void recordQueries(int count, long millis, @Nullable SqlState state) {
    for (int index = 0; index < count; index++) {
      window.recordQuery(millis * 1_000_000, state == null ? null : new QueryException(state, ""));
    }
  }

  @Test
  void countsSlowQueriesAndServerErrorsForTenSamples() {
    recordQueries(700, 5, null);
    recordQueries(100, 5, SqlState.SYNTAX_ERROR);
    recordQueries(100, 1_001, null);
    recordQueries(50, 5, SqlState.CONNECTION_FAILURE);
    recordQueries(50, 5, SqlState.INTERNAL_ERROR);
    for (int index = 0; index < 10; index++) {
      assertThat(window.computePercent()).isEqualTo(20);
      window.takeSample();
    }
    assertThat(window.computePercent()).isZero();
  }

  @Test
  void limitsWeightOfFewQueries() {
    recordQueries(2, 60_000, null);
    assertThat(window.computePercent()).isEqualTo(2);
  }
}
