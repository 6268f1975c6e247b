package io.sluice.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * The delay of all throttled requests of one client. It follows the share of replies that refuse,
 * so the node's load falls as that rises, while no single request is left behind by its own bad
 * luck. Background requests yield first. Thread-safe.
 */
public final class SharedBackoff {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int BACKGROUND_FACTOR = 8;

  /** The weight of one reply in {@link #refusedShare}. */
  private static final double REPLY_WEIGHT = 1.0 / 8;

  private static final ScopedValue<Boolean> IS_BACKGROUND = ScopedValue.newInstance();

  @GuardedBy("this")
  private double refusedShare;

  SharedBackoff() {}

  /** Runs {@code work}, whose requests no query and no listing waits for. */
  public static <T> T runInBackground(Supplier<T> work) {
    return ScopedValue.where(IS_BACKGROUND, true).call(work::get);
  }

  synchronized void recordReply(boolean isRefused) {
    refusedShare += REPLY_WEIGHT * ((isRefused ? 1 : 0) - refusedShare);
  }

  /** Returns how long the calling thread waits before a request's first attempt. */
  synchronized Duration computeInitialDelay() {
    return IS_BACKGROUND.isBound()
        ? Duration.ofMillis((long) (refusedShare * (double) computeRetryDelay().toMillis()))
        : Duration.ZERO;
  }

  synchronized Duration computeRetryDelay() {
    double nanos =
        (IS_BACKGROUND.isBound() ? BACKGROUND_FACTOR : 1) * MIN_DELAY_NANOS / (1 - refusedShare);
    return Duration.ofNanos(
        (long)
            (Math.min(nanos, (double) MAX_DELAY_NANOS)
                * ThreadLocalRandom.current().nextDouble(0.5, 1)));
  }
}
