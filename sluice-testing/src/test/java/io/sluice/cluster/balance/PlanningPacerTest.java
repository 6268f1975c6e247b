package io.sluice.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanningPacerTest {
  @ParameterizedTest
  @CsvSource({"0, 360", "30, 11", "600, 2"})
  void plansFewerMapsInAnHourTheLongerTheirLoadsTake(int loadSeconds, int expectedMapCount) {
    PlanningPacer pacer = new PlanningPacer(0);
    int mapCount = 0;
    int loadEndSecond = 0;
    for (int second = 0; second < 3600; second++) {
      long nanos = TimeUnit.SECONDS.toNanos(second);
      if (pacer.checkDue(second <= loadEndSecond && mapCount > 0, nanos)) {
        pacer.recordPlanning(nanos);
        loadEndSecond = second + loadSeconds;
        mapCount++;
      }
    }

    assertThat(mapCount).isEqualTo(expectedMapCount);
  }
}
