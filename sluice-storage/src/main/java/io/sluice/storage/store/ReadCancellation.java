package io.sluice.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Ends the remote requests and the cache loads whose result nobody needs any more. Thread-safe. */
public final class ReadCancellation {
  /** Lets an ordinary load finish after a satisfied LIMIT, or after a hedged attempt has lost. */
  public static final Duration LOAD_GRACE_PERIOD = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_MILLIS = 200;

  private static final ScopedValue<ReadCancellation> CURRENT = ScopedValue.newInstance();
  private static final ScopedValue<BooleanSupplier> IS_LOAD_CANCELED = ScopedValue.newInstance();

  @GuardedBy("this")
  private final Map<Thread, Runnable> abortActions = new HashMap<>(0);

  @GuardedBy("this")
  private boolean isCanceled;

  @GuardedBy("this")
  private long cancelNanos;

  /** Runs {@code reader}, whose remote requests fail after {@link #cancelReads}. */
  public void runReads(Runnable reader) {
    ScopedValue.where(CURRENT, this).run(reader);
  }

  /**
   * Runs {@code loader}, for which {@link #isLoadCanceled} holds from {@code gracePeriod} after
   * {@link #cancelReads}. Its requests are not aborted, because the cache keeps their results.
   */
  public void runLoads(Duration gracePeriod, Runnable loader) {
    ScopedValue.where(IS_LOAD_CANCELED, () -> isCanceledFor(gracePeriod)).run(loader);
  }

  /** Returns whether the scan for which the calling thread loads has ended. */
  public static boolean isLoadCanceled() {
    return IS_LOAD_CANCELED.isBound() && IS_LOAD_CANCELED.get().getAsBoolean();
  }

  /** Returns whether the calling thread runs the reads or the loads of a scan. */
  static boolean isCancelable() {
    return CURRENT.isBound() || IS_LOAD_CANCELED.isBound();
  }

  /**
   * Waits for {@code future}, and returns false if the calling thread's reads are canceled first.
   */
  static boolean awaitUnlessCanceled(Future<?> future) {
    return awaitUnlessCanceled(future, _ -> false);
  }

  /**
   * The same, but also returns false once {@code isTimeout} holds for the time waited. That counts
   * polls, so a pause of the process is no wait.
   */
  static boolean awaitUnlessCanceled(Future<?> future, Predicate<Duration> isTimeout) {
    Duration elapsed = Duration.ZERO;
    do {
      try {
        future.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return true;
      } catch (TimeoutException _) {
        elapsed = elapsed.plusMillis(POLL_INTERVAL_MILLIS);
      } catch (ExecutionException _) {
        return true;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return false;
      }
    } while (!isReadCanceled() && !isTimeout.test(elapsed));
    return false;
  }

  /** Returns whether nobody needs what the calling thread reads or loads. */
  static boolean isReadCanceled() {
    return isLoadCanceled() || (CURRENT.isBound() && CURRENT.get().isCanceledFor(Duration.ZERO));
  }

  /** Aborts the running requests, and refuses later ones. Does not block. */
  public void cancelReads() {
    List<Runnable> actions;
    synchronized (this) {
      cancelNanos = isCanceled ? cancelNanos : System.nanoTime();
      isCanceled = true;
      actions = List.copyOf(abortActions.values());
    }
    // Closing a TLS connection may wait for its peer.
    actions.forEach(Thread::startVirtualThread);
  }

  /** Returns {@code reader} with the cancellation of the calling thread, to run on another. */
  static <T> Callable<T> inheritCancellation(Callable<T> reader) {
    if (!CURRENT.isBound()) {
      return reader;
    }
    ScopedValue.Carrier carrier = ScopedValue.where(CURRENT, CURRENT.get());
    return () -> carrier.call(reader::call);
  }

  /** Sets what aborts the calling thread's request, and returns false if it must not start. */
  static boolean registerRequest(Runnable abortAction) {
    return !CURRENT.isBound() || CURRENT.get().putAction(abortAction);
  }

  static void unregisterRequest() {
    if (CURRENT.isBound()) {
      CURRENT.get().removeAction();
    }
  }

  private synchronized boolean isCanceledFor(Duration duration) {
    return isCanceled && System.nanoTime() - cancelNanos >= duration.toNanos();
  }

  private synchronized boolean putAction(Runnable abortAction) {
    abortActions.put(Thread.currentThread(), abortAction);
    return !isCanceled;
  }

  private synchronized void removeAction() {
    abortActions.remove(Thread.currentThread());
  }
}
