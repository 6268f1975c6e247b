package io.sluice.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.lang.ref.WeakReference;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MEBIBYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MEBIBYTE);

  @Test
  void stateLeavesHeadroomBesideACacheThatCannotEvict() {
    MemoryPool smallPool = new MemoryPool(100 << 20);
    CacheMemory loads = smallPool.registerCache((_, _) -> 0);
    MemoryAccount state = smallPool.createQueryMemory().createAccount();
    assertThat(loads.tryReserve(60 << 20)).isTrue();
    while (state.tryReserve(1 << 16)) {}
    while (loads.tryReserve(1 << 16)) {}

    state.reserve(9 << 20);
  }

  @Test
  void spillableStateLeavesAQuarterOfTheQueryLimit() {
    long limitBytes = 40 << 20;
    QueryMemory query = new MemoryPool(1 << 30).tryAdmitQuery(0, limitBytes);
    MemoryAccount state = query.createAccount();
    state.markSpillable(() -> {});
    while (state.tryReserve(1 << 16)) {}
    state.reserve(1 << 16);

    assertThat(state.isSpillRequested()).isTrue();
    query.createAccount().reserve(limitBytes / 4 - (1 << 17));
  }

  @Test
  void spillableStateLeavesHeadroomForRequiredMemory() {
    MemoryAccount account = pool.createQueryMemory().createAccount();
    fillAccount(account);
    assertThat(account.getReservedBytes()).isBetween(45 * MEBIBYTE, 55 * MEBIBYTE);
    account.reserve(40 * MEBIBYTE);
    assertThatThrownBy(() -> account.reserve(20 * MEBIBYTE))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY))
        .hasMessageContaining("memory_limit_bytes=104857600");
    account.releaseAll();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void largestQueryIsAskedToSpillForASmallerOne() {
    AtomicInteger wakeCount = new AtomicInteger();
    MemoryAccount large = pool.createQueryMemory().createAccount();
    fillAccount(large);
    large.markSpillable(wakeCount::incrementAndGet);
    MemoryAccount small = pool.createQueryMemory().createAccount();
    small.markSpillable(() -> {});
    assertThat(small.tryReserve(12 * MEBIBYTE)).isTrue();
    assertThat(large.isSpillRequested()).isTrue();
    assertThat(small.isSpillRequested()).isFalse();
    assertThat(wakeCount).hasValue(1);
    large.release(large.getReservedBytes());
    assertThat(large.isSpillRequested()).isFalse();
  }

  @Test
  void admissionReservesTheMinimumUntilClose() {
    QueryMemory admitted = pool.tryAdmitQuery(70 * MEBIBYTE, Long.MAX_VALUE);
    assertThat(pool.tryAdmitQuery(20 * MEBIBYTE, Long.MAX_VALUE)).isNull();
    MemoryAccount account = admitted.createAccount();
    assertThat(account.tryReserve(69 * MEBIBYTE)).isTrue();
    admitted.close();
    assertThat(pool.getQueryBytes()).isEqualTo(69 * MEBIBYTE);
    account.releaseAll();
    assertThat(pool.getQueryBytes()).isZero();
  }

  @Test
  void queryLimitIsNamedInTheError() {
    MemoryAccount account = pool.tryAdmitQuery(0, MEBIBYTE).createAccount();
    assertThat(account.tryReserve(2 * MEBIBYTE)).isFalse();
    assertThatThrownBy(() -> account.reserve(2 * MEBIBYTE))
        .hasMessageContaining("max_query_memory_bytes=1048576");
  }

  @Test
  void queryLimitIsNamedAlthoughAnotherAccountSpillsAtOnce() {
    QueryMemory query = pool.tryAdmitQuery(0, 8 * MEBIBYTE);
    MemoryAccount spilling = query.createAccount();
    spilling.reserve(5 * MEBIBYTE);
    spilling.markSpillable(spilling::releaseAll);
    assertThatThrownBy(() -> query.createAccount().reserve(4 * MEBIBYTE))
        .hasMessageContaining("max_query_memory_bytes");
    assertThat(spilling.getReservedBytes()).isZero();
  }

  @Test
  void largeQuerySpillsBeforeProtectedEntriesAreEvicted() {
    AtomicReference<CacheMemory> cache = new AtomicReference<>();
    long protectedBytes = 45 * MEBIBYTE;
    cache.set(
        pool.registerCache((bytes, includeProtected) -> {
          long evictableBytes =
              cache.get().getReservedBytes() - (includeProtected ? 0 : protectedBytes);
          long evictedBytes = Math.clamp(evictableBytes, 0, bytes);
          cache.get().release(evictedBytes);
          return evictedBytes;
        }));
    assertThat(cache.get().tryReserve(90 * MEBIBYTE)).isTrue();
    MemoryAccount account = pool.createQueryMemory().createAccount();
    fillAccount(account);
    assertThat(account.getReservedBytes()).isGreaterThan(35 * MEBIBYTE);
    assertThat(cache.get().getReservedBytes()).isGreaterThanOrEqualTo(protectedBytes);
    account.reserve(30 * MEBIBYTE);
    assertThat(cache.get().getReservedBytes()).isLessThan(protectedBytes);
  }

  @Test
  void freePagesAreReusedInAFullPoolWithoutAReservation() {
    pool.createQueryMemory().createAccount().reserve(pool.getCapacityBytes());
    long[] page = pool.getPagePool().acquireLongs();
    pool.getPagePool().releasePage(page);
    assertThat(pool.getUsedBytes()).isEqualTo(pool.getCapacityBytes());
    assertThat(pool.getPagePool().acquireLongs()).isSameAs(page);
    assertThat(pool.getPagePool().acquireLongs()).isNotSameAs(page);
  }

  @Test
  void freePagesAreCollected() {
    WeakReference<byte[]> reference = releaseNewPage();
    System.gc();
    assertThat(reference.get()).isNull();
    assertThat(pool.getPagePool().acquireBytes()).hasSize(PagePool.PAGE_BYTES);
  }

  private WeakReference<byte[]> releaseNewPage() {
    byte[] page = pool.getPagePool().acquireBytes();
    pool.getPagePool().releasePage(page);
    return new WeakReference<>(page);
  }

  @Test
  void concurrentAccountsStayUnderTheCapAndLeakNothing() {
    QueryMemory[] queries = {pool.createQueryMemory(), pool.createQueryMemory()};
    IntStream.range(0, 8)
        .parallel()
        .forEach(seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          MemoryAccount account = queries[seed % 2].createAccount();
          account.markSpillable(() -> {});
          for (int step = 0; step < 20_000; step++) {
            if (account.isSpillRequested() || !account.tryReserve(random.nextLong(MEBIBYTE))) {
              account.release(random.nextLong(account.getReservedBytes() + 1));
            }
          }
          account.releaseAll();
        });
    assertThat(pool.getPeakBytes()).isLessThanOrEqualTo(pool.getCapacityBytes());
    assertThat(pool.getUsedBytes()).isZero();
  }

  private static void fillAccount(MemoryAccount account) {
    boolean reserved = true;
    while (reserved) {
      reserved = account.tryReserve(MEBIBYTE);
    }
  }
}
