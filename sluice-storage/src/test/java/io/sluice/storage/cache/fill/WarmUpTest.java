package io.sluice.storage.cache.fill;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.TestWorker;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.catalog.MemoryCatalog;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import io.sluice.storage.source.TenantBuckets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private final TestWorker worker = new TestWorker("unused", 1 << 26);
  private final WarmUp warmUp = worker.getCache().getWarmUp();
  private long compilationMillis;

  @Test
  void isReadyAtOnceIfNoColumnIsHot() {
    worker.getCache().startWarmUp(() -> compilationMillis);
    assertThat(warmUp.isLoading()).isTrue();

    warmUp.recordHint(false);

    assertThat(warmUp.isReady()).isTrue();
  }

  @Test
  void holdsOnlyStoredUnitsHoweverLongTheFillTakes(@TempDir Path directory) {
    TestWorker slowWorker = startSlowWorker(directory);
    WarmUp slowWarmUp = slowWorker.getCache().getWarmUp();
    Random random = new Random(1);
    List<Double> shares = new ArrayList<>(List.of(0.0));
    Set<Integer> heldCounts = new TreeSet<>();
    while (slowWorker.getCache().getPreloadState() != PreloadState.STORED) {
      slowWorker.runRandomOperation(random);
      BitSet heldBuckets = slowWorker.getCache().listHeldUnits().buckets();
      assertThat(slowWarmUp.isLoading()).isEqualTo(heldBuckets.isEmpty());
      if (heldCounts.add(heldBuckets.cardinality())) {
        assertStored(slowWorker.getCache(), heldBuckets);
      }
      if (slowWarmUp.getFillShare() > shares.getLast()) {
        shares.add(slowWarmUp.getFillShare());
        slowWorker.advanceTime(Duration.ofSeconds(100));
      }
    }

    assertThat(shares).hasSizeGreaterThan(5);
    assertThat(heldCounts).contains(0, TenantBuckets.COUNT).hasSizeGreaterThan(2);
    while (!slowWarmUp.isReady()) {
      slowWorker.runRandomOperation(random);
      slowWorker.advanceTime(Duration.ofSeconds(5));
    }
    assertThat(slowWorker.getCache().getPreloadState()).isEqualTo(PreloadState.STORED);
    assertThat(slowWarmUp.getFillShare()).isEqualTo(1);
  }

  @Test
  void getsQueriesOnceItsLoadsHaveStalled(@TempDir Path directory) {
    TestWorker slowWorker = startSlowWorker(directory);
    assertThat(slowWorker.getCache().getWarmUp().isLoading()).isTrue();

    slowWorker.advanceTime(Duration.ofSeconds(121));

    assertThat(slowWorker.getCache().getWarmUp().isLoading()).isFalse();
  }

  @Test
  void takesQueriesAfterLoadingAndIsReadyAfterRunningThem() {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "t",
        List.of(new Column("tenant_id", DataType.INTEGER)),
        List.of(List.of(Value.fromLong(1))),
        1);
    worker.getCache().startWarmUp(() -> compilationMillis);
    worker
        .getCache()
        .getPreloader()
        .addTargets(
            TestWorker.listManifests(catalog.getSnapshot().findTable("t")),
            BitSet.valueOf(new long[] {1}));
    warmUp.recordHint(true);
    worker.getCache().setOwnership(new OwnedRows(TenantBuckets.selectAllBuckets(), new BitSet()));
    assertThat(warmUp.isLoading()).isTrue();

    worker.runOperations();
    assertThat(warmUp.isLoading()).isFalse();
    assertThat(warmUp.isReady()).isFalse();

    compilationMillis += 15_000;
    worker.advanceTime(Duration.ofSeconds(20));
    assertThat(warmUp.isReady()).isFalse();

    worker.advanceTime(Duration.ofSeconds(20));
    assertThat(warmUp.isReady()).isTrue();
  }

  private static void assertStored(SegmentCache cache, BitSet buckets) {
    for (CachedTable table : cache.streamTables().toList()) {
      for (FileGroup group : table.listGroups()) {
        assertThat(
                cache
                    .getLoader()
                    .planUnstoredLoads(group, buckets, List.of(table.getColumn(1)), _ -> false))
            .isEmpty();
      }
    }
  }

  /** Returns a starting worker with an empty disk tier. */
  private static TestWorker startSlowWorker(Path directory) {
    MemoryCatalog catalog = new MemoryCatalog("tenant_id");
    catalog.putTable(
        "t",
        List.of(new Column("tenant_id", DataType.BIGINT), new Column("amount", DataType.BIGINT)),
        LongStream.range(0, 200_000)
            .mapToObj(row ->
                List.of(Value.fromLong(row / 4000), Value.fromLong(VectorHasher.hashLong(row))))
            .toList(),
        25_000);
    TestWorker worker =
        new TestWorker(TestWorker.configureDisk("unused", directory, 1 << 30), 16 << 20);
    worker.getCache().startWarmUp(() -> 0);
    worker
        .getCache()
        .getPreloader()
        .addTargets(
            TestWorker.listManifests(catalog.getSnapshot().findTable("t")),
            BitSet.valueOf(new long[] {0b11}));
    worker.getCache().getWarmUp().recordHint(true);
    BitSet firstBuckets = new BitSet();
    firstBuckets.set(0, TenantBuckets.COUNT / 2);
    BitSet secondBuckets = TenantBuckets.selectAllBuckets();
    secondBuckets.andNot(firstBuckets);
    worker.getCache().setOwnership(new OwnedRows(firstBuckets, secondBuckets));
    return worker;
  }
}
