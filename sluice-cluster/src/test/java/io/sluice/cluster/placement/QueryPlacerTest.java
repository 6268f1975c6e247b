package io.sluice.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.SimulatedCluster;
import io.sluice.cluster.membership.ClusterView;
import io.sluice.cluster.membership.Member;
import io.sluice.cluster.membership.TestMembers;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.sql.PlanRequest;
import io.sluice.sql.StatementPlanner;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.TenantBuckets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryPlacerTest {
  private static final long ROWS_PER_PARTITION = 1_000_000;
  private static final CachedQuery STATEMENT = planStatement();
  private static final List<SourceSet> SETS =
      LongStream.range(0, 50).mapToObj(id -> new SourceSet(id, new byte[0])).toList();

  private final QueryPlacer placer = new QueryPlacer(ROWS_PER_PARTITION);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void runsALargeTenantInParallelOnlyWhileItsOwnerHasAFreeThread() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(4, 8));
    Placement small = placeQuery(createTenantQuery(1, 100_000), 0, view);
    Placement large = placeQuery(createTenantQuery(1, 64_000_000), 0, view);
    assertThat(small.partitionCount()).isEqualTo(1);
    assertThat(large.partitionCount()).isEqualTo(8);
    assertThat(listWorkers(large)).isEqualTo(listWorkers(small));

    small.shares().getFirst().worker().addInteractiveLoad(8, 1);
    assertThat(placeQuery(createTenantQuery(1, 64_000_000), 0, view).form())
        .isSameAs(STATEMENT.getSingleStageForm());
  }

  @Test
  void balancesASkewedScanAndAssignsEachSourceSetOfEachBucketOnce() {
    List<Split> splits =
        IntStream.range(0, TenantBuckets.COUNT)
            .mapToObj(bucket ->
                new Split(
                    SETS,
                    null,
                    bucket,
                    40_000_000 / (bucket + 1),
                    TenantBuckets.getPlacementKey(bucket)))
            .toList();
    long rowCount = splits.stream().mapToLong(Split::estimatedRowCount).sum();
    PrunedQuery query =
        new PrunedQuery(STATEMENT, List.of(splits), null, rowCount, splits.getFirst());
    Placement placement =
        placeQuery(query, 0, TestMembers.createView(TestMembers.createWorkers(20, 4)));

    assertThat(placement.partitionCount()).isEqualTo(80);
    assertThat(placement.shares())
        .allMatch(share -> share.estimatedRowCount() < 1.2 * rowCount / 20);
    assertThat(
            placement.shares().stream()
                .flatMap(share -> share.splits().getFirst().stream())
                .flatMap(split ->
                    split.sourceSets().stream().map(set -> split.bucket() + "/" + set.id())))
        .hasSize(TenantBuckets.COUNT * SETS.size())
        .doesNotHaveDuplicates();
  }

  @Test
  void boundsThePeersOfAWorkerInALargeCluster() {
    ClusterView view = TestMembers.createView(TestMembers.createWorkers(1_000, 1));
    Map<Member, Set<Member>> peers = new HashMap<>();
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      List<Member> workers = listWorkers(placeQuery(createTenantQuery(bucket, 100_000), 64, view));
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
    long work = Placement.ATTEMPT_COST_ROWS + 100_000;
    int finishedCount = 8 * workers.size();
    for (int round = 0; round < 300; round++) {
      for (int index = 0; index < finishedCount; index++) {
        int bucket = random.nextBoolean() ? 0 : random.nextInt(TenantBuckets.COUNT);
        listWorkers(placeQuery(createTenantQuery(bucket, 100_000), 0, view))
            .getFirst()
            .addInteractiveLoad(1, work);
      }
      List<Member> busyWorkers =
          workers.stream().filter(worker -> !worker.hasFreeThread()).toList();
      busyWorkers.forEach(worker -> worker.addInteractiveLoad(-1, -work));
      finishedCount = busyWorkers.size();
    }
    assertThat(finishedCount).isGreaterThanOrEqualTo(180);
  }

  private Placement placeQuery(PrunedQuery query, int forcedPartitionCount, ClusterView view) {
    return placer.placeQuery(query, forcedPartitionCount, view, random.nextLong());
  }

  private static PrunedQuery createTenantQuery(int bucket, long rowCount) {
    Split split =
        new Split(
            SETS, Value.fromLong(bucket), bucket, rowCount, TenantBuckets.getPlacementKey(bucket));
    return new PrunedQuery(
        STATEMENT, List.of(List.of(split)), Integer.toString(bucket), rowCount, split);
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
    PlanRequest request =
        new PlanRequest(
            "SELECT sum(tenant_id) FROM events",
            List.of(),
            List.of(),
            SimulatedCluster.createSession(null, 0, 0),
            catalog.getSnapshot(),
            0);
    return new StatementPlanner<>(Set.of(), 1 << 20, CachedQuery::new)
        .planStatement(request)
        .plan();
  }
}
