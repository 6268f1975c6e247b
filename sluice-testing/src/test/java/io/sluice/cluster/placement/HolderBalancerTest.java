package io.sluice.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.TestMembers;
import io.sluice.cluster.placement.HolderBalancer.Unit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HolderBalancerTest {
  private static final int WORKER_COUNT = 32;
  private static final long SHARD_ROW_COUNT = 3_000_000;
  private static final long MOVE_WORK = 1_000_000;

  private final List<Member> workers = TestMembers.createWorkers(WORKER_COUNT, 1);
  private final Map<Member, Long> backlogs = new HashMap<>();

  @Test
  void keepsShardsOnTheirOwnersUnderSmallDifferencesAndUniformLoad() {
    setSlowdown(0, 1.8);
    assertThat(countMovedUnits(balanceUnits(1, SHARD_ROW_COUNT))).isZero();

    for (int index = 0; index < WORKER_COUNT; index++) {
      backlogs.put(workers.get(index), (index == 0 ? 20 : 20 + index) * SHARD_ROW_COUNT / 2);
    }
    assertThat(countMovedUnits(balanceUnits(1, SHARD_ROW_COUNT))).isZero();
  }

  @Test
  void movesTheShardOfAWorkerThatIsMuchSlowerOrHasABacklog() {
    setSlowdown(0, 3);
    setSlowdown(5, 1.5);
    backlogs.put(workers.get(5), 2 * SHARD_ROW_COUNT);

    List<Unit> units = balanceUnits(1, SHARD_ROW_COUNT);

    assertThat(countMovedUnits(units)).isEqualTo(2);
    assertThat(units)
        .extracting(unit -> unit.worker)
        .doesNotContain(workers.get(0), workers.get(5));
  }

  @Test
  void movesNoUnitForAGainBelowItsFixedCost() {
    setSlowdown(0, 5);
    assertThat(countMovedUnits(balanceUnits(1, MOVE_WORK / 10))).isZero();
  }

  @Test
  void givesEachWorkerManyUnitsInProportionToItsSpeed() {
    setSlowdown(0, 5);
    setSlowdown(1, 2);

    List<Unit> units = balanceUnits(20, SHARD_ROW_COUNT);

    for (Member worker : workers) {
      long unitCount = units.stream().filter(unit -> unit.worker == worker).count();
      assertThat(worker.getSlowdown().getFactor() * unitCount).isBetween(18.0, 26.0);
    }
  }

  private void setSlowdown(int workerIndex, double factor) {
    for (int sample = 0; sample < 50; sample++) {
      workers.get(workerIndex).getSlowdown().recordCpuFactor(factor, 1_000_000_000);
    }
  }

  /** The key of each unit is the index of its first owner, and its alternative is a later one. */
  private List<Unit> balanceUnits(int unitsPerWorker, long rowCount) {
    List<Unit> units =
        IntStream.range(0, unitsPerWorker * WORKER_COUNT)
            .mapToObj(index -> {
              int ownerIndex = index % WORKER_COUNT;
              Unit unit = new Unit(ownerIndex, rowCount, workers.get(ownerIndex));
              unit.alternative =
                  workers.get((ownerIndex + 1 + index / WORKER_COUNT) % WORKER_COUNT);
              return unit;
            })
            .toList();
    new HolderBalancer(1, MOVE_WORK, worker -> backlogs.getOrDefault(worker, 0L))
        .balanceUnits(units);
    return units;
  }

  private long countMovedUnits(List<Unit> units) {
    return units.stream().filter(unit -> unit.worker != workers.get((int) unit.key)).count();
  }
}
