package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.store.ObjectStore;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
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
  private final long creationNanos;
  private final AtomicLong failureCount = new AtomicLong();

  /** Only the running task writes these two. */
  private volatile @Nullable TableNamespace namespace;

  private volatile @Nullable String error = "its location has not answered";

  /**
   * Creates a lister that does no I/O before its task runs.
   *
   * @param errorListener runs after each change of {@link #findError}
   */
  NamespaceLister(
      Supplier<TableNamespace> opener,
      BiConsumer<TableNamespace, Set<String>> listingConsumer,
      Runnable errorListener,
      Clock clock) {
    this.opener = opener;
    this.listingConsumer = listingConsumer;
    this.errorListener = errorListener;
    this.clock = clock;
    this.creationNanos = clock.getNanos();
    this.task = new RefreshTask(this::listTables, clock);
  }

  RefreshTask getTask() {
    return task;
  }

  /** Returns why no listing has been consumed yet, or null if one has. */
  @Nullable String findError() {
    return error;
  }

  /** Returns {@link #findError} for monitoring. */
  @Nullable TableStatus findErrorStatus() {
    return error instanceof String message
        ? new TableStatus(
            Duration.ofNanos(clock.getNanos() - creationNanos), message, failureCount.get(), 0, 0)
        : null;
  }

  /** Requests a listing whose future succeeds after {@code timeout}, and after an outage. */
  CompletableFuture<?> requestOptionalRun(Duration timeout) {
    return task.requestRun()
        .exceptionallyCompose(failure ->
            failure instanceof QueryException known
                    && known.getSqlState() == SqlState.IO_ERROR
                    && !RestCatalogClient.isRejection(known)
                    && !ObjectStore.isMissingBucket(known)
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
      failureCount.incrementAndGet();
      replaceError(String.valueOf(failure.getMessage()));
      throw failure;
    }
    listingConsumer.accept(opened, names);
    replaceError(null);
  }

  private void replaceError(@Nullable String nextError) {
    if (error instanceof String previous && !previous.equals(nextError)) {
      error = nextError;
      errorListener.run();
    }
  }
}
