package io.sluice.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.storage.source.TenantBuckets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final List<Member> workers = TestMembers.createWorkers(10, 1);

  @Test
  void movesOnlyTheKeysOfALostWorkerAndToTheirSecondOwners() {
    WorkerRing before = new WorkerRing(workers, PlacementMap.EMPTY);
    WorkerRing after = new WorkerRing(workers.subList(1, workers.size()), PlacementMap.EMPTY);
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      long key = TenantBuckets.getPlacementKey(bucket);
      WorkerRing.Owners owners = before.findOwners(key);
      Member first = before.getWorker(owners.firstIndex());
      Member expected =
          first == workers.getFirst() ? before.getWorker(owners.secondIndex()) : first;
      assertThat(after.getWorker(after.findOwners(key).firstIndex())).isSameAs(expected);
    }
  }

  @Test
  void excludesTheWorkerWithTheMostFailedLinksUntilTheyExpire() {
    FailedLinks links = new FailedLinks();
    Member isolated = workers.get(3);
    links.addLink(isolated, workers.get(0), 0);
    links.addLink(isolated, workers.get(1), 0);
    links.addLink(workers.get(2), isolated, 0);
    assertThat(links.selectConnectedWorkers(workers)).hasSize(9).doesNotContain(isolated);

    List<Member> newSessions = TestMembers.createWorkers(10, 1);
    assertThat(links.selectConnectedWorkers(newSessions))
        .hasSize(9)
        .doesNotContain(newSessions.get(3));

    assertThat(links.removeStaleLinks(TimeUnit.MINUTES.toNanos(2))).isTrue();
    assertThat(links.selectConnectedWorkers(workers)).hasSize(10);
  }

  @Test
  void excludesOneSideOfEachLinkAfterManyFailures() {
    List<Member> many = TestMembers.createWorkers(1_000, 1);
    FailedLinks links = new FailedLinks();
    for (int index = 0; index < 100_000; index++) {
      links.addLink(many.get(index / 200), many.get(800 + index % 200), 0);
    }
    assertThat(links.selectConnectedWorkers(many)).hasSize(1_000 - Math.ceilDiv(4_096, 200));
  }

  @Test
  void addsUpPausesThatFollowEachOther() {
    FailureDetector detector = new FailureDetector();
    for (int pauseCount = 1; pauseCount <= 3; pauseCount++) {
      assertThat(detector.isIntermittent()).isFalse();
      detector.recordProbe();
      for (int tick = 0; tick < 60; tick++) {
        detector.recordTick();
      }
      detector.recordAnswer();
      detector.recordTick();
    }
    assertThat(detector.isIntermittent()).isTrue();

    for (int tick = 0; tick < 40; tick++) {
      detector.recordTick();
    }
    assertThat(detector.isIntermittent()).isFalse();
  }

  @Test
  void judgesBusyAndIdleWorkersAlikeUnderUniformLatency() {
    for (int intervalTicks : new int[] {2, 20}) {
      for (int roundTripTicks : new int[] {4, 7}) {
        FailureDetector detector = new FailureDetector();
        int answerTick = -1;
        for (int tick = 0; tick < 400; tick++) {
          detector.recordTick();
          if (tick == answerTick) {
            detector.recordAnswer();
          } else if (detector.isProbeDue(intervalTicks)) {
            detector.recordProbe();
            answerTick = tick + roundTripTicks;
          }
        }
        assertThat(detector.isIntermittent())
            .as("interval_ticks=%d round_trip_ticks=%d", intervalTicks, roundTripTicks)
            .isEqualTo(roundTripTicks == 7);
      }
    }
  }

  @Test
  void suspectsLaterAfterASlowRoundTripButNotAfterAPause() {
    FailureDetector detector = new FailureDetector();
    assertThat(countTicksToSuspicion(detector, 10)).isEqualTo(6);
    assertThat(countTicksToSuspicion(detector, 100)).isEqualTo(30);
    assertThat(countTicksToSuspicion(detector, 100)).isLessThanOrEqualTo(30);
    assertThat(detector.hasFailed()).isFalse();
  }

  @Test
  void toleratesOnlyThePausesThatMostWorkersHave() {
    assertThat(countSuspicions(32, false)).isGreaterThan(200);
    assertThat(countSuspicions(32, true)).isZero();
    assertThat(countSuspicions(4, true)).isEqualTo(countSuspicions(4, false)).isPositive();
  }

  /**
   * Counts the suspicions among 32 busy workers in minutes 3 to 10. The noisy ones answer one probe
   * in 150, or about every 15 s, after up to 800 ms.
   */
  private static int countSuspicions(int noisyCount, boolean sharesNoise) {
    Random random = new Random(1);
    List<FailureDetector> detectors = Stream.generate(FailureDetector::new).limit(32).toList();
    int[] answerTicks = new int[detectors.size()];
    int suspicionCount = 0;
    for (int tick = 0; tick < 12_000; tick++) {
      for (int index = 0; index < detectors.size(); index++) {
        FailureDetector detector = detectors.get(index);
        boolean wasSuspected = detector.isSuspected();
        detector.recordTick();
        suspicionCount += tick >= 2_400 && detector.isSuspected() && !wasSuspected ? 1 : 0;
        if (detector.isProbeDue(2)) {
          detector.recordProbe();
          answerTicks[index] =
              tick + (index < noisyCount && random.nextInt(150) == 0 ? random.nextInt(4, 17) : 0);
        }
        if (tick == answerTicks[index]) {
          detector.recordAnswer();
        }
      }
      if (sharesNoise && tick % 20 == 0) {
        FailureDetector.shareNoise(detectors);
      }
    }
    return suspicionCount;
  }

  private static int countTicksToSuspicion(FailureDetector detector, int roundTripTicks) {
    detector.recordProbe();
    int trustedTickCount = 0;
    for (int tick = 0; tick < roundTripTicks; tick++) {
      trustedTickCount += detector.isSuspected() ? 0 : 1;
      detector.recordTick();
    }
    detector.recordAnswer();
    return trustedTickCount;
  }
}
