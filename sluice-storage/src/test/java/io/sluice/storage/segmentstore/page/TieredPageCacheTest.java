package io.sluice.storage.segmentstore.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.simulation.SeedSweep;
import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.LockstepActors;
import io.sluice.storage.segmentstore.object.MemorySegmentStore;
import io.sluice.storage.segmentstore.object.MemorySegmentStore.Operation;
import io.sluice.storage.segmentstore.object.ObjectKey;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieredPageCacheTest {
  private static final int PAGE_BYTES = 32 << 10;
  private static final int PAGES_PER_OBJECT = 16;
  private static final long LARGE_BYTES = 1 << 30;

  /** Reads its page in place, as a column does. */
  private static final PageDecoder<ByteBuffer> DECODER =
      new PageDecoder<>() {
        @Override
        public ByteBuffer decodePage(byte[] bytes, int offset, int length) {
          assertThat(bytes.length - offset - length).isGreaterThanOrEqualTo(PADDING_BYTES);
          return ByteBuffer.wrap(bytes, offset, length);
        }

        @Override
        public boolean retainsBytes() {
          return true;
        }

        @Override
        public long estimateRetainedBytes(ByteBuffer value) {
          return 64;
        }
      };

  @TempDir Path directory;

  private final MemorySegmentStore store = new MemorySegmentStore();
  private final List<PageRequest<ByteBuffer>> requests = writeObjects(8);
  private MemoryPool pool;

  @Test
  void mergesNeighborsIntoOneRequestAndThenHits() {
    TieredPageCache cache = createCache(LARGE_BYTES, null, IoExecutor.DIRECT);
    List<PageRequest<ByteBuffer>> selected = selectRequests(5, 0, 1, 3, 15, 16, 1);
    readAndCheck(cache, selected, PageAccess.RECURRING);
    assertThat(countReads()).isEqualTo(4);
    readAndCheck(cache, selected, PageAccess.RECURRING);
    assertThat(countReads()).isEqualTo(4);
    assertThat(cache.tryPinPage(requests.get(2), PageAccess.RECURRING)).isNull();
  }

  @Test
  void keepsFrequentPagesThroughScansAndRarePages() {
    TieredPageCache cache = createCache(40 * PAGE_BYTES, null, IoExecutor.DIRECT);
    List<PageRequest<ByteBuffer>> frequent = requests.subList(0, 16);
    for (int count = 0; count < 10; count++) {
      readAndCheck(cache, frequent, PageAccess.RECURRING);
    }
    for (PageAccess access : List.of(PageAccess.ONCE, PageAccess.RECURRING, PageAccess.ONCE)) {
      requests.stream().skip(16).forEach(request -> readAndCheck(cache, List.of(request), access));
    }
    int previousCount = countReads();
    readAndCheck(cache, frequent, PageAccess.RECURRING);
    assertThat(countReads()).isEqualTo(previousCount);
  }

  @Test
  void givesQueriesAllMemoryButThatOfPinnedPages() {
    TieredPageCache cache = createCache(40 * PAGE_BYTES, null, IoExecutor.DIRECT);
    Page<ByteBuffer> pinned = cache.readPage(requests.get(20), PageAccess.ONCE, null).join();
    readAndCheck(cache, requests.subList(0, 16), PageAccess.RECURRING);
    assertThat(pool.tryAdmitQuery(30 * PAGE_BYTES, LARGE_BYTES)).isNotNull();

    assertThatThrownBy(() -> readAndCheck(cache, requests.subList(32, 48), PageAccess.RECURRING))
        .hasMessageContaining("no memory for a page");
    checkContent(requests.get(20), pinned);
    assertThat(cache.evictPages(_ -> true)).isFalse();
    pinned.releasePin();
    assertReleasesAllMemory(cache);
    assertThat(pinned.tryPin(PageAccess.ONCE)).isFalse();
  }

  @Test
  void servesFromDiskAfterRestartAndRereadsOnlyHolesAndDamage() throws IOException {
    readAndCheck(
        createCache(LARGE_BYTES, new DiskPageTier(directory, LARGE_BYTES), IoExecutor.DIRECT),
        selectRequests(0, 1, 2, 9),
        PageAccess.RECURRING);
    Path file = listFiles()[0].toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[2 * PAGE_BYTES] ^= 1;
    Files.write(file, bytes);

    DiskPageTier disk = new DiskPageTier(directory, LARGE_BYTES);
    assertThat(disk.getUsedBytes()).isEqualTo(4L * PAGE_BYTES + 4096);
    TieredPageCache cache = createCache(LARGE_BYTES, disk, IoExecutor.DIRECT);
    readAndCheck(cache, selectRequests(0, 1, 2, 8, 9), PageAccess.RECURRING);
    assertThat(cache.getStatistics().storeReadBytes()).isEqualTo(2L * PAGE_BYTES);
    assertThat(cache.getStatistics().diskReadBytes()).isEqualTo(3L * PAGE_BYTES);
  }

  @Test
  void keepsDiskWithinCapacityAndServesWithoutIt() throws IOException {
    long capacityBytes = 40L * PAGE_BYTES;
    TieredPageCache cache =
        createCache(LARGE_BYTES, new DiskPageTier(directory, capacityBytes), IoExecutor.DIRECT);
    cache.prefetchPages(requests.stream().map(PageRequest::key).toList()).join();
    assertThat(Arrays.stream(listFiles()).mapToLong(File::length).sum())
        .isBetween(capacityBytes / 2, capacityBytes);
    assertThat(cache.getStatistics().memoryBytes()).isZero();

    for (File file : listFiles()) {
      Files.delete(file.toPath());
    }
    Files.delete(directory);
    Files.createFile(directory);
    readAndCheck(cache, requests, PageAccess.ONCE);
    Files.delete(directory);
  }

  @Test
  void reportsDamagedObjectAndCachesNothingOfIt() {
    TieredPageCache cache =
        createCache(LARGE_BYTES, new DiskPageTier(directory, LARGE_BYTES), IoExecutor.DIRECT);
    store.getObjects().get(requests.getFirst().key().object().path())[PAGE_BYTES] ^= 1;
    assertThatThrownBy(() -> readAndCheck(cache, selectRequests(0, 1), PageAccess.ONCE))
        .hasMessageContainingAll("segment store", "wrong checksum");
    assertThatThrownBy(() -> cache.readBytes(List.of(requests.get(1).key())))
        .hasMessageContaining("wrong checksum");
    assertThat(listFiles()).isEmpty();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void computesValueOnceForConcurrentRequests() {
    LockstepActors actors = new LockstepActors(new Random(1));
    TieredPageCache cache = createCache(LARGE_BYTES, null, (_, load) -> actors.startActor(load));
    AtomicInteger loadCount = new AtomicInteger();
    ValueRequest<Integer> request =
        new ValueRequest<>(
            "key",
            () -> {
              actors.yieldTurn();
              return loadCount.incrementAndGet();
            },
            _ -> 1000);
    List<CompletableFuture<Page<Integer>>> results =
        IntStream.range(0, 5)
            .mapToObj(_ -> cache.readPage(request, PageAccess.ONCE, null))
            .toList();
    actors.runActors();
    assertThat(results).allSatisfy(result -> assertThat(result.join().getValue()).isEqualTo(1));
    assertThat(results.getFirst().join().tryGrow(500)).isTrue();
    assertThat(pool.getUsedBytes()).isEqualTo(1500 + MemoryTier.PAGE_OVERHEAD_BYTES);
    results.forEach(result -> result.join().releasePin());
    assertReleasesAllMemory(cache);
  }

  @Test
  void returnsRightBytesAndLeaksNothingUnderFaultsCancellationAndEviction() {
    SeedSweep.runSeeds(
        25,
        seed ->
            new TieredPageCacheTest().runConcurrentReads(seed, directory.resolve("seed" + seed)));
  }

  private void runConcurrentReads(long seed, Path diskDirectory) {
    Random random = new Random(seed);
    LockstepActors actors = new LockstepActors(random);
    DiskPageTier disk = new DiskPageTier(diskDirectory, 50L * PAGE_BYTES);
    TieredPageCache cache =
        createCache(30 * PAGE_BYTES, disk, (_, load) -> actors.startActor(load));
    store.setInjector((_, _, _) -> {
      actors.yieldTurn();
      if (random.nextInt(30) == 0) {
        throw MemorySegmentStore.createFault();
      }
    });
    AtomicInteger successCount = new AtomicInteger();
    for (int index = 0; index < 5; index++) {
      actors.startActor(() -> {
        for (int count = 0; count < 20; count++) {
          int start = random.nextInt(2) == 0 ? 0 : random.nextInt(requests.size() - 8);
          List<PageRequest<ByteBuffer>> selected =
              selectRequests(random.ints(1 + random.nextInt(6), start, start + 8).toArray());
          CompletableFuture<List<Page<?>>> result =
              cache.readPages(selected, PageAccess.values()[random.nextInt(2)], null);
          boolean cancels = random.nextInt(8) == 0;
          while (!result.isDone()) {
            actors.yieldTurn();
            if (cancels && random.nextInt(3) == 0) {
              result.cancel(false);
            }
          }
          actors.yieldTurn();
          if (!result.isCompletedExceptionally()) {
            checkAndRelease(selected, result.join());
            successCount.incrementAndGet();
          } else if (!result.isCancelled()) {
            assertThat(result.exceptionNow())
                .isInstanceOf(QueryException.class)
                .hasMessageMatching(".*(injected fault|no memory for a page).*");
          }
        }
      });
    }
    actors.runActors();
    assertThat(successCount).hasValueGreaterThan(50);
    assertReleasesAllMemory(cache);
  }

  private TieredPageCache createCache(long poolBytes, DiskPageTier disk, IoExecutor executor) {
    pool = new MemoryPool(poolBytes);
    return new TieredPageCache(store, disk, pool, Clock.SYSTEM, executor, executor);
  }

  private List<PageRequest<ByteBuffer>> writeObjects(int objectCount) {
    Random random = new Random(0);
    List<PageRequest<ByteBuffer>> written = new ArrayList<>();
    for (int count = 0; count < objectCount; count++) {
      ObjectKey object = ObjectKey.createDataKey(random.nextLong());
      byte[] bytes = new byte[PAGES_PER_OBJECT * PAGE_BYTES];
      random.nextBytes(bytes);
      store.putIfAbsent(object, bytes);
      for (int offset = 0; offset < bytes.length; offset += PAGE_BYTES) {
        long checksum = Checksums.computeChecksum(bytes, offset, PAGE_BYTES);
        written.add(new PageRequest<>(new PageKey(object, offset, PAGE_BYTES, checksum), DECODER));
      }
    }
    return written;
  }

  private List<PageRequest<ByteBuffer>> selectRequests(int... indexes) {
    return Arrays.stream(indexes).mapToObj(requests::get).toList();
  }

  private File[] listFiles() {
    return directory.toFile().listFiles();
  }

  private int countReads() {
    return store.getRequestCount(Operation.READ);
  }

  private void assertReleasesAllMemory(TieredPageCache cache) {
    assertThat(cache.evictPages(_ -> true)).isTrue();
    assertThat(pool.getUsedBytes() - pool.getQueryBytes()).isZero();
  }

  private static void readAndCheck(
      PageCache cache, List<PageRequest<ByteBuffer>> selected, PageAccess access) {
    checkAndRelease(selected, cache.readPages(selected, access, null).join());
  }

  private static void checkAndRelease(List<PageRequest<ByteBuffer>> selected, List<Page<?>> pages) {
    assertThat(pages).hasSameSizeAs(selected);
    for (int index = 0; index < pages.size(); index++) {
      checkContent(selected.get(index), pages.get(index));
    }
    pages.forEach(Page::releasePin);
  }

  private static void checkContent(PageRequest<ByteBuffer> request, Page<?> page) {
    assertThat(Checksums.computeChecksum((ByteBuffer) page.getValue()))
        .isEqualTo(request.key().checksum());
  }
}
