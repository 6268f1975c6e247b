package io.sluice.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.config.NodeRole;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.protocol.LoadMessage.LevelLoad;
import io.sluice.cluster.protocol.NodeDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final long POOL_BYTES = 1_000L << 20;
  private static final long TINY_NANOS = 300_000;
  private static final long LARGE_NANOS = 300_000_000;
  private static final NodeDescription FIRST = describeWorker("w0");
  private static final NodeDescription SECOND = describeWorker("w1");

  private final AdmissionQueue queue = new AdmissionQueue(Runnable::run, TenantPolicy.DEFAULT);
  private long lastArrival;

  @Test
  void admitsThreeLargeAttemptsForEachThreadAndThenTheOldest() {
    List<Ticket> tickets = requestMany(10, "a", LARGE_NANOS, 0);
    assertThat(countGranted(tickets)).isEqualTo(6);
    Ticket retry =
        queue.requestAdmission(
            new AttemptDemand("a", 0, List.of(FIRST), LARGE_NANOS, 1, 0), () -> {});

    queue.releaseTicket(tickets.get(0));
    assertThat(retry.isGranted).isTrue();
    queue.releaseTicket(tickets.get(1));
    assertThat(tickets.subList(6, 10))
        .extracting(ticket -> ticket.isGranted)
        .containsExactly(true, false, false, false);
  }

  @Test
  void letsSmallAttemptsPassTheLargeOnesOfTheirTenant() {
    requestMany(100, "a", LARGE_NANOS, POOL_BYTES / 4);
    assertThat(requestMany(50, "a", TINY_NANOS, 1 << 20)).noneMatch(Ticket::hasWaited);
    assertThat(request("a", TINY_NANOS, 0, FIRST).hasWaited()).isTrue();
  }

  @Test
  void limitsMemoryButKeepsEachThreadBusy() {
    assertThat(countGranted(requestMany(10, "a", LARGE_NANOS, POOL_BYTES / 20))).isEqualTo(4);
    assertThat(countGranted(requestMany(10, "a", 4 * LARGE_NANOS, POOL_BYTES))).isEqualTo(2);
    assertThat(queue.getMemoryWaitCount()).isEqualTo(14);
    assertThat(queue.getCpuWaitCount()).isZero();
  }

  @Test
  void countsReportedMemoryAboveThePrediction() {
    List<Ticket> tickets = requestMany(2, "a", LARGE_NANOS, 0);
    queue.recordUsage(tickets.getFirst(), 0, true, POOL_BYTES / 4, 0);
    assertThat(request("a", LARGE_NANOS, 0, FIRST).hasWaited()).isTrue();
  }

  @Test
  void keepsRoomForOtherTenantsBesideAFlood() {
    List<Ticket> flood = requestMany(1_000, "a", TINY_NANOS, 0);
    assertThat(requestMany(12, "b", TINY_NANOS, 0)).noneMatch(Ticket::hasWaited);
    assertThat(request("c", TINY_NANOS, 0, FIRST).hasBacklog()).isFalse();

    flood.subList(0, 50).forEach(queue::releaseTicket);
    assertThat(flood.get(50).hasBacklog()).isTrue();
  }

  @Test
  void keepsThatRoomBesideAttemptsThatHaveOutlastedALighterLevel() {
    requestMany(50, "a", TINY_NANOS, 0)
        .forEach(ticket -> queue.recordUsage(ticket, 0, true, POOL_BYTES / 50, LARGE_NANOS));

    assertThat(Stream.of("a", "b", "c", "d", "e"))
        .map(tenant -> request(tenant, LARGE_NANOS, 0, FIRST).hasWaited())
        .containsExactly(true, false, false, false, true);
  }

  @Test
  void dividesAWorkerAmongWaitingTenantsByWeight() {
    queue.setTenantPolicy(new TenantPolicy(Map.of("b", 2.0), Map.of(), Map.of()));
    List<Ticket> holders = requestMany(6, "c", LARGE_NANOS, 0);
    List<Ticket> first = requestMany(100, "a", LARGE_NANOS, 0);
    List<Ticket> second = requestMany(10, "b", LARGE_NANOS, 0);
    holders.forEach(queue::releaseTicket);
    assertThat(countGranted(first)).isEqualTo(2);
    assertThat(countGranted(second)).isEqualTo(4);
  }

  @Test
  void admitsAWideAttemptInItsSecondTurnAndHoldsNothingBefore() {
    List<Ticket> first = requestMany(6, "a", LARGE_NANOS, 0);
    Ticket wide = request("a", LARGE_NANOS, 0, FIRST, SECOND);
    List<Ticket> second =
        IntStream.range(0, 20).mapToObj(_ -> request("a", LARGE_NANOS, 0, SECOND)).toList();
    assertThat(countGranted(second)).isEqualTo(6);

    queue.releaseTicket(first.get(0));
    assertThat(wide.isGranted).isFalse();
    assertThat(request("a", LARGE_NANOS, 0, FIRST).hasWaited()).isFalse();

    queue.releaseTicket(second.get(0));
    assertThat(wide.isGranted).isTrue();
    assertThat(countGranted(second)).isEqualTo(6);
    queue.releaseTicket(first.get(1));
    assertThat(request("a", LARGE_NANOS, 0, FIRST).hasWaited()).isTrue();
  }

  @Test
  void followsOverdraftsUnlessItsTenantMayUseTheReserve() {
    List<Ticket> first = requestMany(6, "a", LARGE_NANOS, 0);
    Ticket wide = request("a", LARGE_NANOS, 0, FIRST, SECOND);
    List<Ticket> second =
        IntStream.range(0, 6).mapToObj(_ -> request("a", LARGE_NANOS, 0, SECOND)).toList();
    queue.releaseTicket(first.getFirst());
    IntStream.range(0, 10)
        .forEach(_ -> queue.forceAdmission(createDemand("b", LARGE_NANOS, 0, FIRST)));

    queue.releaseTicket(second.getFirst());
    assertThat(wide.isGranted).isFalse();

    first.forEach(queue::releaseTicket);
    assertThat(wide.isGranted).isTrue();
  }

  @Test
  void freesTheLevelOfAnAttemptThatOutlastsItOrWaits() {
    List<Ticket> tickets = requestMany(20, "a", LARGE_NANOS, 0);
    queue.recordUsage(tickets.get(0), 0, true, 0, 2 * LARGE_NANOS);
    assertThat(countGranted(tickets)).isEqualTo(7);
    queue.setClientBlocked(tickets.get(1), true);
    assertThat(countGranted(tickets)).isEqualTo(8);
    tickets.subList(2, 6).forEach(ticket -> queue.recordUsage(ticket, 0, false, 0, 0));
    assertThat(countGranted(tickets)).isEqualTo(11);
  }

  @Test
  void usesWhatOtherCoordinatorsLeaveAndAtLeastAnEqualShare() {
    int level = createDemand("a", LARGE_NANOS, 0, FIRST).computeLevel();
    setPeerLoad(new LevelLoad("w0", level, 1_000_000_000, 0, 30));
    List<Ticket> tickets = requestMany(10, "a", LARGE_NANOS, 0);
    assertThat(countGranted(tickets)).isEqualTo(3);

    setPeerLoad(new LevelLoad("w0", level, 34_000_000, 0, 1));
    assertThat(countGranted(tickets)).isEqualTo(5);
  }

  @Test
  void grantsEveryTicketAndLeavesNoChargeInRandomHistories() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Ticket> tickets = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        long cpuNanos = TINY_NANOS << (3 * random.nextInt(5));
        long bytes = random.nextLong(POOL_BYTES >> random.nextInt(1, 10));
        NodeDescription[][] choices = {{FIRST}, {SECOND}, {FIRST, SECOND}};
        tickets.add(request("t" + random.nextInt(4), cpuNanos, bytes, choices[random.nextInt(3)]));
        Ticket ticket = tickets.get(random.nextInt(tickets.size()));
        switch (ticket.isGranted ? random.nextInt(4) : 0) {
          case 0 -> {
            queue.releaseTicket(ticket);
            tickets.remove(ticket);
          }
          case 1 -> queue.recordUsage(ticket, 0, random.nextBoolean(), bytes, cpuNanos);
          case 2 -> queue.setClientBlocked(ticket, random.nextBoolean());
          default -> queue.releasePart(ticket, 0);
        }
      }
      while (!tickets.isEmpty()) {
        List<Ticket> granted = tickets.stream().filter(ticket -> ticket.isGranted).toList();
        assertThat(granted).as("seed=%d", seed).isNotEmpty();
        granted.forEach(queue::releaseTicket);
        tickets.removeAll(granted);
      }
      assertThat(queue.collectLoads()).isEmpty();
      assertThat(queue.getWaitingCount()).isZero();
    }
  }

  private void setPeerLoad(LevelLoad load) {
    queue.setPeerLoads(List.of(List.of(load)), Map.of("w0", FIRST));
  }

  private List<Ticket> requestMany(int count, String tenant, long cpuNanos, long memoryBytes) {
    return IntStream.range(0, count)
        .mapToObj(_ -> request(tenant, cpuNanos, memoryBytes, FIRST))
        .toList();
  }

  private Ticket request(
      String tenant, long cpuNanos, long memoryBytes, NodeDescription... workers) {
    return queue.requestAdmission(createDemand(tenant, cpuNanos, memoryBytes, workers), () -> {});
  }

  private AttemptDemand createDemand(
      String tenant, long cpuNanos, long memoryBytes, NodeDescription... workers) {
    return new AttemptDemand(tenant, ++lastArrival, List.of(workers), cpuNanos, 1, memoryBytes);
  }

  private static long countGranted(List<Ticket> tickets) {
    return tickets.stream().filter(ticket -> ticket.isGranted).count();
  }

  private static NodeDescription describeWorker(String nodeId) {
    return new NodeDescription(nodeId, nodeId, 1, NodeRole.WORKER, 2, POOL_BYTES, "");
  }
}
