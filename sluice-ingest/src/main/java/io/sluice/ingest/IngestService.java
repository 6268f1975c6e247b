package io.sluice.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.ingest.commit.KeyIndex;
import io.sluice.ingest.commit.KeyRecord;
import io.sluice.ingest.commit.TableCommitter;
import io.sluice.ingest.file.IcebergFileIo;
import io.sluice.ingest.maintenance.MaintenanceContext;
import io.sluice.ingest.maintenance.MaintenanceScheduler;
import io.sluice.ingest.row.BatchParser;
import io.sluice.ingest.row.RowChunk;
import io.sluice.ingest.row.RowCollector;
import io.sluice.ingest.table.DataLocations;
import io.sluice.ingest.table.TableDefinition;
import io.sluice.ingest.table.Warehouse;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.TransientMemory;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the batches of one coordinator's clients. No method blocks. Thread-safe. */
public final class IngestService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IngestService.class);

  /** The time from the end of a request's content to its reply, at most. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  private static final long MAX_REWRITE_BYTES = 2L << 30;
  private static final int LOADING_THREAD_COUNT = 4;
  private static final int MAX_CLEANUP_TASK_COUNT = 1024;

  private final IngestConfig config;
  private final MemoryBudget memory;
  private final Consumer<String> commitListener;
  private final BatchParser parser;
  private final DataLocations locations;
  private final IcebergFileIo io;
  private final MaintenanceScheduler maintenance;
  private final ExecutorService parsingExecutor;
  private final ExecutorService loadingExecutor = createPool("load", LOADING_THREAD_COUNT);
  private final ExecutorService commitExecutor =
      Executors.newCachedThreadPool(createThreadFactory("commit"));
  private final ExecutorService cleanupExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_CLEANUP_TASK_COUNT),
          createThreadFactory("cleanup"),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Only the tables that have existed, so that requests for others leave nothing behind. */
  private final Map<String, TableAppender> appenders = new ConcurrentHashMap<>();

  /** A table's appender and its maintenance share one. */
  private final Cache<String, TableCommitter> committers =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final AtomicInteger pendingCount = new AtomicInteger();
  private final LongAdder committedRowCount = new LongAdder();
  private final LongAdder duplicateCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();

  /** The counts of batches and rows since the start. */
  public record Totals(
      int pendingBatchCount, long committedRowCount, long duplicateCount, long failureCount) {}

  private record OpenTable(TableAppender appender, TableDefinition definition) {}

  /**
   * Creates the service, and starts the maintenance of its tables.
   *
   * @param memory is thread-safe, serves keys and maintenance, and throws 53000 if it is full
   * @param commitListener receives the name of a table that has a new snapshot, and must not block
   */
  public IngestService(
      IngestConfig config,
      MemoryBudget memory,
      TransientMemory footerMemory,
      Consumer<String> commitListener) {
    this.config = config;
    this.memory = memory;
    this.commitListener = commitListener;
    this.parser = new BatchParser(footerMemory);
    this.parsingExecutor = createPool("parse", config.threadCount());
    this.locations =
        new DataLocations(
            config.dataLocation(), config.schemaLocations(), config.s3(), this::scheduleCleanup);
    this.io = new IcebergFileIo(locations.getFiles());
    memory.reserve(IcebergFileIo.CACHE_BYTES);
    this.maintenance =
        new MaintenanceScheduler(
            locations,
            this::getCommitter,
            new MaintenanceContext(
                UUID.randomUUID().toString(),
                config.tenantColumn(),
                locations.getFiles(),
                memory,
                Math.min(config.memoryBytes() / 3, MAX_REWRITE_BYTES),
                footerMemory,
                InstantSource.system(),
                commitListener),
            createThreadFactory("maintenance"));
  }

  /** Returns the current number of columns of a table that {@code tenant} may write. */
  public CompletableFuture<Integer> countColumns(String table, @Nullable String tenant) {
    return loadTable(table)
        .thenApply(open -> checkVisible(open.definition(), tenant).columns().size())
        .orTimeout(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(failure -> {
          throw hideDetails(TableCommitter.describeFailure(table, unwrapFailure(failure)), tenant);
        });
  }

  /**
   * Commits the rows in {@code buffer}, and takes over closing that.
   *
   * @return the result once all rows are durable. After a {@link QueryException} no row is
   *     committed, unless it is 40003: then all or none are, now or later
   */
  public CompletableFuture<AppendResult> appendBatch(AppendRequest request, BatchBuffer buffer) {
    pendingCount.incrementAndGet();
    CompletableFuture<AppendResult> result = new CompletableFuture<>();
    String name = DataLocations.normalizeName(request.table());
    TableAppender appender = appenders.get(name);
    CompletableFuture<?> preparation =
        request.isGzipped()
            ? CompletableFuture.runAsync(buffer::decompressGzip, parsingExecutor)
            : CompletableFuture.completedFuture(buffer);
    var _ =
        preparation
            .thenCompose(_ ->
                appender != null && appender.findDefinition() instanceof TableDefinition known
                    ? queueByKnownDefinition(
                        new OpenTable(appender, known), request, buffer, result)
                    : loadTable(name)
                        .thenAcceptAsync(
                            open -> queueBatch(open, request, buffer, result), parsingExecutor))
            .exceptionally(failure -> {
              buffer.close();
              result.completeExceptionally(QueryException.wrapFailure(unwrapFailure(failure)));
              return null;
            });
    return result
        .orTimeout(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .handle((success, failure) -> finishRequest(request, success, failure));
  }

  public Totals getTotals() {
    return new Totals(
        pendingCount.get(), committedRowCount.sum(), duplicateCount.sum(), failureCount.sum());
  }

  /** Stops at once. A running commit then takes effect whole or not at all. */
  @Override
  public void close() {
    maintenance.close();
    List.of(parsingExecutor, loadingExecutor, commitExecutor, cleanupExecutor)
        .forEach(ExecutorService::shutdownNow);
    locations.close();
  }

  /** A batch that the known columns refuse may fit those that the table has now. */
  private CompletableFuture<Void> queueByKnownDefinition(
      OpenTable known,
      AppendRequest request,
      BatchBuffer buffer,
      CompletableFuture<AppendResult> result) {
    return CompletableFuture.runAsync(
            () -> queueBatch(known, request, buffer, result), parsingExecutor)
        .exceptionallyCompose(failure ->
            QueryException.wrapFailure(unwrapFailure(failure)).getSqlState()
                    == SqlState.INSUFFICIENT_RESOURCES
                ? CompletableFuture.failedFuture(failure)
                : loadTable(request.table())
                    .thenAcceptAsync(
                        current -> {
                          if (current.definition().equals(known.definition())) {
                            throw QueryException.wrapFailure(unwrapFailure(failure));
                          }
                          queueBatch(current, request, buffer, result);
                        },
                        parsingExecutor));
  }

  private void queueBatch(
      OpenTable open,
      AppendRequest request,
      BatchBuffer buffer,
      CompletableFuture<AppendResult> result) {
    TableDefinition table = checkVisible(open.definition(), request.tenant());
    List<RowChunk> chunks = parseRows(table, request, buffer);
    if (chunks.isEmpty()) {
      buffer.close();
      result.complete(new AppendResult(0, false));
      return;
    }
    String key = request.idempotencyKey();
    long contentHash =
        key == null
            ? 0
            : KeyRecord.hashContent(
                request.format().describeLayout(), buffer.getContent(), buffer.getLength());
    buffer.dropContent();
    open.appender()
        .addBatch(
            new PendingBatch(
                table,
                chunks,
                key == null ? null : KeyRecord.Key.hashKey(request.tenant(), key),
                contentHash,
                buffer,
                result));
  }

  private List<RowChunk> parseRows(
      TableDefinition table, AppendRequest request, BatchBuffer buffer) {
    ScopedBudget rowMemory = new ScopedBudget(buffer);
    try {
      RowCollector rows = new RowCollector(table, request.tenant(), request.zone(), rowMemory);
      parser.parseRows(request.format(), buffer.getContent(), buffer.getLength(), rows);
      return rows.finishRows();
    } catch (RuntimeException failure) {
      rowMemory.close();
      throw failure;
    }
  }

  /** As in queries, a table without the tenant column does not exist for a tenant. */
  private static TableDefinition checkVisible(TableDefinition table, @Nullable String tenant) {
    if (tenant != null && table.tenantIndex() < 0) {
      throw Warehouse.createMissingTableError(table.name());
    }
    return table;
  }

  private CompletableFuture<OpenTable> loadTable(String table) {
    String name = DataLocations.normalizeName(table);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            TableAppender appender =
                Objects.requireNonNullElseGet(appenders.get(name), () -> createAppender(name));
            TableDefinition definition = appender.loadDefinition();
            return new OpenTable(appenders.computeIfAbsent(name, _ -> appender), definition);
          } catch (RuntimeException failure) {
            throw TableCommitter.describeFailure(name, failure);
          }
        },
        loadingExecutor);
  }

  private TableAppender createAppender(String name) {
    return new TableAppender(
        getCommitter(name),
        new KeyIndex(memory),
        config.tenantColumn(),
        commitExecutor,
        InstantSource.system(),
        () -> {
          commitListener.accept(name);
          maintenance.noteAppend(name);
        });
  }

  private TableCommitter getCommitter(String name) {
    return committers.get(
        name, _ -> new TableCommitter(name, locations.openLog(name), io, this::scheduleCleanup));
  }

  private AppendResult finishRequest(
      AppendRequest request, AppendResult success, @Nullable Throwable failure) {
    pendingCount.decrementAndGet();
    if (failure != null) {
      failureCount.increment();
      throw hideDetails(
          failure instanceof TimeoutException
              ? TableCommitter.createUnknownOutcomeError(
                  request.table(),
                  "it has not ended after %d s".formatted(REPLY_TIMEOUT.toSeconds()))
              : QueryException.wrapFailure(failure),
          request.tenant());
    } else if (success.isDuplicate()) {
      duplicateCount.increment();
    } else {
      committedRowCount.add(success.rowCount());
    }
    return success;
  }

  /** A tenant's errors name no file and no server. */
  private static QueryException hideDetails(QueryException error, @Nullable String tenant) {
    String message =
        switch (error.getSqlState()) {
          case STATEMENT_COMPLETION_UNKNOWN ->
              "the commit may or may not take effect; repeat the request with the same idempotency key";
          case IO_ERROR, DATA_CORRUPTED, INTERNAL_ERROR, OBJECT_NOT_IN_PREREQUISITE_STATE ->
              "the table cannot be written";
          default -> null;
        };
    return tenant == null || message == null
        ? error
        : new QueryException(error.getSqlState(), message);
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() instanceof Throwable cause
        ? cause
        : failure;
  }

  /** A file that is not deleted now only takes space. */
  private void scheduleCleanup(Runnable deletion) {
    cleanupExecutor.execute(() -> {
      try {
        deletion.run();
      } catch (RuntimeException failure) {
        LOGGER.warn("cannot delete unused files of a table: {}", failure.toString());
      }
    });
  }

  private static ExecutorService createPool(String purpose, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        createThreadFactory(purpose));
  }

  private static ThreadFactory createThreadFactory(String purpose) {
    return Thread.ofPlatform().name("sluice-ingest-" + purpose + "-", 0).daemon().factory();
  }
}
