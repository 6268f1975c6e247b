package io.sluice.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class RunMeterTest {
  private long nowNanos;
  private long cpuNanos;
  private int readingCount;
  private final RunMeter meter =
      new RunMeter(() -> {
        readingCount++;
        return cpuNanos;
      });

  @Test
  void deductsPreemptionFromItsOwnRun() {
    Random random = new Random(1);
    for (int index = 0; index < 10_000; index++) {
      long workNanos = random.nextInt(random.nextBoolean() ? 20_000 : 1_000_000);
      long preemptionNanos = random.nextInt(10) == 0 ? 200_000 + random.nextInt(5_000_000) : 0;
      meter.startRun(nowNanos);
      advanceClocks(workNanos, preemptionNanos);
      assertThat(meter.measureCpuNanos(nowNanos)).isEqualTo(workNanos);
      assertThat(meter.takeDescheduledNanos(nowNanos)).isEqualTo(preemptionNanos);
      assertThat(meter.takeDescheduledNanos(nowNanos)).isZero();
      assertThat(meter.finishRun(nowNanos)).isEqualTo(workNanos);
      advanceClocks(0, random.nextInt(1_000_000));
    }
  }

  @Test
  void readsCpuClockOnceForManyShortRuns() {
    for (int index = 0; index < 1_000; index++) {
      meter.startRun(nowNanos);
      advanceClocks(10_000, 0);
      assertThat(meter.finishRun(nowNanos)).isEqualTo(10_000);
    }
    assertThat(readingCount).isEqualTo(50);
  }

  private void advanceClocks(long workNanos, long idleNanos) {
    cpuNanos += workNanos;
    nowNanos += workNanos + idleNanos;
  }
}
