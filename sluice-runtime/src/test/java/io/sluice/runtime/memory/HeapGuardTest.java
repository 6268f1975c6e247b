package io.sluice.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap has 320 MiB, so the guard's margin is 10 MiB, and it expects 44 beside the pool. */
class HeapGuardTest {
  private static final long MEBIBYTE = 1 << 20;

  /** Never falls, because the thread's meter outlives a test. */
  private static final AtomicLong THREAD_ALLOCATED_BYTES = new AtomicLong();

  private final FakeHeap heap = new FakeHeap();
  private final MemoryPool pool = new MemoryPool(222 * MEBIBYTE);
  private final CacheMemory cache = pool.registerCache((bytes, _) -> evictBytes(bytes));

  private static final class FakeHeap implements Heap {
    long liveBytes;
    long oldGarbageBytes;
    long youngGarbageBytes;
    int collectionCount;

    @Override
    public long getMaxBytes() {
      return 320 * MEBIBYTE;
    }

    @Override
    public Usage measureUsage() {
      long retainedBytes = liveBytes + oldGarbageBytes;
      return new Usage(
          getMaxBytes() - retainedBytes - youngGarbageBytes, 0, 0, retainedBytes, false);
    }

    @Override
    public Usage collectGarbage(boolean isExact) {
      collectionCount++;
      oldGarbageBytes = 0;
      youngGarbageBytes = 0;
      return measureUsage();
    }

    @Override
    public long getThreadAllocatedBytes() {
      return THREAD_ALLOCATED_BYTES.get();
    }
  }

  private final class TestAttempt implements MemoryOwner {
    final QueryMemory memory = pool.createAttemptMemory(this, Long.MAX_VALUE, null);
    @Nullable QueryException failure;

    TestAttempt() {
      assertThat(memory.tryAdmit(0)).isTrue();
    }

    /** Runs {@code step} as a task of this attempt. */
    void runStep(Runnable step) {
      AllocationMeter meter = AllocationMeter.startRun(memory);
      try {
        meter.enableChecks();
        step.run();
      } finally {
        meter.finishRun();
      }
    }

    /** Retains unreserved memory in one step, which checks after each mebibyte. */
    void retainMebibytes(int count) {
      runStep(() -> {
        for (int index = 0; index < count; index++) {
          heap.liveBytes += MEBIBYTE;
          allocateAndCheck(MEBIBYTE);
        }
      });
    }

    void discardMebibytes(int count) {
      runStep(() -> {
        heap.youngGarbageBytes += count * MEBIBYTE;
        allocateAndCheck(count * MEBIBYTE);
      });
    }

    @Override
    public String getTenant() {
      return "tenant";
    }

    @Override
    public long getArrivalOrder() {
      return 0;
    }

    @Override
    public MemoryPriority getPriority() {
      return MemoryPriority.SHORT;
    }

    @Override
    public boolean isDelivering() {
      return false;
    }

    @Override
    public boolean isIdle() {
      return false;
    }

    @Override
    public void requestRevocation() {
      throw new AssertionError("unexpected revocation");
    }

    @Override
    public void abortAttempt() {
      throw new AssertionError("unexpected abort");
    }

    @Override
    public void failAttempt(QueryException failure) {
      this.failure = failure;
    }
  }

  @BeforeEach
  void startGuard() {
    pool.startHeapGuard(heap);
  }

  @Test
  void failsUnreservedGrowthWithinItsStep() {
    TestAttempt attempt = new TestAttempt();
    assertOutOfMemory(() -> attempt.retainMebibytes(1000));
    assertThat(heap.liveBytes).isBetween(311 * MEBIBYTE, 316 * MEBIBYTE);
    assertThat(attempt.failure).hasMessageContaining("heap_bytes=335544320");
  }

  @Test
  void repeatsFailureThatTheStepHasCaught() {
    TestAttempt attempt = new TestAttempt();
    assertOutOfMemory(() -> attempt.retainMebibytes(1000));
    heap.liveBytes = 0;
    assertOutOfMemory(() -> attempt.runStep(() -> attempt.memory.createAccount().reserve(1)));
  }

  @Test
  void evictsCachesForLargeArrayOfThreadWithoutAttempt() {
    fillCache(190);
    heap.liveBytes += 110 * MEBIBYTE;
    assertThat(pool.findHeapGuard().growUnattributedArray(new byte[] {7}, 30 << 20))
        .startsWith(7, 0);
    assertThat(cache.getReservedBytes()).isLessThanOrEqualTo(140 * MEBIBYTE);
  }

  @Test
  void refusesLargeArrayOfThreadWithoutAttempt() {
    heap.liveBytes = 300 * MEBIBYTE;
    assertOutOfMemory(() -> pool.findHeapGuard().growUnattributedArray(new byte[0], 30 << 20));
    heap.liveBytes = 0;
    heap.collectionCount = 0;
    assertThat(pool.findHeapGuard().growUnattributedArray(new byte[0], 30 << 20)).hasSize(30 << 20);
    assertThat(heap.collectionCount).isZero();
  }

  @Test
  void evictsCachesInsteadOfFailing() {
    fillCache(190);
    new TestAttempt().retainMebibytes(200);
    assertThat(cache.getReservedBytes()).isBetween(70 * MEBIBYTE, 110 * MEBIBYTE);
  }

  @Test
  void collectsOldGarbageWithoutEvictingOrFailing() {
    fillCache(190);
    heap.oldGarbageBytes = 120 * MEBIBYTE;
    new TestAttempt().discardMebibytes(8);
    assertThat(heap.collectionCount).isEqualTo(1);
    assertThat(cache.getReservedBytes()).isEqualTo(190 * MEBIBYTE);
  }

  @Test
  void leavesGarbageToTheCollectorWhileTheLedgerExplainsTheHeap() {
    fillCache(190);
    new TestAttempt().discardMebibytes(129);
    assertThat(heap.collectionCount).isZero();
  }

  @Test
  void failsOnlyTheAttemptThatAllocatedMostSinceTheHeapWasExplained() {
    TestAttempt other = new TestAttempt();
    TestAttempt responsible = new TestAttempt();
    for (int index = 0; index < 10; index++) {
      other.discardMebibytes(100);
      heap.collectGarbage(false);
    }
    responsible.retainMebibytes(305);
    other.retainMebibytes(6);
    // The responsible attempt has yet to release its memory.
    other.discardMebibytes(6);
    assertThat(responsible.failure).isNotNull();
    assertThat(other.failure).isNull();
  }

  @Test
  void neitherDelaysNorFailsSmallAttempt() {
    heap.liveBytes = 312 * MEBIBYTE;
    new TestAttempt().retainMebibytes(2);
    assertThat(heap.collectionCount).isZero();
  }

  @Test
  void refusesArrayThatCannotFitAndSparesOthers() {
    fillCache(100);
    TestAttempt other = new TestAttempt();
    other.retainMebibytes(50);
    other.runStep(() -> allocateAndCheck(5000 * MEBIBYTE));
    TestAttempt attempt = new TestAttempt();
    assertOutOfMemory(
        () -> attempt.runStep(() -> AllocationMeter.growArray(new byte[0], 400 << 20)));
    assertThat(cache.getReservedBytes()).isEqualTo(100 * MEBIBYTE);
    assertThat(other.failure).isNull();
    // No byte of the refused array stays pending.
    new TestAttempt().retainMebibytes(250);
  }

  @Test
  void requiresOneSpaceForAnArray() {
    Heap.Usage usage = new Heap.Usage(60, 50, 0, 0, false);
    assertThat(usage.computeMissingBytes(60, 10)).isZero();
    assertThat(usage.computeMissingBytes(70, 10)).isEqualTo(10);
  }

  private void allocateAndCheck(long bytes) {
    THREAD_ALLOCATED_BYTES.addAndGet(bytes);
    AllocationMeter.checkGrowth(bytes);
  }

  private void fillCache(int mebibyteCount) {
    assertThat(cache.tryReserve(mebibyteCount * MEBIBYTE)).isTrue();
    heap.liveBytes += mebibyteCount * MEBIBYTE;
  }

  private long evictBytes(long bytes) {
    long evictedBytes = Math.min(bytes, cache.getReservedBytes());
    cache.release(evictedBytes);
    heap.liveBytes -= evictedBytes;
    heap.oldGarbageBytes += evictedBytes;
    return evictedBytes;
  }

  private static void assertOutOfMemory(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }
}
