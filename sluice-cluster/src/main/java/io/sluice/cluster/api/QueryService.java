package io.sluice.cluster.api;

import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's entry points. Network threads call them, so a slow step, such as planning on a
 * cache miss, runs elsewhere. Failures are reported as a {@link
 * io.sluice.runtime.error.QueryException} through the listener or future, never thrown.
 *
 * <p>A statement here is one query. The protocols handle session statements themselves.
 */
public interface QueryService {
  /**
   * Resolves the types of a statement's parameters and result without running it. Completing the
   * result early stops the work.
   *
   * @param declaredTypes the types of the first parameters; {@link DataType#UNKNOWN} and the
   *     parameters beyond the list are inferred
   */
  CompletableFuture<StatementDescription> describeStatement(
      SessionState session, String sql, List<DataType> declaredTypes);

  /** Starts a query. The listener may be called before this method returns. */
  QueryHandle startQuery(QueryRequest request, QueryListener listener);

  /**
   * Cancels a query of any coordinator, if {@code requester} may access it.
   *
   * @return whether such a query was running. It fails if a coordinator that may have it does not
   *     answer
   */
  CompletableFuture<Boolean> cancelQuery(SessionState requester, String queryId);

  /**
   * Lists a client connection in {@code pg_stat_activity} and makes it reachable by {@link
   * #cancelBackend}, {@code pg_cancel_backend} and {@code pg_terminate_backend}.
   *
   * @return a positive process id that is unique in the cluster
   */
  int registerBackend(Backend backend);

  void unregisterBackend(int processId);

  /**
   * Cancels the statement of a backend of any coordinator if its secret key matches, and returns
   * whether it did.
   */
  CompletableFuture<Boolean> cancelBackend(int processId, byte[] secretKey);

  /** Makes all coordinators refresh a table that this node has written. */
  void announceCommit(String tableName);

  /**
   * Completes when this coordinator's queries see the earlier commits to a table, or after a few
   * seconds. It never fails.
   */
  CompletableFuture<?> awaitCommit(String tableName);

  /** Returns the nodes that this coordinator knows, itself included. */
  List<NodeSnapshot> listNodes();

  List<LostNode> listLostNodes();

  /** Returns the last error of each table that this coordinator cannot refresh or fully read. */
  Map<String, String> getTableErrors();

  /** Records a statement that failed before it could start, so that monitoring shows it. */
  QuerySnapshot recordRefusal(SessionState session, String sql, QueryException error);

  /** Collects the report of this coordinator and, unless {@code isLocal}, those of the others. */
  CompletableFuture<ClusterReport> inspectCluster(Inspection inspection, boolean isLocal);

  /** Returns the cluster's sums by shape, over {@code tenant} or else all accessible tenants. */
  CompletableFuture<PartialList<StatementSnapshot>> listShapes(
      AccessScope requester, @Nullable String tenant);

  /** Returns the intervals of the last hour from {@code minStartSeconds}, for an operator. */
  CompletableFuture<PartialList<IntervalSnapshot>> listIntervals(long minStartSeconds);

  /** Returns the counters in which the protocols record their clients' queries. */
  QueryStatistics getStatistics();
}
