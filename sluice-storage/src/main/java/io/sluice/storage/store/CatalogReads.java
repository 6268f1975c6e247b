package io.sluice.storage.store;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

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
    return createGatherer(maxReadCount, reader, false, true);
  }

  /** The same in the order in which the reads end, so that a slow one delays no other. */
  public static <T, R> Gatherer<T, ?, R> mapUnorderedReads(
      int maxReadCount, Function<? super T, ? extends R> reader) {
    return createGatherer(maxReadCount, reader, false, false);
  }

  /**
   * Like {@link Gatherers#mapConcurrent}, for code that may run within a read of {@link #mapReads}.
   * There its first read uses the enclosing one's permit, and the others need their own.
   */
  public static <T, R> Gatherer<T, ?, R> mapNestedReads(
      int maxReadCount, Function<? super T, ? extends R> reader) {
    return IS_IN_READ.isBound()
        ? createGatherer(maxReadCount, reader, true, true)
        : Gatherers.mapConcurrent(maxReadCount, reader);
  }

  private static <T, R> Gatherer<T, ?, R> createGatherer(
      int maxReadCount,
      Function<? super T, ? extends R> reader,
      boolean isNested,
      boolean isOrdered) {
    return Gatherer.<T, Window<R>, R>ofSequential(
        () -> new Window<>(isNested, isOrdered),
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

  /** The reads of one stream whose results it has not passed on. */
  private static final class Window<R> {
    final SequencedMap<Thread, CompletableFuture<R>> reads = new LinkedHashMap<>();

    /** Null if results keep the order of their elements. */
    private final @Nullable Queue<Thread> endedReads;

    private final AtomicInteger extraCount = new AtomicInteger();
    private final Semaphore endSignals = new Semaphore(0);
    private final boolean isNested;

    Window(boolean isNested, boolean isOrdered) {
      this.endedReads = isOrdered ? null : new ConcurrentLinkedQueue<>();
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
              if (endedReads != null) {
                endedReads.add(Thread.currentThread());
                endSignals.release();
              }
            }
          });
      reads.put(thread, result);
      return true;
    }

    /** Like {@link CompletableFuture#join}, this leaves an interrupt for the caller. */
    private Thread takeEndedRead(Queue<Thread> ended) {
      endSignals.acquireUninterruptibly();
      return ended.remove();
    }

    /** Passes on the next result. Unless the stream continues, no read outlives the call. */
    boolean pushResult(Gatherer.Downstream<? super R> downstream) {
      boolean continues = false;
      try {
        Thread thread =
            endedReads == null ? reads.firstEntry().getKey() : takeEndedRead(endedReads);
        continues = downstream.push(requireNonNull(reads.remove(thread)).join());
        return continues;
      } catch (CompletionException failure) {
        switch (failure.getCause()) {
          case RuntimeException cause -> throw cause;
          case Error cause -> throw cause;
          case null, default -> throw failure;
        }
      } finally {
        if (!continues) {
          reads.keySet().forEach(Thread::interrupt);
          reads.values().forEach(result -> result.handle((_, _) -> true).join());
          reads.clear();
        }
      }
    }
  }
}
