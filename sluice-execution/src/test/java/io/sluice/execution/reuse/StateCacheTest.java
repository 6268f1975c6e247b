package io.sluice.execution.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.DictionaryMapping;
import io.sluice.runtime.memory.CacheMemory;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.scheduler.SteppedScheduler;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.simulation.Simulation;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.PartIds;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The bounds on the memory and the work that states take. */
class StateCacheTest {
  private static final int POOL_BYTES = 64 << 20;
  private static final int STATE_BYTES = 256 << 10;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

  private final Simulation simulation = new Simulation(1);
  private final MemoryPool pool = new MemoryPool(POOL_BYTES, simulation);
  private final CacheMemory segments = pool.registerCache(this::evictSegments);
  private double marginalReadRate = 1;
  private final StateCache cache =
      new StateCache(pool, () -> marginalReadRate, simulation, simulation, 1, 64);

  @Test
  void releasesAClaimThatAnotherQueryHasAwaitedForTooLong() {
    TaskGroup owner = new SteppedScheduler(1, Runnable::run).createGroup("tenant");
    var claim = new StateCache.PendingState(owner, new CompletableFuture<>());
    var laterClaim = new StateCache.PendingState(owner, new CompletableFuture<>());
    StateKey key = createKey(1_000);
    AtomicBoolean isWoken = new AtomicBoolean();
    assertThat(cache.claimState(key, claim)).isNull();

    cache.awaitClaim(key, claim, () -> isWoken.set(true));
    simulation.runFor(StateCache.CLAIM_TIMEOUT.dividedBy(2));
    assertThat(isWoken).isFalse();
    simulation.runFor(StateCache.CLAIM_TIMEOUT);

    assertThat(isWoken).isTrue();
    assertThat(cache.claimState(key, laterClaim)).isNull();
    cache.releaseClaim(key, claim);
    assertThat(cache.claimState(key, claim)).isSameAs(laterClaim);
  }

  @Test
  void admitsAnyStateIntoSpareMemory() {
    requestStates(1, 1_000);

    assertThat(cache.findState(createKey(1_000))).isNotNull();
  }

  @Test
  void displacesSegmentsOnlyWithStatesThatSaveMore() {
    assertThat(segments.tryReserve(POOL_BYTES * 7L / 8)).isTrue();

    // At 5 requests a second, these save the reading of 0.15 and 15 bytes a second for each byte.
    requestStates(200, 1_000, 100_000);
    assertThat(cache.findState(createKey(1_000))).isNull();
    assertThat(cache.findState(createKey(100_000))).isNotNull();

    marginalReadRate = 100;
    requestStates(2, 100_000);
    assertThat(cache.getReservedBytes()).isZero();
  }

  @Test
  void admitsOnlyStatesThatRepayTheirCostWhileMemoryIsContended() {
    marginalReadRate = 0;
    assertThat(segments.tryReserve(POOL_BYTES * 7L / 8)).isTrue();
    StateKey key = createKey(1_000);
    for (int request = 0; request < 10; request++) {
      simulation.runFor(Duration.ofSeconds(10));
      assertThat(cache.findState(key)).isNull();
      cache.countRequest(key.hashCode());
    }

    assertThat(cache.admitsResult(key, 1_000, STATE_BYTES, 3_000)).isTrue();
    assertThat(cache.admitsResult(key, 1_000, STATE_BYTES, 10_000)).isFalse();
  }

  @Test
  void evictsIdleStatesBeforeSegments() {
    requestStates(100, 100_000);
    long segmentBytes = POOL_BYTES * 7L / 8;
    assertThat(segments.tryReserve(segmentBytes)).isTrue();
    simulation.runFor(Duration.ofMinutes(5));

    assertThat(segments.evictCaches(1)).isTrue();

    assertThat(cache.getReservedBytes()).isZero();
    assertThat(segments.getReservedBytes()).isEqualTo(segmentBytes);
  }

  @Test
  void boundsComputationsByTheAllowanceAndHalfTheSavings() {
    Random random = new Random(1);
    ComputeBudget budget = cache.getBudget();
    int maxCost = 10_000_000;
    long creditRowCount =
        ComputeBudget.ROWS_PER_THREAD_SECOND * ComputeBudget.MAX_ACCRUAL.toSeconds();
    long spentRowCount = 0;
    for (int second = 0; second < 1_000; second++) {
      while (budget.hasCredit()) {
        int cost = random.nextInt(maxCost);
        budget.recordComputation(cost);
        spentRowCount += cost;
      }
      assertThat(spentRowCount).isBetween(creditRowCount, creditRowCount + maxCost);

      int halfSaving = random.nextInt(maxCost);
      budget.recordSaving(2L * halfSaving);
      simulation.runFor(Duration.ofSeconds(1));
      creditRowCount += halfSaving + ComputeBudget.ROWS_PER_THREAD_SECOND;
    }
  }

  @Test
  void removesOnlyTheResultsOfDeletedParts() {
    for (int partId = 1; partId <= 2; partId++) {
      cache.addResult(
          createKey(partId),
          new PartialState(List.of(), 1 << 20, 0, STATE_BYTES, false),
          "1",
          new PartIds(Stream.of(new FilePart(partId, partId, 1, new byte[0]))));
    }

    cache.removeParts(partId -> partId == 1);

    assertThat(cache.findState(createKey(1))).isNull();
    assertThat(cache.findState(createKey(2))).isNotNull();
  }

  @Test
  void refusesAMappingFromAQueryThatPrecedesAnErasure() {
    var mapping = new MappingLookup.CachedMapping(new DictionaryMapping(DataType.TEXT), 5, 0);
    long startErasureCount = cache.getErasureCount();
    cache.replaceResult(createKey(1), mapping, "1", PartIds.NONE, startErasureCount);
    cache.removeDictionaries(domainId -> domainId == 4);
    assertThat(cache.getReservedBytes()).isPositive();

    cache.removeDictionaries(domainId -> domainId == 5);
    assertThat(cache.getReservedBytes()).isZero();
    cache.replaceResult(createKey(1), mapping, "1", PartIds.NONE, startErasureCount);
    assertThat(cache.getReservedBytes()).isZero();
  }

  @Test
  void chargesAnEntryForTheParametersOfItsBaseKey() {
    int parameterBytes = 100_000;
    FragmentKey outer = createKey(1).getFragmentKey();
    var inner =
        new FragmentKey(
            outer.definition(),
            -1,
            List.of(new Value.Bytes(new byte[parameterBytes])),
            outer.settings(),
            List.of());
    var baseRows = new StateKey.Rows(new StateKey(inner, 0, List.of()), 0, 0, 0);

    cache.addResult(
        new StateKey(outer, 0, List.of(baseRows)),
        new PartialState(List.of(), 1 << 20, 0, 100, false),
        "1",
        PartIds.NONE);

    assertThat(cache.getReservedBytes()).isGreaterThan(parameterBytes);
  }

  /** Requests a state over each of {@code sourceRowCounts} in each round. */
  private void requestStates(int roundCount, int... sourceRowCounts) {
    for (int round = 0; round < roundCount; round++) {
      simulation.runFor(REQUEST_INTERVAL);
      for (int rowCount : sourceRowCounts) {
        StateKey key = createKey(rowCount);
        if (cache.findState(key) == null) {
          cache.countRequest(key.hashCode());
          if (cache.admitsResult(key, rowCount, STATE_BYTES, rowCount)) {
            cache.addResult(
                key,
                new PartialState(List.of(), rowCount, 0, STATE_BYTES, false),
                "1",
                PartIds.NONE);
          }
        }
      }
    }
  }

  private long evictSegments(long bytes, boolean includeProtected) {
    long evictedBytes = includeProtected ? Math.min(bytes, segments.getReservedBytes()) : 0;
    segments.release(evictedBytes);
    return evictedBytes;
  }

  private static StateKey createKey(int rowCount) {
    var fragment =
        new FragmentKey(
            FragmentDefinition.MAPPINGS, -1, List.of(), FormatSettings.DEFAULT, List.of());
    return new StateKey(fragment, 0, List.of(new StateKey.Rows("segment", 0, 0, rowCount)));
  }
}
