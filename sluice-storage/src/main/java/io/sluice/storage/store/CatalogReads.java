package io.sluice.storage.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;

/**
 * Bounds the concurrent reads of all refreshes in the process, so that neither their memory nor
 * their connections grow with the number of tables, and no table takes them from another.
 *
 * <p>A stream's first read waits for a permit, in order of arrival, and returns it if it stalls.
 * Further reads never wait: they take permits while their stream has fewer than remain free beyond
 * a reserve for first reads. Thread-safe.
 */
public final class CatalogReads {
  /** Leaves some of the connections of {@link S3ObjectStore}. */
  static final int PERMIT_COUNT = 240;

  private static final int RESERVED_PERMIT_COUNT = 48;
  private static final long STALL_MILLIS = 5000;

  private static final Semaphore PERMITS = new Semaphore(PERMIT_COUNT, true);
  private static final AtomicLong ENDED_COUNT = new AtomicLong();
  private static final ScopedValue<Boolean> IS_IN_READ = ScopedValue.newInstance();

  private CatalogReads() {}

  /** Maps elements in their order, with up to {@code maxReadCount} reads on virtual threads. */
  public static <T, R> Gatherer<T, ?, R> mapReads(
      int maxReadCount, Function<? super T, ? extends R> reader) {
    return createGatherer(maxReadCount, reader, false);
  }

  /**
   * Like {@link Gatherers#mapConcurrent}, for code that may run within a read of {@link #mapReads}.
   * There its first read uses the enclosing one's permit, and the others need their own.
   */
  public static <T, R> Gatherer<T, ?, R> mapNestedReads(
      int maxReadCount, Function<? super T, ? extends R> reader) {
    return IS_IN_READ.isBound()
        ? createGatherer(maxReadCount, reader, true)
        : Gatherers.mapConcurrent(maxReadCount, reader);
  }

  private static <T, R> Gatherer<T, ?, R> createGatherer(
      int maxReadCount, Function<? super T, ? extends R> reader, boolean isNested) {
    return Gatherer.<T, Window<R>, R>ofSequential(
        () -> new Window<>(isNested),
        (window, element, downstream) -> {
          while (window.reads.size() >= maxReadCount
              || !window.tryStartRead(() -> reader.apply(element))) {
            if (!window.pushResult(downstream)) {
              return false;
            }
          }
          return true;
        },
        (window, downstream) -> {
          while (!window.reads.isEmpty()) {
            window.pushResult(downstream);
          }
        });
  }

  /** Returns how many reads have ended since the process started. */
  public static long getEndedCount() {
    return ENDED_COUNT.get();
  }

  /** Counts a read, also one that needs no permit because its refresh runs it alone. */
  static void recordEnd() {
    ENDED_COUNT.incrementAndGet();
  }

  private record Read<R>(Thread thread, CompletableFuture<R> result) {}

  /** The reads of one stream whose results it has not passed on. */
  private static final class Window<R> {
    final Deque<Read<R>> reads = new ArrayDeque<>();
    private final AtomicInteger extraCount = new AtomicInteger();
    private final boolean isNested;

    Window(boolean isNested) {
      this.isNested = isNested;
    }

    /** Fails only if an earlier read is in the window. */
    boolean tryStartRead(Supplier<R> reader) {
      CompletableFuture<Boolean> permitEnd = new CompletableFuture<>();
      if (reads.isEmpty()) {
        if (!isNested) {
          PERMITS.acquireUninterruptibly();
          var _ =
              permitEnd
                  .completeOnTimeout(false, STALL_MILLIS, TimeUnit.MILLISECONDS)
                  .thenRun(PERMITS::release);
        }
      } else if (extraCount.get() < PERMITS.availablePermits() - RESERVED_PERMIT_COUNT
          && PERMITS.tryAcquire()) {
        extraCount.incrementAndGet();
        var _ =
            permitEnd.thenRun(() -> {
              extraCount.decrementAndGet();
              PERMITS.release();
            });
      } else {
        return false;
      }
      CompletableFuture<R> result = new CompletableFuture<>();
      Thread thread =
          Thread.startVirtualThread(() -> {
            try {
              result.complete(
                  ScopedValue.where(IS_IN_READ, true).call(() -> CallTimeout.runRefresh(reader)));
            } catch (Throwable failure) {
              result.completeExceptionally(failure);
            } finally {
              recordEnd();
              permitEnd.complete(true);
            }
          });
      reads.add(new Read<>(thread, result));
      return true;
    }

    /** Passes on the oldest result. Unless the stream continues, no read outlives the call. */
    boolean pushResult(Gatherer.Downstream<? super R> downstream) {
      boolean continues = false;
      try {
        continues = downstream.push(reads.remove().result().join());
        return continues;
      } catch (CompletionException failure) {
        switch (failure.getCause()) {
          case RuntimeException cause -> throw cause;
          case Error cause -> throw cause;
          case null, default -> throw failure;
        }
      } finally {
        if (!continues) {
          reads.forEach(read -> read.thread().interrupt());
          reads.forEach(read -> read.result().handle((_, _) -> true).join());
          reads.clear();
        }
      }
    }
  }
}
