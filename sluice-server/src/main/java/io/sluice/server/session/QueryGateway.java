package io.sluice.server.session;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.cluster.api.QueryTimeouts;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.StatementDescription;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.result.ChunkEncoder;
import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.monitoring.QueryLog;
import io.sluice.server.net.ClientWaits;
import io.sluice.server.net.TokenBucket;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.parser.SqlParsing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts the statements that return rows, with the limits and accounting of both protocols. */
public final class QueryGateway {
  private static final List<Column> ALL_SETTINGS_COLUMNS =
      List.of(new Column("name", DataType.TEXT), new Column("setting", DataType.TEXT));

  private static final int MAX_CANCEL_REQUEST_RATE = 2000;
  private static final int DESCRIPTION_BYTES = 2 << 10;

  /** Parsing that needs more memory takes too long for a network thread. */
  private static final int MAX_INLINE_PARSING_BYTES = 128 << 10;

  private final TokenBucket cancelRequests = new TokenBucket(MAX_CANCEL_REQUEST_RATE);
  private final QueryService service;
  private final ClientMemory resultMemory;
  private final Executor parsingExecutor;
  private final LongAdder openResultCount = new LongAdder();
  private final ClientWaits resultWaits = new ClientWaits();
  private final QueryRateLimiter rateLimiter;
  private final Duration readTimeout;
  private final QueryStatistics statistics;
  private final QueryLog queryLog;

  public QueryGateway(
      QueryService service,
      ClientMemory resultMemory,
      Executor parsingExecutor,
      QueryRateLimiter rateLimiter,
      Duration readTimeout,
      QueryStatistics statistics,
      QueryLog queryLog) {
    this.service = service;
    this.parsingExecutor = parsingExecutor;
    this.resultMemory = resultMemory;
    this.rateLimiter = rateLimiter;
    this.readTimeout = readTimeout;
    this.statistics = statistics;
    this.queryLog = queryLog;
  }

  public QueryService getService() {
    return service;
  }

  /** Returns the number of queries whose client has not yet taken their end or their error. */
  public long countOpenResults() {
    return openResultCount.sum();
  }

  /** Returns the waits of the open results whose client takes no rows. */
  public ClientWaits getResultWaits() {
    return resultWaits;
  }

  /**
   * Routes a CancelRequest, and completes once it has been applied or has failed. The rate limit
   * makes guessing a four-byte key impractical.
   */
  public CompletableFuture<Boolean> cancelBackend(int processId, byte[] secretKey) {
    return cancelRequests.tryAcquire(System.nanoTime())
        ? service.cancelBackend(processId, secretKey)
        : CompletableFuture.completedFuture(false);
  }

  /**
   * Runs {@code parser}, which needs {@code byteCount} bytes: at once if they are few, and
   * otherwise on another thread, with a reservation for {@code owner}. The caller may complete the
   * result early.
   */
  public <T> CompletableFuture<T> runParser(String owner, long byteCount, Supplier<T> parser) {
    try {
      if (byteCount <= MAX_INLINE_PARSING_BYTES) {
        return CompletableFuture.completedFuture(parser.get());
      }
      ClientMemory.Account memory = resultMemory.createAccount(owner);
      memory.addBytes(byteCount);
      return CompletableFuture.supplyAsync(
              () -> ParserMemory.runParser(memory, parser), parsingExecutor)
          .whenComplete((_, _) -> memory.addBytes(-byteCount))
          .copy();
    } catch (QueryException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Like {@link #runParser}, for a part of the statement {@code sql}. A failure counts as that of a
   * query.
   */
  public <T> CompletableFuture<T> runStatementParser(
      SessionState session, String sql, long byteCount, Supplier<T> parser) {
    return recordFailure(
        session, sql, runParser(ClientMemory.findOwner(session), byteCount, parser));
  }

  /** Returns the columns of {@code SHOW key}, or of {@code SHOW ALL} if {@code key} is null. */
  public static List<Column> getShowColumns(@Nullable String key) {
    return key == null
        ? ALL_SETTINGS_COLUMNS
        : List.of(new Column(Setting.findSetting(key).name(), DataType.TEXT));
  }

  /** Adds a statement that failed without starting a query to the history and the query log. */
  public void recordRefusal(SessionState session, String sql, QueryException error) {
    queryLog.recordRefusal(service.recordRefusal(session, sql, error), error);
  }

  /**
   * Returns the outcome of {@code step}, a failure only once it is recorded. Failing the result
   * fails the step.
   */
  private <T> CompletableFuture<T> recordFailure(
      SessionState session, String sql, CompletableFuture<T> step) {
    if (step.state() == CompletableFuture.State.SUCCESS) {
      return step;
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ =
        step.whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            QueryException error = QueryException.wrapFailure(step.exceptionNow());
            recordRefusal(session, sql, error);
            result.completeExceptionally(error);
          }
        });
    var _ =
        result.whenComplete((_, failure) -> {
          if (failure != null) {
            step.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Splits {@code sql} into its statements. */
  public CompletableFuture<List<Statement>> splitStatements(SessionState session, String sql) {
    return runStatementParser(
        session,
        sql,
        RequestSizes.estimateStatementBytes(sql),
        () -> SqlParsing.splitStatements(sql));
  }

  /**
   * Resolves a statement's types within its timeout. A failure counts as that of a query, which
   * will never start. Completing the result early stops the work.
   */
  public CompletableFuture<StatementDescription> describeStatement(
      SessionState session, String sql, List<DataType> declaredTypes, EventExecutor eventLoop) {
    // The statement may wait for a planning thread after its client has disconnected.
    ClientMemory.Account memory = resultMemory.createAccount(ClientMemory.findOwner(session));
    long byteCount = DESCRIPTION_BYTES + RequestSizes.estimateTextBytes(sql);
    memory.addBytes(byteCount);
    CompletableFuture<StatementDescription> description =
        service.describeStatement(session, sql, declaredTypes);
    var _ = description.whenComplete((_, _) -> memory.addBytes(-byteCount));
    if (!description.isDone() && session.statementTimeoutMillis() > 0) {
      Future<?> timer =
          eventLoop.schedule(
              () -> description.completeExceptionally(QueryTimeouts.createStatementTimeout()),
              session.statementTimeoutMillis(),
              TimeUnit.MILLISECONDS);
      var _ = description.whenComplete((_, _) -> timer.cancel(false));
    }
    return recordFailure(session, sql, description);
  }

  /**
   * Starts a query whose consumer runs {@code wakeUpAction} on {@code eventLoop}, the caller's.
   *
   * @throws QueryException only if the rate limit refuses it. The caller must {@link
   *     #recordRefusal}.
   */
  public ResultStream startQuery(
      SessionState session,
      String sql,
      List<ParameterValue> parameters,
      ResultFormat format,
      EventExecutor eventLoop,
      Runnable wakeUpAction) {
    QueryRequest request =
        new QueryRequest(
            session,
            sql,
            ParameterValue.listTypes(parameters),
            ParameterValue.listValues(parameters),
            format,
            resultMemory.createAccount(ClientMemory.findOwner(session)));
    long startNanos = System.nanoTime();
    rateLimiter.admitQuery(request.session(), startNanos);
    ResultStream stream =
        new ResultStream(
            eventLoop,
            wakeUpAction,
            readTimeout,
            resultWaits,
            request.resultMemory(),
            (handle, rowCount, error) -> {
              openResultCount.decrement();
              statistics.recordQuery(System.nanoTime() - startNanos, rowCount, error);
              queryLog.recordQuery(handle, rowCount, error);
            });
    stream.setHandle(service.startQuery(request, stream));
    openResultCount.increment();
    return stream;
  }

  /** Returns the complete result of {@code SHOW key}, or of {@code SHOW ALL}. */
  public ResultStream showSetting(
      SessionSettings settings,
      @Nullable String key,
      ResultFormat format,
      EventExecutor eventLoop) {
    SessionState state = settings.getState();
    List<Column> columns = getShowColumns(key);
    List<DataType> types = columns.stream().map(Column::type).toList();
    BatchBuilder rows = new BatchBuilder(types);
    if (key != null) {
      rows.appendValues(List.of(Value.fromText(settings.getValue(key))));
    } else {
      settings
          .listValues()
          .forEach((name, value) ->
              rows.appendValues(
                  List.of(
                      Value.fromText(Setting.findSetting(name).name()), Value.fromText(value))));
    }
    ResultChunk chunk =
        ChunkEncoder.create(types, format, state.formatSettings()).encodeBatch(rows.viewBatch());
    ResultStream stream =
        new ResultStream(
            eventLoop,
            () -> {},
            readTimeout,
            // It is not among the open results.
            new ClientWaits(),
            resultMemory.createAccount(ClientMemory.findOwner(state)),
            (_, _, _) -> {});
    stream.onSchema(columns);
    stream.onEnd(chunk, chunk.rowCount(), chunk.checksum());
    return stream;
  }
}
