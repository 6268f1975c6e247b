package io.sluice.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.SimulatedCluster;
import io.sluice.cluster.TestManifests;
import io.sluice.cluster.balance.TenantTraffic;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.TestMembers;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.PlacementUnit;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.sql.PlanRequest;
import io.sluice.sql.StatementPlanner;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ShardKeys;
import io.sluice.storage.source.TenantBuckets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryPlacerTest {
  private static final long ALL_ROWS = Long.MAX_VALUE;
  private static final String TENANT = "1";
  private static final long ROWS_PER_PARTITION = 1_000_000;
  private final CachedQuery statement = planStatement();
  private static final List<Manifest> MANIFESTS =
      LongStream.range(0, 50).mapToObj(id -> TestManifests.createManifest(id, 0)).toList();

  private int attemptCount;
  private final QueryPlacer placer = new QueryPlacer(ROWS_PER_PARTITION, () -> attemptCount);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void heavyStatementStartsInTheClassOfItsEarlierExecutions() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(4, 8));
    Placement heavy = placeQuery(createTenantQuery(1, 1_000_000_000), 0, view);
    Placement light = placeQuery(createTenantQuery(2, 1_000), 0, view);
    CostModel model = new CostModel();
    assertThat(model.predictCostClass(TENANT, heavy)).isEqualTo(CostClass.MEDIUM);

    model.recordCompletion(TENANT, heavy, 0, 10_000_000_000L, ALL_ROWS);
    assertThat(model.predictCostClass(TENANT, heavy)).isEqualTo(CostClass.LONG);
    assertThat(model.computeInitialCpuNanos(heavy)).isEqualTo(5_000_000_000L);
    assertThat(model.predictCostClass(TENANT, light)).isEqualTo(CostClass.SHORT);

    model.recordCompletion(TENANT, heavy, 0, 100_000_000, ALL_ROWS);
    assertThat(model.predictCostClass(TENANT, heavy)).isEqualTo(CostClass.MEDIUM);
  }

  @Test
  void unknownStatementOfAllTenantsStartsInTheBackground() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(4, 8));
    Placement placement = placeQuery(createCrossTenantQuery(MANIFESTS, 2_000_000), 0, view);
    CostModel model = new CostModel();
    assertThat(PriorityLevels.computeLevel(model.computeInitialCpuNanos(placement)))
        .isEqualTo(PriorityLevels.FIRST_BACKGROUND);

    model.recordCompletion(TENANT, placement, 0, 20_000_000, ALL_ROWS);
    assertThat(model.computeInitialCpuNanos(placement)).isBetween(9_000_000L, 11_000_000L);
  }

  @Test
  void heavyAttemptRaisesOnlyItsOwnTenantsClass() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 8));
    Placement heavy = placeQuery(createTenantQuery(1, 1_000), 0, view);
    Placement light = placeQuery(createTenantQuery(2, 1_000), 0, view);
    CostModel model = new CostModel();

    model.recordCompletion("2", light, 1_000, 1_000, ALL_ROWS);
    model.recordHeavyAttempt(TENANT, heavy);
    assertThat(model.predictCostClass("2", light)).isEqualTo(CostClass.SHORT);
    assertThat(model.predictsLightAttempt("2", light)).isTrue();

    model.recordCompletion("2", light, 1_000, 1_000, ALL_ROWS);
    assertThat(model.predictCostClass(TENANT, heavy)).isEqualTo(CostClass.MEDIUM);

    model.recordCompletion(TENANT, heavy, 1_000, 1_000, ALL_ROWS);
    assertThat(model.predictCostClass(TENANT, heavy)).isEqualTo(CostClass.SHORT);
  }

  @Test
  void givesALargeTenantOnlyTheThreadsThatAreFree() {
    List<Member> workers = TestMembers.createWorkers(4, 8);
    ClusterView view = TestMembers.createView(workers);
    Placement small = placeQuery(createTenantQuery(1, 100_000), 0, view);
    Member owner = small.shares().getFirst().worker();
    PrunedQuery large = createTenantQuery(1, 32_000_000);

    assertThat(small.partitionCount()).isEqualTo(1);
    assertThat(placeQuery(large, 0, view).partitionCount()).isEqualTo(32);

    workers.forEach(worker -> worker.addInteractiveLoad(0, worker == owner ? 3 : 8, 1));
    assertThat(placeQuery(large, 0, view).partitionCount()).isEqualTo(5);
    assertThat(listWorkers(placeQuery(large, 0, view))).containsExactly(owner);

    owner.addInteractiveLoad(0, 5, 1);
    assertThat(placeQuery(large, 0, view).variant()).isSameAs(statement.getSingleStageVariant());
  }

  @Test
  void partitionsOnlyNonInteractiveQueriesOnASaturatedWorker() {
    List<Member> workers = TestMembers.createWorkers(1, 8);
    ClusterView view = TestMembers.createView(workers);
    PrunedQuery interactive = createTenantQuery(1, 100_000_000);
    assertThat(placeQuery(interactive, 0, view).partitionCount()).isEqualTo(8);

    workers.getFirst().addInteractiveLoad(0, 8, 1);

    assertThat(placeQuery(interactive, 0, view).variant())
        .isSameAs(statement.getSingleStageVariant());
    assertThat(placeQuery(createTenantQuery(1, 200_000_000), 0, view).partitionCount())
        .isEqualTo(8);
  }

  @Test
  void costlyInteractiveStatementStartsInTheBackgroundUntilItIsCheapAgain() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 8));
    Placement large = placeQuery(createTenantQuery(1, 2_000_000), 0, view);
    Placement small = placeQuery(createTenantQuery(2, 1_000), 0, view);
    CostModel model = new CostModel();

    model.recordCompletion(TENANT, large, 400_000_000, 400_000_000, ALL_ROWS);
    assertThat(model.computeInitialCpuNanos(large))
        .as("after one costly attempt")
        .isBetween(10_000_000L, 20_000_000L);

    IntStream.range(0, 12)
        .forEach(_ -> model.recordCompletion(TENANT, large, 400_000_000, 400_000_000, ALL_ROWS));
    assertThat(model.computeInitialCpuNanos(large)).isEqualTo(PriorityLevels.BACKGROUND_CPU_NANOS);
    assertThat(model.predictCostClass(TENANT, large)).isEqualTo(CostClass.MEDIUM);
    assertThat(model.computeInitialCpuNanos(small))
        .isLessThan(model.computeInitialCpuNanos(large) / 16);

    IntStream.range(0, 2)
        .forEach(_ -> model.recordCompletion(TENANT, large, 1_000_000, 1_000_000, ALL_ROWS));
    assertThat(model.computeInitialCpuNanos(large)).isLessThan(PriorityLevels.BACKGROUND_CPU_NANOS);
  }

  @Test
  void interactiveAttemptOnManyWorkersStartsAtThePriorityOfOneWorkersShare() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(25, 1));
    Placement wide = placeQuery(createTenantQuery(1, 2_000_000), 64, view);
    CostModel model = new CostModel();

    IntStream.range(0, 20)
        .forEach(_ -> model.recordCompletion(TENANT, wide, 400_000_000, 400_000_000, ALL_ROWS));

    assertThat(model.predictLevel(2_000_000, 1))
        .isGreaterThanOrEqualTo(PriorityLevels.FIRST_BACKGROUND);
    assertThat(model.computeInitialCpuNanos(wide))
        .isPositive()
        .isLessThan(PriorityLevels.BACKGROUND_CPU_NANOS);
    assertThat(wide.usesLocalPriority(2_000_000_000)).as("after 2 s of CPU time").isFalse();
  }

  @Test
  void takesTheThreadsOfMuchLongerInteractiveAttempts() {
    List<Member> workers = TestMembers.createWorkers(1, 8);
    ClusterView view = TestMembers.createView(workers);
    PrunedQuery query = createTenantQuery(1, 4_000_000);

    workers.getFirst().addInteractiveLoad(PriorityLevels.LOWEST, 32, 0);
    assertThat(placeQuery(query, 0, view).partitionCount()).isEqualTo(8);

    workers.getFirst().addInteractiveLoad(PriorityLevels.FIRST_BACKGROUND - 1, 8, 0);
    assertThat(placeQuery(query, 0, view).partitionCount()).isEqualTo(1);
  }

  @Test
  void correctsTheEstimateOfATenantByItsScannedRows() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 8));
    PrunedQuery query = createTenantQuery(1, 10_000);

    statement.getRowCost().recordAttempt(query.tenant(), 10_000, 2_000_000, 20_000_000);

    assertThat(placeQuery(query, 0, view).partitionCount()).isEqualTo(8);
    assertThat(placeQuery(createTenantQuery(2, 10_000), 0, view).partitionCount()).isEqualTo(1);
  }

  @Test
  void followsTheMeasuredCostOfAStatementsRows() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 8));
    PrunedQuery small = createTenantQuery(1, 200_000);

    statement.getRowCost().recordAttempt(200_000, 200_000_000);
    assertThat(placeQuery(small, 0, view).partitionCount())
        .as("after one costly attempt")
        .isEqualTo(1);

    IntStream.range(0, 4).forEach(_ -> statement.getRowCost().recordAttempt(200_000, 200_000_000));
    assertThat(placeQuery(small, 0, view).partitionCount()).isEqualTo(8);

    IntStream.range(0, 12).forEach(_ -> statement.getRowCost().recordAttempt(9_000_000, 500_000));
    assertThat(placeQuery(createTenantQuery(1, 9_000_000), 0, view).partitionCount()).isEqualTo(1);
  }

  @Test
  void balancesASkewedScanAndAssignsEachManifestOfEachBucketOnce() {
    PrunedQuery query = createCrossTenantQuery(MANIFESTS, 40_000_000);

    long rowCount = query.estimatedRowCount();

    Placement placement =
        placeQuery(query, 0, TestMembers.createView(TestMembers.createWorkers(20, 4)));

    assertThat(placement.partitionCount()).isEqualTo(80);
    assertThat(placement.shares())
        .allMatch(share -> share.estimatedRowCount() < 1.2 * rowCount / 20);
    assertThat(
            placement.shares().stream()
                .flatMap(share -> share.splits().getFirst().stream())
                .flatMap(split ->
                    split.manifests().stream()
                        .map(manifest -> split.bucket() + "/" + manifest.key())))
        .hasSize(TenantBuckets.COUNT * MANIFESTS.size())
        .doesNotHaveDuplicates();
  }

  @Test
  void boundsThePeersOfAWorkerInALargeCluster() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1_000, 1));
    Map<Member, Set<Member>> peers = new HashMap<>();
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      List<Member> workers =
          listWorkers(placeQuery(createTenantQuery(bucket, 1_000_000_000), 64, view));
      assertThat(workers).hasSize(64).doesNotHaveDuplicates();
      workers.forEach(
          worker -> peers.computeIfAbsent(worker, _ -> new HashSet<>()).addAll(workers));
    }
    assertThat(peers.values()).allMatch(workerPeers -> workerPeers.size() < 2 * 64);
  }

  /** One tenant sends half of the queries, and each worker finishes one query per round. */
  @Test
  void keepsALargeClusterBusyUnderAHotTenant() {
    List<Member> workers = TestMembers.createWorkers(200, 1);
    ClusterView view = TestMembers.createView(workers);
    long work = TenantTraffic.ATTEMPT_COST_ROWS + 100_000;
    attemptCount = 8 * workers.size();
    int finishedCount = attemptCount;
    for (int round = 0; round < 300; round++) {
      for (int index = 0; index < finishedCount; index++) {
        int bucket = random.nextBoolean() ? 0 : random.nextInt(TenantBuckets.COUNT);
        listWorkers(placeQuery(createTenantQuery(bucket, 100_000), 0, view))
            .getFirst()
            .addInteractiveLoad(0, 1, work);
      }
      List<Member> busyWorkers =
          workers.stream().filter(worker -> !worker.hasFreeThread()).toList();
      busyWorkers.forEach(worker -> worker.addInteractiveLoad(0, -1, -work));
      finishedCount = busyWorkers.size();
    }
    assertThat(finishedCount).isGreaterThanOrEqualTo(180);
  }

  @Test
  void replicatesAHotTenantOnlyAsFarAsItsLoadNeeds() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1_000, 1));
    attemptCount = 4;
    Set<Member> replicas = new HashSet<>();
    for (int index = 0; index < 2_000; index++) {
      Member worker = listWorkers(placeQuery(createTenantQuery(0, 100_000), 0, view)).getFirst();
      worker.addInteractiveLoad(0, 1, 1);
      replicas.add(worker);
    }
    assertThat(replicas).hasSizeBetween(attemptCount, 2 * attemptCount + 2);
  }

  @Test
  void spreadsWideQueriesOfOneKeyOverTheWholeRing() {
    List<Member> workers = TestMembers.createWorkers(200, 1);
    ClusterView view = TestMembers.createView(workers);
    PrunedQuery query = createCrossTenantQuery(MANIFESTS.subList(0, 2), 20_000_000);
    for (; attemptCount < 1_000; attemptCount++) {
      listWorkers(placeQuery(query, 64, view)).forEach(worker -> worker.addAttempts(1));
    }
    assertThat(workers).allMatch(worker -> Math.abs(worker.getLongAttemptCount() - 320) < 32);
  }

  @Test
  void queuesNoLightQueryOnAWorkerThatHasJustStartedUnlessItsStandbyHasABacklog() {
    List<Member> workers = TestMembers.createWorkers(8, 1);
    workers.forEach(worker -> TestMembers.setUptime(worker, 600_000));
    ClusterView view = TestMembers.createView(workers);
    // Another tenant's work keeps the first one from being hot.
    placeQuery(createTenantQuery(2, 1L << 40), 0, view);
    PrunedQuery query = createTenantQuery(1, 0);
    Member owner = listWorkers(placeQuery(query, 0, view)).getFirst();
    TestMembers.setUptime(owner, 1_000);
    assertThat(listWorkers(placeQuery(query, 0, view))).containsExactly(owner);

    owner.addInteractiveLoad(0, 1, 1);
    assertThat(listWorkers(placeQuery(query, 0, view))).doesNotContain(owner);

    Member secondOwner = listWorkers(placeQuery(query, 0, view)).getFirst();
    secondOwner.addInteractiveLoad(0, 100, 100);
    assertThat(listWorkers(placeQuery(query, 0, view))).containsExactly(owner);
  }

  @ParameterizedTest
  @CsvSource({"2, 500000, false", "5, 500000, true", "5, 100000, false"})
  void movesATenantFromAMuchSlowerOwnerIfThatSavesMilliseconds(
      double slowdown, long rowCount, boolean isMoved) {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(8, 1));
    PrunedQuery query = createTenantQuery(1, rowCount);
    Member owner = listWorkers(placeQuery(query, 0, view)).getFirst();

    IntStream.range(0, 50)
        .forEach(_ -> owner.getSlowdown().recordCpuFactor(slowdown, 1_000_000_000));

    assertThat(listWorkers(placeQuery(query, 0, view)).contains(owner)).isNotEqualTo(isMoved);
  }

  @Test
  void usesABusyHolderRatherThanAnIdleOwnerThatLacksTheUnit() {
    List<Member> workers = TestMembers.createWorkers(2, 1);
    PlacementMap.Entry entry =
        new PlacementMap.Entry(
            new PlacementUnit(1, null, true, 0),
            1,
            workers.getFirst().getPlacementHash(),
            workers.getLast().getPlacementHash());
    List<Long> hashes = workers.stream().map(Member::getPlacementHash).sorted().toList();
    PlacementMap map = new PlacementMap(1, false, hashes, List.of(entry), ShardKeys.NONE);
    PrunedQuery query = createTenantQuery(1, 1_000);
    TestMembers.setHeldBuckets(workers.getFirst(), new BitSet());
    TestMembers.setHeldBuckets(workers.getLast(), TenantBuckets.selectAllBuckets());
    workers.getLast().addInteractiveLoad(0, 100, 100);

    assertThat(listWorkers(placeQuery(query, 0, TestMembers.createView(workers, map))))
        .containsExactly(workers.getLast());

    TestMembers.setHeldBuckets(workers.getFirst(), TenantBuckets.selectAllBuckets());
    assertThat(listWorkers(placeQuery(query, 0, TestMembers.createView(workers, map))))
        .containsExactly(workers.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void keepsQueriesOnAColdOwnerWhileTheOtherOwnerIsAbsent(int firstIndex, int secondIndex) {
    List<Member> workers = TestMembers.createWorkers(4, 1);
    workers.forEach(worker -> TestMembers.setUptime(worker, 600_000));
    PlacementMap.Entry entry =
        new PlacementMap.Entry(
            new PlacementUnit(1, null, true, 0),
            1,
            workers.get(firstIndex).getPlacementHash(),
            workers.get(secondIndex).getPlacementHash());
    List<Long> hashes = workers.stream().map(Member::getPlacementHash).sorted().toList();
    PlacementMap map = new PlacementMap(1, false, hashes, List.of(entry), ShardKeys.NONE);
    ClusterView completeView = TestMembers.createView(workers, map);
    ClusterView reducedView = TestMembers.createView(workers.subList(1, 4), map);
    Member coldOwner = workers.get(1);
    TestMembers.setUptime(coldOwner, 1_000);
    // Another tenant's work keeps the first one from being hot.
    placeQuery(createTenantQuery(2, 1L << 40), 0, reducedView);
    PrunedQuery query = createTenantQuery(1, 0);

    Placement placement = placeQuery(query, 0, reducedView);
    assertThat(QueryPlacer.findSlowerWorkers(placement, completeView)).containsExactly(coldOwner);
    assertThat(QueryPlacer.findSlowerWorkers(placement, reducedView)).isEmpty();

    coldOwner.addInteractiveLoad(0, 1, 1);
    assertThat(listWorkers(placeQuery(query, 0, completeView))).containsExactly(workers.get(0));
    assertThat(listWorkers(placeQuery(query, 0, reducedView))).containsExactly(coldOwner);
  }

  @Test
  void predictsOnlyCheapInteractiveAttemptsToBeLight() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 1));
    Placement interactive = placeQuery(createTenantQuery(1, 50_000_000), 0, view);
    Placement crossTenant =
        placeQuery(
            createCrossTenantQuery(MANIFESTS, 2_000_000),
            0,
            TestMembers.createView(TestMembers.createWorkers(4, 8)));
    CostModel model = new CostModel();
    model.recordCompletion(TENANT, interactive, 250_000_000, 250_000_000, ALL_ROWS);
    assertThat(model.predictsLightAttempt(TENANT, interactive)).isTrue();
    assertThat(model.predictsLightAttempt(TENANT, crossTenant)).isFalse();

    for (int index = 0; index < 10; index++) {
      model.recordCompletion(TENANT, interactive, 3_000_000_000L, 3_000_000_000L, ALL_ROWS);
    }
    assertThat(model.predictsLightAttempt(TENANT, interactive)).isFalse();
  }

  @Test
  void predictsLightAttemptsOnlyFromCompletedOnes() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 1));
    Placement large = placeQuery(createTenantQuery(1, 100_000), 0, view);
    Placement small = placeQuery(createTenantQuery(1, 10_000), 0, view);
    CostModel model = new CostModel();
    assertThat(model.predictsLightAttempt(TENANT, small)).isFalse();

    model.recordCompletion(TENANT, large, 3_000_000_000L, 3_000_000_000L, ALL_ROWS);
    assertThat(model.predictsLightAttempt(TENANT, large)).isFalse();
    assertThat(model.predictsLightAttempt(TENANT, small)).isTrue();

    model.recordCompletion(TENANT, large, 300_000_000, 300_000_000, ALL_ROWS);
    assertThat(model.predictsLightAttempt(TENANT, large)).isTrue();
  }

  @Test
  void predictsNoLightAttemptFromMuchSmallerOne() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 1));
    Placement large = placeQuery(createTenantQuery(1, 100_000), 0, view);
    Placement small = placeQuery(createTenantQuery(2, 10), 0, view);
    CostModel model = new CostModel();

    model.recordCompletion("2", small, 1_000, 1_000, ALL_ROWS);
    assertThat(model.predictsLightAttempt("2", small)).isTrue();
    assertThat(model.predictsLightAttempt(TENANT, large)).isFalse();

    model.recordCompletion(TENANT, large, 300_000_000, 300_000_000, ALL_ROWS);
    model.recordCompletion("2", small, 1_000, 1_000, ALL_ROWS);
    assertThat(model.predictsLightAttempt(TENANT, large)).isTrue();
  }

  @Test
  void keepsLightPredictionAfterLongExecutionOfOtherTenant() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1, 1));
    Placement light = placeQuery(createTenantQuery(1, 100_000), 0, view);
    Placement heavy = placeQuery(createTenantQuery(2, 100_000), 0, view);
    CostModel model = new CostModel();

    model.recordCompletion(TENANT, light, 300_000_000, 300_000_000, ALL_ROWS);
    model.recordCompletion("2", heavy, 1_400_000_000, 1_400_000_000, ALL_ROWS);
    assertThat(model.predictsLightAttempt(TENANT, light)).isTrue();
  }

  @Test
  void givesForcedPartitionsOnlyTheReadersOfFreeThreads() {
    List<Member> workers = TestMembers.createWorkers(4, 8);
    ClusterView view = TestMembers.createView(workers);
    PrunedQuery query = createTenantQuery(1, 6_000_000);
    assertThat(placeQuery(query, 64, view).maxReaderCount()).isEqualTo(8);

    workers.forEach(worker -> worker.addInteractiveLoad(0, 8, 1));
    Placement placement = placeQuery(query, 64, view);
    assertThat(placement.maxReaderCount()).isEqualTo(1);
    assertThat(placement.partitionCount()).isEqualTo(64);
  }

  @Test
  void packsForcedPartitionsOfFewRowsOnFewWorkers() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(200, 1));
    Placement placement = placeQuery(createTenantQuery(1, 100_000), 64, view);
    assertThat(placement.partitionCount()).isEqualTo(64);
    assertThat(placement.shares()).hasSize(8);
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "200, 0", "200, 64"})
  void movesLittleOfAScanWhenAWorkerIsLost(int workerCount, int forcedPartitionCount) {
    List<Member> workers = TestMembers.createWorkers(workerCount, 1);
    PrunedQuery query = createCrossTenantQuery(MANIFESTS, 400_000_000);
    Placement before = placeQuery(query, forcedPartitionCount, TestMembers.createView(workers));
    Set<String> cachedLocations = countRowsByLocation(before).keySet();
    List<Member> lostWorkers = listWorkers(before).subList(1, 17);

    long movedRowCount = 0;
    for (Member lost : lostWorkers) {
      ClusterView view =
          TestMembers.createView(workers.stream().filter(worker -> worker != lost).toList());
      Map<String, Long> rowCounts =
          countRowsByLocation(placeQuery(query, forcedPartitionCount, view));
      rowCounts.keySet().removeAll(cachedLocations);
      movedRowCount += rowCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    double shareRowCount = (double) query.estimatedRowCount() / before.shares().size();
    assertThat(movedRowCount / shareRowCount / lostWorkers.size()).isLessThan(5);
  }

  @Test
  void boundsTheSplitsOfAScanOfManyManifests() {
    List<Manifest> manifests =
        LongStream.range(0, 10_000).mapToObj(id -> TestManifests.createManifest(id, 0)).toList();
    PrunedQuery query = createCrossTenantQuery(manifests, 20_000_000_000L);
    Placement placement =
        placeQuery(query, 0, TestMembers.createView(TestMembers.createWorkers(200, 32)));
    assertThat(placement.shares())
        .allMatch(share -> share.estimatedRowCount() < 1.2 * query.estimatedRowCount() / 200)
        .allMatch(share -> share.splits().getFirst().size() < 32);
  }

  /** Returns the rows of each combination of worker, bucket and manifest. */
  private static Map<String, Long> countRowsByLocation(Placement placement) {
    Map<String, Long> rowCounts = new HashMap<>();
    for (Placement.Share share : placement.shares()) {
      for (Split split : share.splits().getFirst()) {
        for (Manifest manifest : split.manifests()) {
          rowCounts.put(
              share.worker().getNodeId() + "/" + split.bucket() + "/" + manifest.key(),
              split.estimatedRowCount() / split.manifests().size());
        }
      }
    }
    return rowCounts;
  }

  /** The buckets have Zipf-distributed sizes. */
  private PrunedQuery createCrossTenantQuery(List<Manifest> manifests, long maxBucketRowCount) {

    List<Split> splits =
        IntStream.range(0, TenantBuckets.COUNT)
            .mapToObj(bucket ->
                new Split(
                    manifests,
                    null,
                    bucket,
                    maxBucketRowCount / (bucket + 1),
                    TenantBuckets.getPlacementKey(bucket)))
            .toList();
    long rowCount = splits.stream().mapToLong(Split::estimatedRowCount).sum();
    return new PrunedQuery(
        statement, List.of(splits), null, rowCount, splits.getFirst(), new BitSet());
  }

  private Placement placeQuery(PrunedQuery query, int forcedPartitionCount, ClusterView view) {
    return placer.placeQuery(query, forcedPartitionCount, view, random.nextLong());
  }

  private PrunedQuery createTenantQuery(int bucket, long rowCount) {
    Split split =
        new Split(
            MANIFESTS,
            Value.fromLong(bucket),
            bucket,
            rowCount,
            TenantBuckets.getPlacementKey(bucket));
    return new PrunedQuery(
        statement,
        List.of(List.of(split)),
        Integer.toString(bucket),
        rowCount,
        split,
        new BitSet());
  }

  private static List<Member> listWorkers(Placement placement) {
    return placement.shares().stream().map(Placement.Share::worker).toList();
  }

  private static CachedQuery planStatement() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "events",
        List.of(new Column("tenant_id", DataType.BIGINT)),
        List.of(List.of(Value.fromLong(1))),
        1);
    PlanRequest<CatalogSnapshot> request =
        new PlanRequest<>(
            "SELECT sum(tenant_id) FROM events",
            List.of(),
            List.of(),
            SimulatedCluster.createSession(null, 0, 0),
            catalog.getSnapshot(),
            0);
    return new StatementPlanner<>(CatalogSettings.DEFAULT, 1 << 20, CachedQuery::new)
        .planStatement(request)
        .plan();
  }
}
