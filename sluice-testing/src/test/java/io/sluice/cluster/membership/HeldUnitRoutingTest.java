package io.sluice.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.PlacementUnit;
import io.sluice.storage.source.ShardKeys;
import io.sluice.storage.source.TenantBuckets;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers 0 and 1 own one unit, and any of four workers may hold it. */
class HeldUnitRoutingTest {
  private static final int BUCKET = 5;
  private static final long KEY = TenantBuckets.getPlacementKey(BUCKET);

  private final List<Member> workers = TestMembers.createWorkers(4, 1);
  private final PlacementMap map = createMap(1, 0, 1);

  @Test
  void prefersHoldersInEveryCombination() {
    for (int holderMask = 0; holderMask < 1 << workers.size(); holderMask++) {
      BitSet holders = BitSet.valueOf(new long[] {holderMask});
      setHolders(holders.stream().toArray());
      WorkerRing ring = TestMembers.createView(workers, map).workers();
      WorkerRing.Owners owners = ring.findOwners(KEY);
      int firstIndex = workers.indexOf(ring.getWorker(owners.firstIndex()));

      if (holders.isEmpty() || holders.get(0)) {
        assertThat(firstIndex).isZero();
      } else if (holders.get(1)) {
        assertThat(firstIndex).isOne();
      } else {
        assertThat(holders.get(firstIndex)).isTrue();
      }
      assertThat(owners.secondIndex()).isNotEqualTo(owners.firstIndex());
      assertThat(owners.hasStandby()).isEqualTo(holders.cardinality() != 1);
      assertThat(ring.holdsUnit(owners.secondIndex(), KEY)).isEqualTo(holders.cardinality() > 1);
    }
  }

  @Test
  void movesAUnitOnceItsNewOwnerHoldsItAndActivatesTheMapOnceBothDo() {
    OwnershipTracker tracker = new OwnershipTracker();
    tracker.offerMap(map);
    tracker.offerMap(createMap(2, 2, 3));

    setHolders(0, 1);
    assertThat(findFirstOwner(createView(tracker))).isSameAs(workers.get(0));
    assertThat(tracker.tryActivateMap(createView(tracker))).isFalse();

    setHolders(0, 1, 2);
    assertThat(findFirstOwner(createView(tracker))).isSameAs(workers.get(2));
    assertThat(tracker.tryActivateMap(createView(tracker))).isFalse();

    setHolders(0, 1, 2, 3);
    assertThat(tracker.tryActivateMap(createView(tracker))).isTrue();
    assertThat(listLoadingWorkers(tracker)).containsExactly(workers.get(2), workers.get(3));
  }

  @Test
  void leavesAUnitWithItsSubstituteUntilAnOwnerHasCopiedIt() {
    OwnershipTracker tracker = new OwnershipTracker();
    tracker.offerMap(map);

    setHolders(3);
    assertThat(listLoadingWorkers(tracker))
        .containsExactly(workers.get(0), workers.get(1), workers.get(3));

    setHolders(0, 3);
    assertThat(listLoadingWorkers(tracker)).containsExactly(workers.get(0), workers.get(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void substitutesAFormerHolderForTwoAbsentOwners(int formerIndex) {
    setHolders(formerIndex);
    setHolders(0, 1);

    assertThat(findFirstOwner(TestMembers.createView(workers.subList(2, 4), map)))
        .isSameAs(workers.get(formerIndex));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void ignoresUnitsThatAWorkerReportedBeforeItsFirstLoad(int formerIndex) {
    setHolders(2, 3);
    workers.forEach(TestMembers::startLoading);
    setHolders(formerIndex);
    setHolders(0, 1);
    workers.forEach(TestMembers::startLoading);

    assertThat(findFirstOwner(TestMembers.createView(workers.subList(2, 4), map)))
        .isSameAs(workers.get(formerIndex));
  }

  @Test
  void ejectsASlowOwnerOnceTheOtherHoldsItsUnitAlthoughThatStillLoads() {
    Member slow = workers.get(0);
    for (int index = 0; index < 11; index++) {
      slow.speed.getSamples(SlowResource.ROUND_TRIP).addSample(2, 1, 0);
    }
    slow.speed.updateVerdict(0, true);
    setHolders(0);
    TestMembers.setLoadingBuckets(workers.get(1), new BitSet());
    Ejections initial = TestMembers.createView(workers, map).ejections();
    assertThat(initial.workers()).isEmpty();

    TestMembers.setLoadingBuckets(workers.get(1), BitSet.valueOf(new long[] {1 << BUCKET}));
    Ejections ejections = TestMembers.createView(workers, map).ejections();
    assertThat(ejections.workers()).containsExactly(slow);
    assertThat(ejections.hasNewSlowWorker(initial)).isTrue();
  }

  @Test
  void keepsReplicasWhereTheyAreWhileAnyWorkersAreAbsent() {
    List<Member> allWorkers = TestMembers.createWorkers(7, 1);
    var hotMap = createMap(allWorkers, 1, 0, 1, 2);
    List<Member> holders = listLoadingWorkers(allWorkers, hotMap);
    assertThat(holders).hasSize(4);
    holders.forEach(
        worker -> TestMembers.setHeldBuckets(worker, BitSet.valueOf(new long[] {1 << BUCKET})));

    for (int presentMask = 0; presentMask < 1 << allWorkers.size(); presentMask++) {
      List<Member> present =
          BitSet.valueOf(new long[] {presentMask}).stream().mapToObj(allWorkers::get).toList();
      if (present.contains(allWorkers.get(0)) || present.contains(allWorkers.get(1))) {
        List<Member> expected = holders.stream().filter(present::contains).toList();
        assertThat(listLoadingWorkers(present, hotMap)).isEqualTo(expected);

        WorkerRing ring = TestMembers.createView(present, hotMap).workers();
        WorkerRing.Owners owners = ring.findOwners(KEY);
        assertThat(owners.copyCount()).isEqualTo(expected.size());
        for (int rank = 0; rank < owners.copyCount() - 2; rank++) {
          assertThat(ring.holdsUnit(ring.findReplica(owners, rank), KEY)).isTrue();
        }
      }
    }
  }

  private static List<Member> listLoadingWorkers(List<Member> present, PlacementMap map) {
    OwnershipTracker tracker = new OwnershipTracker();
    tracker.offerMap(map);
    return listLoadingWorkers(tracker, TestMembers.createView(present, map));
  }

  private List<Member> listLoadingWorkers(OwnershipTracker tracker) {
    return listLoadingWorkers(tracker, createView(tracker));
  }

  private static List<Member> listLoadingWorkers(OwnershipTracker tracker, ClusterView view) {
    return view.members().stream()
        .filter(worker -> tracker.findOwnedRows(worker, view).listAllUnits().countUnits() > 0)
        .toList();
  }

  private ClusterView createView(OwnershipTracker tracker) {
    tracker.handleViewChange();
    return ClusterView.createView(
        workers, new FailedLinks(), tracker.getActiveMap(), tracker.getLatestMap());
  }

  private static Member findFirstOwner(ClusterView view) {
    return view.workers().getWorker(view.workers().findOwners(KEY).firstIndex());
  }

  private void setHolders(int... workerIndexes) {
    workers.forEach(worker -> TestMembers.setHeldBuckets(worker, new BitSet()));
    for (int index : workerIndexes) {
      TestMembers.setHeldBuckets(workers.get(index), BitSet.valueOf(new long[] {1 << BUCKET}));
    }
  }

  private PlacementMap createMap(long version, int firstIndex, int secondIndex) {
    return createMap(workers, version, firstIndex, secondIndex, 0);
  }

  private static PlacementMap createMap(
      List<Member> workers, long version, int firstIndex, int secondIndex, int replicaCount) {
    return new PlacementMap(
        version,
        false,
        workers.stream().map(Member::getPlacementHash).sorted().toList(),
        List.of(
            new PlacementMap.Entry(
                new PlacementUnit(BUCKET, null, true, replicaCount),
                1,
                workers.get(firstIndex).getPlacementHash(),
                workers.get(secondIndex).getPlacementHash())),
        ShardKeys.NONE);
  }
}
