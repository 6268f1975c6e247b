package io.sluice.execution.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.source.Int64Range;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeConditionsTest {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int RADIUS_SECONDS = 2 * 86_400;

  /** A local time in a gap or an overlap is tested with both offsets. */
  @ParameterizedTest
  @CsvSource({
    "America/New_York, 2026-03-08T07:00:00Z",
    "America/New_York, 2026-11-01T06:00:00Z",
    "Pacific/Apia, 2011-12-30T10:00:00Z",
    "Asia/Kathmandu, 2026-01-01T00:00:00Z"
  })
  void keepsTheSideOfEachTimeOutsideACut(ZoneId zone, Instant center) {
    ZoneRules rules = zone.getRules();
    Random random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      long operand = center.getEpochSecond() + random.nextInt(-RADIUS_SECONDS, RADIUS_SECONDS);
      long time = operand + random.nextInt(-RADIUS_SECONDS, RADIUS_SECONDS);
      LocalDateTime local = LocalDateTime.ofEpochSecond(time, 0, ZoneOffset.UTC);
      List<ZoneOffset> offsets =
          rules.getTransition(local) == null
              ? rules.getValidOffsets(local)
              : List.of(
                  rules.getTransition(local).getOffsetBefore(),
                  rules.getTransition(local).getOffsetAfter());
      for (ZoneOffset offset : offsets) {
        checkSide(time, time - offset.getTotalSeconds(), operand, 1, zone);
      }
      checkSide(
          time,
          time + rules.getOffset(Instant.ofEpochSecond(time)).getTotalSeconds(),
          operand,
          -1,
          zone);
    }
  }

  private static void checkSide(
      long time, long convertedTime, long operand, int offsetSign, ZoneId zone) {
    Int64Range cut = TimeConditions.computeCut(operand * MICROS_PER_SECOND, offsetSign, zone);
    if (time * MICROS_PER_SECOND < cut.low()) {
      assertThat(convertedTime).isLessThan(operand);
    } else if (time * MICROS_PER_SECOND > cut.high()) {
      assertThat(convertedTime).isGreaterThan(operand);
    }
    assertThat(cut.high() - cut.low()).isLessThan(86_403 * MICROS_PER_SECOND);
  }
}
