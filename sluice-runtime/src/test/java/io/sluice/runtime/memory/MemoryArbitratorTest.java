package io.sluice.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The pool has 100 MiB, of which 10 are its reserve. */
class MemoryArbitratorTest {
  private static final long MEBIBYTE = 1 << 20;

  private final ManualLoop loop = new ManualLoop();
  private final MemoryPool pool = new MemoryPool(100 * MEBIBYTE, loop, loop);
  private int attemptCount;

  /** The tenant's limit of the attempts that are created next. */
  private @Nullable MemoryQuota quota;

  /** Runs each scheduled action at the next advance of its clock. */
  private static final class ManualLoop implements EventLoop, Clock {
    private final List<Runnable> scheduledActions = new ArrayList<>();
    private long nanos;

    @Override
    public void execute(Runnable action) {
      action.run();
    }

    @Override
    public Timeout scheduleAction(long delayNanos, Runnable action) {
      scheduledActions.add(action);
      return () -> scheduledActions.remove(action);
    }

    @Override
    public long getNanos() {
      return nanos;
    }

    @Override
    public long getEpochMicros() {
      return nanos / 1000;
    }

    void advanceMillis(int millis) {
      for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 20) {
        nanos += TimeUnit.MILLISECONDS.toNanos(20);
        List<Runnable> actions = List.copyOf(scheduledActions);
        scheduledActions.clear();
        actions.forEach(Runnable::run);
      }
    }
  }

  /** An admitted attempt, which is younger than all earlier ones. */
  private final class TestAttempt implements MemoryOwner {
    private final long arrivalOrder = attemptCount++;
    private final QueryMemory memory = pool.createAttemptMemory(this, Long.MAX_VALUE, quota);
    private final MemoryAccount account = memory.createAccount();
    private final String tenant;
    private MemoryPriority priority = MemoryPriority.LIGHT;
    private boolean isRevoked;
    private boolean isAborted;

    TestAttempt(MemoryPriority priority, long mebibyteCount) {
      this("tenant", priority, mebibyteCount);
    }

    TestAttempt(String tenant, MemoryPriority priority, long mebibyteCount) {
      this.tenant = tenant;
      assertThat(memory.tryAdmit(0)).isTrue();
      this.priority = priority;
      account.reserve(mebibyteCount * MEBIBYTE);
    }

    CompletableFuture<MemoryGrant> requestGrant(long mebibyteCount) {
      return memory.requestGrant(mebibyteCount * MEBIBYTE);
    }

    void endAttempt() {
      account.releaseAll();
      memory.close();
    }

    @Override
    public String getTenant() {
      return tenant;
    }

    @Override
    public long getArrivalOrder() {
      return arrivalOrder;
    }

    @Override
    public MemoryPriority getPriority() {
      return priority;
    }

    @Override
    public boolean isDelivering() {
      return priority == MemoryPriority.CLIENT_BLOCKED;
    }

    @Override
    public boolean isIdle() {
      return isDelivering();
    }

    @Override
    public void requestRevocation() {
      isRevoked = true;
    }

    @Override
    public void abortAttempt() {
      isAborted = true;
    }
  }

  @Test
  void lightRequestPreemptsBeforeAStalledSpillTimesOut() {
    TestAttempt oldest = new TestAttempt(MemoryPriority.LONG, 44);
    TestAttempt youngest = new TestAttempt(MemoryPriority.LONG, 44);
    oldest.account.markSpillableAsLastResort(() -> {});
    var grant = new TestAttempt(MemoryPriority.LIGHT, 0).requestGrant(12);

    loop.advanceMillis(1400);
    assertThat(youngest.isRevoked).isFalse();
    loop.advanceMillis(200);
    assertThat(youngest.isRevoked).isTrue();
    youngest.account.releaseAll();
    assertThat(grant).isCompleted();
  }

  @Test
  void memoryBecomesSpareOnlyAfterThePeakOfQueriesHasExpired() {
    MemoryAccount account = pool.createQueryMemory().createAccount();
    account.reserve(60 * MEBIBYTE);
    account.releaseAll();
    for (int period = 0; period < 2; period++) {
      assertThat(pool.hasSpareBytes(20 * MEBIBYTE)).isTrue();
      assertThat(pool.hasSpareBytes(30 * MEBIBYTE)).isFalse();
      loop.advanceMillis((int) TimeUnit.NANOSECONDS.toMillis(RecentPeak.PERIOD_NANOS));
    }
    assertThat(pool.hasSpareBytes(80 * MEBIBYTE)).isTrue();
  }

  @Test
  void heavyStateDisplacesTheCacheOnlyWhileLightQueriesMiss() {
    QueryMemory heavy = new TestAttempt(MemoryPriority.LONG, 1).memory;
    for (boolean misses : List.of(false, true)) {
      for (int count = 0; count < 100; count++) {
        QueryMemory light = new TestAttempt(MemoryPriority.LIGHT, 0).memory;
        if (misses) {
          light.recordCacheMiss();
        }
        assertThat(light.displacesCache(20 * MEBIBYTE, 1)).isFalse();
        light.close();
      }
      assertThat(heavy.displacesCache(20 * MEBIBYTE, 1)).isEqualTo(misses);
      assertThat(heavy.displacesCache(MEBIBYTE, 8)).isFalse();
    }
    loop.advanceMillis(6_000);
    assertThat(heavy.displacesCache(20 * MEBIBYTE, 1)).isFalse();
  }

  @Test
  void lightRequestPreemptsTheYoungestHeavyAttempt() {
    List<TestAttempt> heavy =
        Stream.generate(() -> new TestAttempt(MemoryPriority.LONG, 29)).limit(3).toList();
    CompletableFuture<MemoryGrant> grant =
        new TestAttempt(MemoryPriority.LIGHT, 0).requestGrant(12);
    assertThat(heavy).noneMatch(attempt -> attempt.isRevoked);

    loop.advanceMillis(1000);
    assertThat(heavy).extracting(attempt -> attempt.isRevoked).containsExactly(false, false, true);
    heavy.getLast().endAttempt();
    assertThat(grant).isCompleted();
  }

  @Test
  void spillPrecedesPreemption() {
    TestAttempt oldest = new TestAttempt(MemoryPriority.LONG, 44);
    TestAttempt younger = new TestAttempt(MemoryPriority.LONG, 44);
    oldest.account.markSpillable(() -> {});
    CompletableFuture<MemoryGrant> grant =
        new TestAttempt(MemoryPriority.LIGHT, 0).requestGrant(12);
    loop.advanceMillis(1000);

    assertThat(oldest.account.isSpillRequested()).isTrue();
    assertThat(younger.isRevoked).isFalse();
    oldest.account.releaseAll();
    assertThat(grant).isCompleted();
  }

  @Test
  void lightQueryRunsBesideAnOldestAttemptThatFillsThePool() {
    TestAttempt oldest = new TestAttempt(MemoryPriority.LONG, 0);
    TestAttempt light = new TestAttempt(MemoryPriority.LIGHT, 0);
    oldest.account.reserve(93 * MEBIBYTE);

    assertThatThrownBy(() -> oldest.account.reserve(4 * MEBIBYTE))
        .isInstanceOf(QueryException.class);
    assertThat(light.memory.requestAdmission(MEBIBYTE / 2)).isCompleted();
    CompletableFuture<MemoryGrant> grant = light.requestGrant(20);
    loop.advanceMillis(9_000);
    assertThat(grant).isNotDone();
    loop.advanceMillis(2_000);
    assertThat(grant).isCompletedExceptionally();
    assertThat(oldest.isRevoked).isFalse();
  }

  @Test
  void lightRetryStartsWithLessThanAMinimumThatTheOldestAttemptHolds() {
    new TestAttempt(MemoryPriority.LONG, 85);
    TestAttempt light = new TestAttempt(MemoryPriority.SHORT, 0);

    CompletableFuture<QueryMemory> admission = light.memory.requestAdmission(16 * MEBIBYTE);
    loop.advanceMillis(3_000);
    assertThat(admission).isNotDone();
    loop.advanceMillis(2_000);
    assertThat(admission).isCompleted();
  }

  @Test
  void longQueryPreemptsATenantWhoseOlderQueriesFillThePool() {
    List<TestAttempt> holders =
        Stream.generate(() -> new TestAttempt("greedy", MemoryPriority.UNBOUNDED, 11))
            .limit(8)
            .toList();
    CompletableFuture<QueryMemory> ownAdmission =
        new TestAttempt("greedy", MemoryPriority.LONG, 0).memory.requestAdmission(MEBIBYTE);
    loop.advanceMillis(20_000);
    assertThat(holders).noneMatch(holder -> holder.isRevoked);

    CompletableFuture<QueryMemory> admission =
        new TestAttempt("other", MemoryPriority.LONG, 0).memory.requestAdmission(MEBIBYTE);
    loop.advanceMillis(9_000);
    assertThat(holders).noneMatch(holder -> holder.isRevoked);
    assertThat(admission).isNotDone();
    assertThat(ownAdmission).isNotDone();
    loop.advanceMillis(1_500);

    assertThat(holders).filteredOn(holder -> holder.isRevoked).containsExactly(holders.getLast());
    holders.getLast().endAttempt();
    assertThat(admission).isCompleted();
  }

  @Test
  void tenantWithManyQueriesPreemptsAnotherOnlyForTheOldest() {
    TestAttempt oldest = new TestAttempt("greedy", MemoryPriority.LONG, 50);
    TestAttempt second = new TestAttempt("greedy", MemoryPriority.LONG, 20);
    TestAttempt other = new TestAttempt("other", MemoryPriority.LONG, 20);

    CompletableFuture<MemoryGrant> grant = second.requestGrant(10);
    loop.advanceMillis(15_000);
    assertThat(grant).isNotDone();
    assertThat(other.isRevoked).isFalse();

    var _ = oldest.requestGrant(32);
    loop.advanceMillis(3_000);
    assertThat(other.isRevoked).isTrue();
  }

  @Test
  void longQueryPreemptsNoTenantThatHasOnlyOneQuery() {
    List<TestAttempt> holders =
        IntStream.range(0, 8)
            .mapToObj(index -> new TestAttempt("tenant" + index, MemoryPriority.UNBOUNDED, 11))
            .toList();
    var _ = new TestAttempt("other", MemoryPriority.LONG, 0).memory.requestAdmission(MEBIBYTE);
    loop.advanceMillis(20_000);

    assertThat(holders).noneMatch(holder -> holder.isRevoked);
  }

  @Test
  void idleCursorLosesItsShareOfTheTenantLimitOnlyToARequestThatNeedsIt() {
    quota = new MemoryQuota(10 * MEBIBYTE);
    TestAttempt cursor = new TestAttempt(MemoryPriority.CLIENT_BLOCKED, 8);
    assertThat(new TestAttempt(MemoryPriority.LIGHT, 0).memory.tryAdmit(MEBIBYTE)).isTrue();
    loop.advanceMillis(3_000);
    assertThat(cursor.isAborted).isFalse();

    CompletableFuture<QueryMemory> admission =
        new TestAttempt(MemoryPriority.LIGHT, 0).memory.requestAdmission(4 * MEBIBYTE);
    loop.advanceMillis(2_500);
    assertThat(List.of(cursor.isRevoked, cursor.isAborted)).containsExactly(true, true);
    cursor.endAttempt();
    assertThat(admission).isCompleted();
  }

  @Test
  void clientBlockedAttemptIsAbortedIfItCannotSpool() {
    TestAttempt cursor = new TestAttempt(MemoryPriority.CLIENT_BLOCKED, 80);
    assertThat(new TestAttempt(MemoryPriority.LONG, 0).requestGrant(30)).isNotDone();
    loop.advanceMillis(1000);
    assertThat(cursor.isRevoked).isTrue();
    assertThat(cursor.isAborted).isFalse();

    loop.advanceMillis(1200);
    assertThat(cursor.isAborted).isTrue();
  }

  @Test
  void requestDoesNotWaitForASpoolThatHasAlreadyTimedOut() {
    TestAttempt cursor = new TestAttempt(MemoryPriority.CLIENT_BLOCKED, 80);
    loop.advanceMillis(1000);
    pool.getArbitrator().revokeIdleMemory();
    loop.advanceMillis(3000);
    assertThat(List.of(cursor.isRevoked, cursor.isAborted)).containsExactly(true, false);

    assertThat(new TestAttempt(MemoryPriority.SHORT, 0).requestGrant(30)).isNotDone();
    loop.advanceMillis(300);
    assertThat(cursor.isAborted).isTrue();
  }

  @Test
  void olderOfTwoWaitingAttemptsPreemptsTheOther() {
    TestAttempt older = new TestAttempt(MemoryPriority.UNBOUNDED, 44);
    TestAttempt younger = new TestAttempt(MemoryPriority.MEDIUM, 44);
    CompletableFuture<MemoryGrant> youngerGrant = younger.requestGrant(20);
    CompletableFuture<MemoryGrant> olderGrant = older.requestGrant(20);
    loop.advanceMillis(2200);

    assertThat(List.of(older.isRevoked, younger.isRevoked)).containsExactly(false, true);
    younger.endAttempt();
    assertThat(olderGrant).isCompleted();
    assertThat(youngerGrant).isDone();
  }

  @Test
  void overdrawnHeavyAttemptWaitsWhileALightOneContinues() {
    assertThat(pool.registerCache((_, _) -> 0).tryReserve(20 * MEBIBYTE)).isTrue();
    TestAttempt oldest = new TestAttempt(MemoryPriority.LONG, 68);
    TestAttempt light = new TestAttempt(MemoryPriority.LIGHT, 0);
    TestAttempt heavy = new TestAttempt(MemoryPriority.LONG, 3);

    assertThat(heavy.memory.isOverdrawn()).isTrue();
    CompletableFuture<?> continuation = heavy.memory.requestContinuation();
    assertThat(continuation).isNotDone();
    assertThat(light.requestGrant(3)).isCompleted();
    oldest.endAttempt();
    assertThat(continuation).isCompleted();
    assertThat(heavy.memory.isOverdrawn()).isFalse();
  }

  @Test
  void tenantWithLessMemoryIsFirst() {
    TestAttempt oldest = new TestAttempt("large", MemoryPriority.LONG, 85);
    TestAttempt sameTenant = new TestAttempt("large", MemoryPriority.LONG, 0);
    TestAttempt otherTenant = new TestAttempt("small", MemoryPriority.LONG, 0);
    CompletableFuture<MemoryGrant> earlierGrant = sameTenant.requestGrant(30);
    CompletableFuture<MemoryGrant> laterGrant = otherTenant.requestGrant(30);
    oldest.account.release(45 * MEBIBYTE);

    assertThat(laterGrant).isCompleted();
    assertThat(earlierGrant).isNotDone();
  }

  @Test
  void otherTenantPassesABacklogOnceThatHoldsMemory() {
    TestAttempt holder = new TestAttempt("busy", MemoryPriority.LIGHT, 0);
    List<TestAttempt> backlog =
        Stream.generate(() -> new TestAttempt("busy", MemoryPriority.LIGHT, 0)).limit(5).toList();
    TestAttempt otherTenant = new TestAttempt("other", MemoryPriority.LIGHT, 0);
    holder.account.reserve(90 * MEBIBYTE);
    holder.account.markSpillable(() -> {});
    List<CompletableFuture<MemoryGrant>> backlogGrants =
        backlog.stream().map(attempt -> attempt.requestGrant(40)).toList();
    CompletableFuture<MemoryGrant> otherGrant = otherTenant.requestGrant(40);
    assertThat(otherGrant).isNotDone();
    assertThat(holder.account.isSpillRequested()).isTrue();

    holder.endAttempt();

    assertThat(otherGrant).isCompleted();
    assertThat(backlogGrants).filteredOn(CompletableFuture::isDone).hasSize(1);
  }

  @Test
  void grownLightAttemptsDelayOnlyTheAdmissionsOfTheirTenant() {
    TestAttempt sameTenant = new TestAttempt("large", MemoryPriority.LIGHT, 0);
    TestAttempt otherTenant = new TestAttempt("small", MemoryPriority.LIGHT, 0);
    List<TestAttempt> grown =
        Stream.generate(() -> new TestAttempt("large", MemoryPriority.LIGHT, 5)).limit(5).toList();

    assertThat(otherTenant.memory.requestAdmission(MEBIBYTE / 4)).isCompleted();
    CompletableFuture<?> admission = sameTenant.memory.requestAdmission(MEBIBYTE / 4);
    assertThat(admission).isNotDone();
    grown.getFirst().endAttempt();
    assertThat(admission).isCompleted();
  }

  @Test
  void requestThatAnEmptyPoolCouldNotGrantFailsAtOnce() {
    TestAttempt attempt = new TestAttempt(MemoryPriority.LONG, 0);

    assertThat(attempt.requestGrant(96).exceptionNow()).hasMessageContaining("memory_limit_bytes");
    assertThat(attempt.requestGrant(95)).isCompleted();
  }

  @Test
  void requestThatNeedsTheReserveOfAnEmptyPoolDoesNotWait() {
    pool.createQueryMemory().createAccount().reserve(6 * MEBIBYTE);
    TestAttempt attempt = new TestAttempt(MemoryPriority.LONG, 0);

    assertThat(attempt.requestGrant(91).exceptionNow()).hasMessageContaining("memory_limit_bytes");
    assertThat(attempt.requestGrant(90)).isNotDone();
  }

  @Test
  void oldestRequestFailsIfNothingCanBeRevoked() {
    pool.createQueryMemory().createAccount().reserve(60 * MEBIBYTE);
    CompletableFuture<MemoryGrant> grant = new TestAttempt(MemoryPriority.LONG, 0).requestGrant(50);
    loop.advanceMillis(11_000);

    assertThat(grant.exceptionNow()).hasMessageContaining("memory_limit_bytes");
  }
}
