package io.sluice.storage.store;

import java.time.Duration;
import java.util.function.Supplier;

/** How long the calling thread repeats a request that a remote store throttles. */
public final class ThrottlingTimeout {
  /** Leaves the last attempt its socket timeout within the timeout of the call. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  private static final ScopedValue<Duration> CURRENT = ScopedValue.newInstance();

  private ThrottlingTimeout() {}

  public static <T> T runWithTimeout(Duration timeout, Supplier<T> reader) {
    return ScopedValue.where(CURRENT, timeout).call(reader::get);
  }

  static Duration getTimeout() {
    return CURRENT.orElse(DEFAULT_TIMEOUT);
  }
}
