package io.sluice.server.node;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.Backend;
import io.sluice.cluster.api.ClusterReport;
import io.sluice.cluster.api.CoordinatorReport;
import io.sluice.cluster.api.Inspection;
import io.sluice.cluster.api.InstanceWait;
import io.sluice.cluster.api.IntervalSnapshot;
import io.sluice.cluster.api.LostNode;
import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.api.NodeSnapshot;
import io.sluice.cluster.api.PartialList;
import io.sluice.cluster.api.QueryHandle;
import io.sluice.cluster.api.QueryListener;
import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.QueryStatistics;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.StatementDescription;
import io.sluice.cluster.api.StatementSnapshot;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchBuilder;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.execution.result.ResultChunk;
import io.sluice.execution.result.ResultEncoder;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A query service without an engine. It understands {@code SELECT rows(N)} (the numbers from 0),
 * {@code SELECT echo $1} (its parameters), {@code SELECT wait} (until canceled) and {@code SELECT
 * corrupt} (a wrong end marker). Any other statement is a syntax error at position 8.
 */
public final class ScriptedQueryService implements QueryService, NodeMonitor {
  private static final List<Column> NUMBER_COLUMNS = List.of(new Column("n", DataType.BIGINT));

  private final AtomicInteger lastId = new AtomicInteger();
  private final Map<String, ScriptedQuery> runningQueries = new ConcurrentHashMap<>();
  private final Map<Integer, Backend> backends = new ConcurrentHashMap<>();
  private final AtomicInteger startedCount = new AtomicInteger();
  private final QueryStatistics statistics = new QueryStatistics();
  private volatile QueryRequest lastRequest;

  /** Delays each CancelRequest until it completes, like a slow route to another coordinator. */
  public volatile CompletableFuture<Void> cancelRelease = CompletableFuture.completedFuture(null);

  /** The latest description of {@code SELECT unplannable}, which never completes by itself. */
  public volatile CompletableFuture<StatementDescription> pendingDescription;

  public int getRunningCount() {
    return runningQueries.size();
  }

  public int getStartedCount() {
    return startedCount.get();
  }

  public int getBackendCount() {
    return backends.size();
  }

  public QueryRequest getLastRequest() {
    return lastRequest;
  }

  @Override
  public CompletableFuture<StatementDescription> describeStatement(
      SessionState session, String sql, List<DataType> declaredTypes) {
    if (sql.equals("SELECT unplannable")) {
      pendingDescription = new CompletableFuture<>();
      return pendingDescription;
    }
    return CompletableFuture.supplyAsync(
        () -> {
          List<DataType> types =
              IntStream.range(0, (int) sql.chars().filter(character -> character == '$').count())
                  .mapToObj(i -> i < declaredTypes.size() ? declaredTypes.get(i) : DataType.UNKNOWN)
                  .map(type -> type.equals(DataType.UNKNOWN) ? DataType.TIMESTAMP : type)
                  .toList();
          return new StatementDescription(types, resolveColumns(sql, types));
        },
        // Queries resolve at once, as on a plan cache hit, and errors on another thread.
        sql.contains("unknown") ? Thread.ofVirtual()::start : Runnable::run);
  }

  private static List<Column> resolveColumns(String sql, List<DataType> parameterTypes) {
    if (sql.strip().startsWith("SELECT echo $")) {
      return parameterTypes.stream().map(type -> new Column("value", type)).toList();
    } else if (sql.strip().matches("SELECT (rows\\(\\d{1,9}\\)|wait|corrupt)")) {
      return NUMBER_COLUMNS;
    }
    throw new QueryException(SqlState.SYNTAX_ERROR, "syntax error").withPosition(8);
  }

  @Override
  public QueryHandle startQuery(QueryRequest request, QueryListener listener) {
    lastRequest = request;
    ScriptedQuery query = new ScriptedQuery("q" + lastId.incrementAndGet(), request, listener);
    runningQueries.put(query.queryId, query);
    startedCount.incrementAndGet();
    Thread.ofVirtual().start(query::runScript);
    return query;
  }

  private final class ScriptedQuery implements QueryHandle {
    private final String queryId;
    private final QueryRequest request;
    private final QueryListener listener;
    private final Semaphore demand = new Semaphore(INITIAL_DEMAND);
    private volatile QueryException cancelReason;
    private long rowCount;
    private long checksum;

    ScriptedQuery(String queryId, QueryRequest request, QueryListener listener) {
      this.queryId = queryId;
      this.request = request;
      this.listener = listener;
    }

    void runScript() {
      try {
        List<Column> columns = resolveColumns(request.sql(), request.parameterTypes());
        listener.onSchema(columns);
        List<DataType> types = columns.stream().map(Column::type).toList();
        var encoder =
            new ResultEncoder(types, request.format(), request.session().formatSettings());
        String[] words = request.sql().strip().split("[ ()]");
        switch (words[1]) {
          case "rows" -> sendNumbers(encoder, Integer.parseInt(words[2]));
          case "corrupt" -> checksum++;
          case "wait" -> {
            while (true) {
              awaitDemand();
            }
          }
          default -> {
            BatchBuilder row = new BatchBuilder(types);
            row.appendValues(request.parameters());
            encoder.appendRows(row.viewBatch(), 0);
          }
        }
        ResultChunk lastChunk = takeChunk(encoder);
        runningQueries.remove(queryId);
        listener.onEnd(lastChunk, rowCount, checksum);
      } catch (RuntimeException e) {
        runningQueries.remove(queryId);
        listener.onError(QueryException.wrapFailure(e));
      }
    }

    private void sendNumbers(ResultEncoder encoder, int count) {
      BatchBuilder rows = new BatchBuilder(List.of(DataType.BIGINT));
      for (int number = 0; number < count; number++) {
        rows.clear();
        rows.appendValues(List.of(Value.fromLong(number)));
        Batch batch = rows.viewBatch();
        encoder.appendRows(batch, 0);
        if (encoder.isChunkFull()) {
          awaitDemand();
          listener.onChunk(takeChunk(encoder));
        }
      }
    }

    private ResultChunk takeChunk(ResultEncoder encoder) {
      ResultChunk chunk = encoder.takeChunk();
      rowCount += chunk.rowCount();
      checksum += chunk.checksum();
      return chunk;
    }

    private void awaitDemand() {
      demand.acquireUninterruptibly();
      if (cancelReason != null) {
        throw cancelReason;
      }
    }

    @Override
    public String getQueryId() {
      return queryId;
    }

    @Override
    public void requestChunk() {
      demand.release();
    }

    @Override
    public void cancelQuery(QueryException reason) {
      cancelReason = reason;
      demand.release();
    }

    @Override
    public CompletableFuture<Void> awaitFinalUsage() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public QuerySnapshot takeSnapshot() {
      String user = request.session().user();
      return new QuerySnapshot(
          queryId,
          "test",
          Instant.EPOCH,
          null,
          user,
          user,
          "running",
          request.sql(),
          1,
          1,
          1,
          0,
          0,
          0,
          0L,
          0,
          0,
          null,
          null,
          List.of(),
          List.of(),
          "",
          null,
          Map.of(),
          null,
          null,
          List.of());
    }
  }

  @Override
  public CompletableFuture<PartialList<StatementSnapshot>> listShapes(
      AccessScope requester, String tenant) {
    return CompletableFuture.completedFuture(new PartialList<>(List.of(), List.of()));
  }

  @Override
  public CompletableFuture<PartialList<IntervalSnapshot>> listIntervals(long minStartSeconds) {
    return CompletableFuture.completedFuture(new PartialList<>(List.of(), List.of()));
  }

  @Override
  public CompletableFuture<Boolean> cancelQuery(SessionState requester, String queryId) {
    ScriptedQuery query = runningQueries.get(queryId);
    if (query != null) {
      query.cancelQuery(new QueryException(SqlState.QUERY_CANCELED, "canceled"));
    }
    return CompletableFuture.completedFuture(query != null);
  }

  @Override
  public int registerBackend(Backend backend) {
    int processId = lastId.incrementAndGet();
    backends.put(processId, backend);
    return processId;
  }

  @Override
  public void unregisterBackend(int processId) {
    backends.remove(processId);
  }

  @Override
  public CompletableFuture<Boolean> cancelBackend(int processId, byte[] secretKey) {
    return cancelRelease.thenApply(_ -> {
      Backend backend = backends.get(processId);
      boolean isMatch = backend != null && backend.matchesSecretKey(secretKey);
      if (isMatch) {
        backend.cancelStatement();
      }
      return isMatch;
    });
  }

  @Override
  public void announceCommit(String tableName) {}

  @Override
  public CompletableFuture<?> awaitCommit(String tableName) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public List<NodeSnapshot> listNodes() {
    return List.of();
  }

  @Override
  public List<LostNode> listLostNodes() {
    return List.of();
  }

  @Override
  public CompletableFuture<ClusterReport> inspectCluster(Inspection inspection, boolean isLocal) {
    List<QuerySnapshot> queries =
        inspection
            .queries()
            .selectQueries(runningQueries.values().stream().map(ScriptedQuery::takeSnapshot));
    CoordinatorReport report =
        new CoordinatorReport(
            "test", statistics.getTotals(), queries.size(), queries, List.of(), List.of());
    return CompletableFuture.completedFuture(new ClusterReport(List.of(report), List.of()));
  }

  @Override
  public Map<String, String> getTableErrors() {
    return Map.of();
  }

  @Override
  public QuerySnapshot recordRefusal(SessionState session, String sql, QueryException error) {
    statistics.recordQuery(0, 0, error);
    QueryRequest request = new QueryRequest(session, sql, List.of(), List.of(), null, null);
    return new ScriptedQuery("q" + lastId.incrementAndGet(), request, null).takeSnapshot();
  }

  @Override
  public QueryStatistics getStatistics() {
    return statistics;
  }

  @Override
  public Health getHealth() {
    return new Health(true, true, 1, 100, 0, List.of());
  }

  @Override
  public List<InstanceWait> listWaits() {
    return List.of();
  }

  @Override
  public List<Metric> collectMetrics() {
    return List.of(new Metric("sluice_running_queries", "Running queries.", getRunningCount()));
  }
}
