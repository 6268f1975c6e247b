package io.sluice.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogReadsTest {
  private static final List<Integer> FILES = IntStream.range(0, 200).boxed().toList();

  @Test
  void boundsTheReadsOfStalledTablesAndServesAnotherOne() {
    int stalledTableCount = 40;
    CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    Semaphore stalledTables = new Semaphore(0);
    AtomicInteger startedCount = new AtomicInteger();
    try (ExecutorService refreshes = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int table = 0; table < stalledTableCount; table++) {
          refreshes.execute(() ->
              FILES.stream()
                  .gather(
                      CatalogReads.mapReads(
                          96,
                          file -> {
                            startedCount.incrementAndGet();
                            stalledTables.release(file == 0 ? 1 : 0);
                            return stallEnd.join();
                          }))
                  .forEach(_ -> {}));
        }
        stalledTables.acquireUninterruptibly(stalledTableCount);

        assertThat(FILES.stream().gather(CatalogReads.mapReads(96, file -> file))).isEqualTo(FILES);
        assertThat(startedCount).hasValueLessThanOrEqualTo(CatalogReads.PERMIT_COUNT);
      } finally {
        stallEnd.complete(true);
      }
    }
  }

  @Test
  void readsAllOtherFilesWhileTheFirstIsSlow() {
    CompletableFuture<Boolean> othersEnd = new CompletableFuture<>();
    List<Integer> results = new ArrayList<>();

    FILES.stream()
        .gather(CatalogReads.mapUnorderedReads(4, file -> file == 0 && othersEnd.join() ? 0 : file))
        .forEach(file -> {
          results.add(file);
          if (results.size() == FILES.size() - 1) {
            othersEnd.complete(true);
          }
        });

    assertThat(results).containsExactlyInAnyOrderElementsOf(FILES).endsWith(0);
  }

  @Test
  void boundsTheReadsWithinOtherReads() {
    int outerCount = 20;
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger peakCount = new AtomicInteger();
    Function<Integer, Integer> readFile =
        file -> {
          peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
          LockSupport.parkNanos(50_000_000);
          runningCount.decrementAndGet();
          return file;
        };

    List<List<Integer>> results =
        FILES.stream()
            .limit(outerCount)
            .gather(
                CatalogReads.mapReads(
                    outerCount,
                    _ -> FILES.stream().gather(CatalogReads.mapNestedReads(64, readFile)).toList()))
            .toList();

    assertThat(results).hasSize(outerCount).containsOnly(FILES);
    assertThat(peakCount).hasValueLessThanOrEqualTo(CatalogReads.PERMIT_COUNT + outerCount);
  }

  @Test
  void throwsTheFirstFailureOnceNoReadIsRunning() {
    IllegalStateException failure = new IllegalStateException("expected by the test");
    AtomicInteger runningCount = new AtomicInteger();

    assertThatThrownBy(() ->
            FILES.stream()
                .gather(
                    CatalogReads.mapReads(
                        96,
                        file -> {
                          if (file == 100) {
                            throw failure;
                          }
                          runningCount.incrementAndGet();
                          LockSupport.parkNanos(1_000_000);
                          return runningCount.decrementAndGet();
                        }))
                .toList())
        .isSameAs(failure);
    assertThat(runningCount).hasValue(0);
  }
}
