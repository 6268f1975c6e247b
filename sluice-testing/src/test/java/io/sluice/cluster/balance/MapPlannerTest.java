package io.sluice.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.protocol.PlacementMap;
import io.sluice.cluster.protocol.PlacementUnit;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.catalog.TenantSizes;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardKeys;
import io.sluice.storage.source.TenantBuckets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MapPlannerTest {
  private static final int TENANT_COUNT = 3_000;
  private static final double TOTAL_BYTES = 80e12;

  private TenantSizes sizes = createSizes(true);
  private Map<Value, TenantTraffic.Totals> traffic = Map.of();
  private List<BucketDivider.WeightedUnit> units;
  private UnaryOperator<Long> getDomainId = hash -> hash;

  @ParameterizedTest
  @CsvSource({"4, 2", "9, 3", "50, 10"})
  void movesOnlySecondOwnersIntoOtherFailureDomains(int workerCount, long domainCount) {
    PlacementMap before = planMap(PlacementMap.EMPTY, 0, workerCount);
    getDomainId = hash -> before.getWorkerHashes().indexOf(hash) % domainCount;

    for (PlacementMap previous : List.of(PlacementMap.EMPTY, before)) {
      PlacementMap map = planMap(previous, 0, workerCount);

      for (PlacementMap.Entry entry : map.getEntries()) {
        assertThat(getDomainId.apply(entry.secondOwner()))
            .isNotEqualTo(getDomainId.apply(entry.firstOwner()));
        assertThat(entry.firstOwner())
            .isEqualTo(before.findEntry(entry.unit().getKey()).firstOwner());
      }
      assertThat(findMaxTotal(map, PlacementMap.Entry::secondOwner, Weight::bytes)).isLessThan(1.3);
      assertThat(planMap(map, 0, workerCount).getEntries()).isEqualTo(map.getEntries());
    }
  }

  @ParameterizedTest
  @CsvSource({"4, true", "16, true", "50, true", "200, true", "16, false", "200, false"})
  void balancesBytesOfBothOwners(int workerCount, boolean isSkewed) {
    sizes = createSizes(isSkewed);
    PlacementMap map = planMap(PlacementMap.EMPTY, 0, workerCount);
    assertThat(findMaxTotal(map, PlacementMap.Entry::firstOwner, Weight::bytes)).isLessThan(1.3);
    assertThat(findMaxTotal(map, PlacementMap.Entry::secondOwner, Weight::bytes)).isLessThan(1.3);
    assertThat(map.getEntries()).noneMatch(entry -> entry.firstOwner() == entry.secondOwner());
    assertThat(planMap(map, 0, workerCount).getEntries()).isEqualTo(map.getEntries());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 200})
  void movesFewUnitsWhenAWorkerJoinsOrLeaves(int workerCount) {
    PlacementMap before = planMap(PlacementMap.EMPTY, 1, workerCount + 1);
    for (int firstWorker : new int[] {0, 2}) {
      PlacementMap after = planMap(before, firstWorker, workerCount + 1);
      double coldBytes = 0;
      for (BucketDivider.WeightedUnit unit : units) {
        PlacementMap.Entry previous = before.findEntry(unit.unit().getKey());
        long owner = after.findEntry(unit.unit().getKey()).firstOwner();
        coldBytes +=
            owner == previous.firstOwner() || owner == previous.secondOwner()
                ? 0
                : unit.weight().bytes();
      }
      assertThat(coldBytes).isLessThan(2.5);
      assertThat(findMaxTotal(after, PlacementMap.Entry::firstOwner, Weight::bytes))
          .isLessThan(1.3);
    }
  }

  @Test
  void dividesABusyTenantAndKeepsItsShardsWithoutMeasurements() {
    Value tenant = Value.fromLong(8);
    traffic = Map.of(Value.fromLong(1), new TenantTraffic.Totals(20_000, 1L << 40, 1L << 40));
    PlacementMap idle = planMap(PlacementMap.EMPTY, 0, 16);
    traffic = Map.of(tenant, traffic.get(Value.fromLong(1)));
    PlacementMap busy = planMap(idle, 0, 16);
    traffic = Map.of();

    assertThat(countShards(idle, tenant)).isZero();
    assertThat(countShards(busy, tenant)).isEqualTo(3);
    assertThat(countShards(planMap(busy, 0, 16), tenant)).isEqualTo(3);
  }

  @Test
  void keepsOwnersWhileAnIndivisibleUnitExceedsTheMeanAndLoadsVary() {
    List<Long> hashes = LongStream.range(0, 8).boxed().toList();
    Random random = new Random(1);
    PlacementMap previous = PlacementMap.EMPTY;
    for (int version = 1; version <= 10; version++) {
      units =
          IntStream.range(0, TenantBuckets.COUNT)
              .mapToObj(bucket ->
                  new BucketDivider.WeightedUnit(
                      new PlacementUnit(bucket, null, true, 0),
                      bucket == 0
                          ? new Weight(2, 2)
                          : new Weight(6, random.nextDouble(2, 10)).divideBy(TenantBuckets.COUNT),
                      1))
              .toList();
      List<PlacementMap.Entry> entries =
          new MapPlanner(previous, hashes, hashes).assignOwners(units, true);
      if (version > 1) {
        assertThat(entries).isEqualTo(previous.getEntries());
      }
      previous = new PlacementMap(version, false, hashes, entries, ShardKeys.NONE);
    }
  }

  @Test
  void restoresAStoredMapUnlessItIsDamaged(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("placement-map");
    PlacementMap map = planMap(PlacementMap.EMPTY, 0, 16);
    new PlacementMapFile(path).writeMap(map);
    assertThat(new PlacementMapFile(path).readMap().getEntries()).isEqualTo(map.getEntries());

    byte[] content = Files.readAllBytes(path);
    content[content.length / 2] ^= 1;
    Files.write(path, content);
    assertThat(new PlacementMapFile(path).readMap()).isSameAs(PlacementMap.EMPTY);
  }

  /**
   * Plans for the workers {@code [firstWorker, endWorker)}, whose memory is a third of the data.
   */
  private PlacementMap planMap(PlacementMap previous, int firstWorker, int endWorker) {
    List<Long> hashes =
        LongStream.range(firstWorker, endWorker)
            .map(VectorHasher::hashLong)
            .sorted()
            .boxed()
            .toList();
    Demand demand = Demand.weighTenants(sizes, traffic, hashes.size());
    units =
        new BucketDivider(
                demand, hashes.size(), (long) demand.bytesPerWorker() / 3, 1, previous, null)
            .divideBuckets();
    return new PlacementMap(
        previous.getVersion() + 1,
        false,
        hashes,
        new MapPlanner(previous, hashes, hashes.stream().map(getDomainId).toList())
            .assignOwners(units, demand.isLoadMeasured()),
        ShardKeys.NONE);
  }

  private double findMaxTotal(
      PlacementMap map,
      Function<PlacementMap.Entry, Long> owner,
      ToDoubleFunction<Weight> component) {
    return Collections.max(
        units.stream()
            .collect(
                Collectors.groupingBy(
                    unit -> owner.apply(map.findEntry(unit.unit().getKey())),
                    Collectors.summingDouble(unit -> component.applyAsDouble(unit.weight()))))
            .values());
  }

  private static long countShards(PlacementMap map, Value tenant) {
    return map.getEntries().stream()
        .filter(entry ->
            entry.unit().shard() instanceof Shard.KeyRange range && range.tenant().equals(tenant))
        .count();
  }

  private static TenantSizes createSizes(boolean isSkewed) {
    Map<Value, Double> bytesByTenant = new LinkedHashMap<>();
    for (int rank = 1; rank <= TENANT_COUNT; rank++) {
      double share =
          isSkewed ? Math.log1p(1.0 / rank) / Math.log1p(TENANT_COUNT) : 1.0 / TENANT_COUNT;
      bytesByTenant.put(Value.fromLong(rank), share * TOTAL_BYTES);
    }
    return new TenantSizes(bytesByTenant, new double[TenantBuckets.COUNT], (long) TOTAL_BYTES / 30);
  }
}
