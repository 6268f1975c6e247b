package io.sluice.simulation;

import io.sluice.runtime.error.BackgroundFailures;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails a test during which an exception reaches no caller. JUnit finds this class as a service in
 * each module that depends on this one.
 */
public final class BackgroundFailureCheck
    implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  private static final AtomicLong REPORTED_COUNT = new AtomicLong();

  /** Returns the failures since the previous call. A test calls it for those that it injects. */
  public static long takeFailureCount() {
    long failureCount = BackgroundFailures.getFailureCount();
    return failureCount - REPORTED_COUNT.getAndSet(failureCount);
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    BackgroundFailures.installHandler();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    checkFailureCount();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    checkFailureCount();
  }

  static void checkFailureCount() {
    long failureCount = takeFailureCount();
    if (failureCount > 0) {
      throw new AssertionError(
          "background_failure_count=" + failureCount + "; the cause is the last of them",
          BackgroundFailures.findLastFailure());
    }
  }
}
