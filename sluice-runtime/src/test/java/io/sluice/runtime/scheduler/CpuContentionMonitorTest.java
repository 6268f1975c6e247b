package io.sluice.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.scheduler.CpuContentionMonitor.CpuTimes;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuContentionMonitorTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a busy program, 100 0 0 0 0, true",
    "a busy program beside a foreground thread, 55 45 0 0 0, true",
    "compute threads of any node, 15 75 10 0 0, false",
    "a program that leaves idle time, 60 0 5 30 5, false",
    "a kernel without accounting, 0 0 0 0 0, false"
  })
  void samplesOnlyTheAllowedCores(String load, String ticks, boolean expected) {
    List<String> lines =
        List.of(
            "cpu  900 0 0 0 0", "cpu0 900 0 0 0 0", "cpu1 " + ticks, "cpu2 0 0 0 900 0", "ctxt 7");

    CpuTimes times = CpuTimes.parseTimes(lines, BitSet.valueOf(new long[] {0b010}));

    assertThat(times.showsContentionSince(new CpuTimes(0, 0, 0))).as(load).isEqualTo(expected);
  }
}
