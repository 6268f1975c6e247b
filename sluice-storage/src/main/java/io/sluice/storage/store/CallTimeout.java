package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Bounds the time that a refresh waits for one {@link AbandonableCall}. A call that has timed out
 * keeps its thread, so further calls on its file fail at once until it returns. Thread-safe.
 */
public final class CallTimeout {
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the threads. Beyond it, a caller waits until some call returns. */
  private static final int MAX_TIMED_OUT_COUNT = 512;

  private static final ScopedValue<Duration> CURRENT = ScopedValue.newInstance();
  private static final Map<StoredObject, CompletableFuture<?>> TIMED_OUT_CALLS =
      new ConcurrentHashMap<>();

  private CallTimeout() {}

  /** Runs {@code reader}, in which a blocked call fails with 58030. */
  public static <T> T runRefresh(Supplier<T> reader) {
    return runWithTimeout(REFRESH_TIMEOUT, reader);
  }

  static <T> T runWithTimeout(Duration timeout, Supplier<T> reader) {
    return ScopedValue.where(CURRENT, timeout).call(reader::get);
  }

  /** Throws if the calling thread has a timeout, and a call on {@code object} is still blocked. */
  static void checkNotBlocked(StoredObject object) {
    if (CURRENT.isBound()
        && TIMED_OUT_CALLS.get(object) instanceof CompletableFuture<?> call
        && !call.isDone()) {
      throw createError(object);
    }
  }

  /** Returns whether the calling thread stops waiting for {@code call} after {@code elapsed}. */
  static boolean tryTimeOutCall(StoredObject object, CompletableFuture<?> call, Duration elapsed) {
    if (!CURRENT.isBound()
        || elapsed.compareTo(CURRENT.get()) < 0
        || TIMED_OUT_CALLS.size() >= MAX_TIMED_OUT_COUNT) {
      return false;
    }
    TIMED_OUT_CALLS.put(object, call);
    var _ = call.handle((_, _) -> TIMED_OUT_CALLS.remove(object, call));
    return true;
  }

  static QueryException createError(StoredObject object) {
    return new QueryException(
        SqlState.IO_ERROR,
        "could not read \"%s\": the file system has not answered within timeout_millis=%d"
            .formatted(object.location(), CURRENT.get().toMillis()));
  }
}
