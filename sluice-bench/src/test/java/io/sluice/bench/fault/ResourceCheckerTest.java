package io.sluice.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.bench.fault.ResourceSample.Resource;
import io.sluice.server.config.ByteSize;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResourceCheckerTest {
  @Test
  void catchesGrowthButNotWarmUpOrSpikes() {
    assertThat(checkMinutes(Resource.DESCRIPTORS, minute -> Math.min(100, 10 * minute))).isEmpty();
    assertThat(checkMinutes(Resource.DESCRIPTORS, minute -> minute == 29 ? 900 : 100)).isEmpty();
    assertThat(checkMinutes(Resource.DESCRIPTORS, minute -> 100 + 2 * minute))
        .singleElement()
        .asString()
        .startsWith("growth");
  }

  @Test
  void catchesSteadyGrowthWithinTheAbsoluteTolerance() {
    long[] leakingMebibytes = {157, 304, 346};
    long[] flatMebibytes = {138, 169, 178};
    assertThat(
            checkMinutes(
                Resource.DISK_CACHE_BYTES, minute -> leakingMebibytes[(int) minute / 10] << 20))
        .singleElement()
        .asString()
        .startsWith("growth");
    assertThat(
            checkMinutes(
                Resource.DISK_CACHE_BYTES, minute -> flatMebibytes[(int) minute / 10] << 20))
        .isEmpty();
  }

  @Test
  void catchesLeakedReservationsBeneathTheVariationOfRunningQueries() {
    LongUnaryOperator runningBytes = minute -> minute % 5 == 0 ? 0 : (5 * minute) << 20;
    assertThat(checkMinutes(Resource.QUERY_MEMORY_BYTES, runningBytes)).isEmpty();
    assertThat(
            checkMinutes(
                Resource.QUERY_MEMORY_BYTES,
                minute -> ((2 * minute) << 20) + runningBytes.applyAsLong(30 - minute)))
        .singleElement()
        .asString()
        .startsWith("growth");
  }

  @Test
  void catchesLeakThatIsPartlyReserved() {
    assertThat(
            checkMinutes(minute ->
                Map.of(
                    Resource.QUERY_MEMORY_BYTES,
                    minute << 20,
                    Resource.UNRESERVED_HEAP_BYTES,
                    minute << 20)))
        .singleElement()
        .asString()
        .contains("UNRESERVED_HEAP_BYTES + QUERY_MEMORY_BYTES");
  }

  @Test
  void catchesResidentMemoryAboveTheCap() {
    assertThat(checkMinutes(Resource.RESIDENT_BYTES, minute -> minute == 3 ? 2L << 30 : 1L << 30))
        .singleElement()
        .asString()
        .startsWith("memory");
  }

  private static List<String> checkMinutes(Resource resource, LongUnaryOperator valueByMinute) {
    return checkMinutes(minute -> Map.of(resource, valueByMinute.applyAsLong(minute)));
  }

  private static List<String> checkMinutes(LongFunction<Map<Resource, Long>> valuesByMinute) {
    return ResourceChecker.checkSamples(
        LongStream.range(0, 30)
            .mapToObj(minute ->
                new ResourceSample(
                    Instant.ofEpochSecond(60 * minute), "worker", 1, valuesByMinute.apply(minute)))
            .toList(),
        new ByteSize(ByteSize.GIBIBYTE));
  }
}
