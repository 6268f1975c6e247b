package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.store.ObjectStore;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens one data location and lists its tables. Thread-safe. */
final class NamespaceLister implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NamespaceLister.class);

  private final Supplier<TableNamespace> opener;
  private final BiConsumer<TableNamespace, Set<String>> listingConsumer;
  private final Runnable errorListener;
  private final Clock clock;
  private final RefreshTask task;
  private final LongSupplier pausedNanos;
  private final AtomicLong failureCount = new AtomicLong();

  /** Only the running task writes these two. */
  private volatile @Nullable TableNamespace namespace;

  private volatile @Nullable String error = "its location has not answered";

  @GuardedBy("this")
  private RefreshTiming lastSuccess;

  /** The error of the last listing, or null if that has succeeded. */
  @GuardedBy("this")
  private @Nullable String lastFailure;

  @GuardedBy("this")
  private boolean isExpired;

  /**
   * Creates a lister that does no I/O before its task runs.
   *
   * @param errorListener runs after each change of {@link #findError}, and when an expired list is
   *     replaced
   * @param pausedNanos returns the total time for which the process has been paused
   */
  NamespaceLister(
      Supplier<TableNamespace> opener,
      BiConsumer<TableNamespace, Set<String>> listingConsumer,
      Runnable errorListener,
      Clock clock,
      LongSupplier pausedNanos) {
    this.opener = opener;
    this.listingConsumer = listingConsumer;
    this.errorListener = errorListener;
    this.clock = clock;
    this.pausedNanos = pausedNanos;
    this.lastSuccess = new RefreshTiming(clock.getNanos(), 0, 0);
    this.task = new RefreshTask(this::listTables, clock);
  }

  RefreshTask getTask() {
    return task;
  }

  /** Returns why no listing has been consumed yet, or null if one has. */
  @Nullable String findError() {
    return error;
  }

  /** Returns the timing of the last listing that has been consumed, or else of the creation. */
  synchronized RefreshTiming getLastSuccess() {
    return lastSuccess;
  }

  /** Returns why the list of tables has expired, or null if it has not. */
  synchronized @Nullable String findExpiryError() {
    return isExpired
        ? Objects.requireNonNullElse(lastFailure, "its listing has not finished")
        : null;
  }

  /**
   * Expires the list of tables if it has passed its {@linkplain RefreshTiming#computeMaxAge maximum
   * age}.
   *
   * @return whether it has expired in this call; the caller publishes that
   */
  boolean expireListing(Duration baseMaxAge) {
    long totalPausedNanos = pausedNanos.getAsLong();
    synchronized (this) {
      Duration maxAge =
          lastSuccess.computeMaxAge(baseMaxAge, lastFailure != null, totalPausedNanos);
      if (error != null
          || isExpired
          || clock.getNanos() - lastSuccess.startNanos() <= maxAge.toNanos()) {
        return false;
      }
      isExpired = true;
      return true;
    }
  }

  /** Returns {@link #findError} or {@link #findExpiryError} for monitoring. */
  @Nullable TableStatus findErrorStatus() {
    String message = error instanceof String initialError ? initialError : findExpiryError();
    return message == null
        ? null
        : new TableStatus(
            Duration.ofNanos(clock.getNanos() - getLastSuccess().startNanos()),
            message,
            failureCount.get(),
            0,
            0);
  }

  /** Requests a listing whose future succeeds after {@code timeout}, and after an outage. */
  CompletableFuture<?> requestOptionalRun(Duration timeout) {
    return task.requestRun()
        .exceptionallyCompose(failure ->
            failure instanceof QueryException known
                    && known.getSqlState() == SqlState.IO_ERROR
                    && !RestCatalogClient.isRejection(known)
                    && !ObjectStore.isMissingBucket(known)
                    && !ObjectStore.isConfigurationRejected(known)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure))
        .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    if (namespace instanceof TableNamespace opened) {
      opened.close();
    }
  }

  private void listTables() {
    RefreshTiming start = new RefreshTiming(clock.getNanos(), pausedNanos.getAsLong(), 0);
    TableNamespace opened = namespace;
    Set<String> names;
    try {
      if (opened == null) {
        opened = opener.get();
        namespace = opened;
      }
      names = opened.listTableNames();
    } catch (QueryException failure) {
      LOGGER.warn("could not list the tables: {}", failure.getMessage());
      recordFailure(failure);
      replaceError(String.valueOf(failure.getMessage()));
      throw failure;
    }
    listingConsumer.accept(opened, names);
    if (recordSuccess(start.withEnd(clock.getNanos(), pausedNanos.getAsLong()))) {
      errorListener.run();
    }
    replaceError(null);
  }

  private synchronized void recordFailure(QueryException failure) {
    failureCount.incrementAndGet();
    lastFailure = String.valueOf(failure.getMessage());
  }

  /** Returns whether the previous list had expired. */
  private synchronized boolean recordSuccess(RefreshTiming timing) {
    boolean wasExpired = isExpired;
    lastSuccess = timing;
    lastFailure = null;
    isExpired = false;
    return wasExpired;
  }

  private void replaceError(@Nullable String nextError) {
    if (error instanceof String previous && !previous.equals(nextError)) {
      error = nextError;
      errorListener.run();
    }
  }
}
