package io.sluice.server.session;

import io.sluice.cluster.api.ClientMemory;
import io.sluice.cluster.api.NodeMonitor.Metric;
import io.sluice.cluster.api.QueryService;
import io.sluice.cluster.api.SessionState;
import io.sluice.ingest.BatchBuffer;
import io.sluice.ingest.IngestConfig;
import io.sluice.ingest.IngestService;
import io.sluice.ingest.table.DataLocations;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.server.config.CommonOptions;
import io.sluice.server.config.NodeOptions;
import io.sluice.server.security.User;
import io.sluice.sql.catalog.CatalogSettings;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.TransientMemory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What both protocols need to write rows. Only a coordinator with {@code --ingest} has one. */
public final class IngestGateway implements AutoCloseable {
  private static final int POOL_DIVISOR = 4;
  private static final int THREAD_DIVISOR = 4;

  /** No user or tenant has this name. */
  private static final String SERVICE_OWNER = "";

  private final IngestService service;
  private final long memoryBytes;
  private final QueryService queries;
  private final ClientMemory memory;
  private final CatalogSettings schemas;
  private final boolean checksRights;

  public IngestGateway(NodeOptions options, MemoryPool pool, QueryService queries) {
    CommonOptions common = options.common;
    this.memoryBytes = pool.getCapacityBytes() / POOL_DIVISOR;
    this.queries = queries;
    this.memory = new ClientMemory("batches that await their commit", memoryBytes, pool);
    this.schemas = new CatalogSettings(Set.of(), Map.of(), common.schemaLocations.keySet());
    this.checksRights = common.securityDirectory != null;
    this.service =
        new IngestService(
            new IngestConfig(
                common.getDataLocation(),
                common.schemaLocations,
                common.storage.s3.createS3Config(),
                common.tenantColumn,
                Math.ceilDiv(options.threadCount, THREAD_DIVISOR),
                memoryBytes),
            createBudget(memory.createAccount(SERVICE_OWNER)),
            new TransientMemory(pool, null),
            queries::announceCommit);
  }

  /** Returns {@code gateway}, or throws unless it exists and {@code user} may write. */
  public static IngestGateway requireAccess(@Nullable IngestGateway gateway, User user) {
    if (gateway == null) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this node is read-only; a coordinator takes rows if it is started with --ingest");
    } else if (gateway.checksRights && !user.mayIngest()) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "user \"%s\" lacks the right to ingest".formatted(user.name()));
    }
    return gateway;
  }

  public IngestService getService() {
    return service;
  }

  /** Returns an empty batch. A tenant's batches take at most half of what the others leave. */
  public BatchBuffer createBuffer(User user) {
    return user.tenant() == null
        ? new BatchBuffer(createBudget(memory.createAccount(user.name())), memoryBytes)
        : new BatchBuffer(createBudget(memory.createHalfAccount(user.tenant())), memoryBytes / 2);
  }

  /** Qualifies a name without a schema with the first one of the session's search path. */
  public String resolveTable(SessionState session, List<String> nameParts) {
    List<String> searchPath = schemas.resolveSearchPath(session);
    if (nameParts.size() > 2
        || nameParts.stream().anyMatch(part -> part.contains("."))
        || (nameParts.size() == 1 && searchPath.isEmpty())) {
      throw new QueryException(
          SqlState.UNDEFINED_TABLE,
          "relation \"%s\" does not exist".formatted(String.join(".", nameParts)));
    }
    String schema = nameParts.size() == 2 ? nameParts.getFirst() : searchPath.getFirst();
    return DataLocations.normalizeName(schema + "." + nameParts.getLast());
  }

  /** See {@link QueryService#awaitCommit}. */
  public CompletableFuture<?> awaitVisibility(String table) {
    return queries.awaitCommit(DataLocations.normalizeName(table));
  }

  public List<Metric> collectMetrics() {
    IngestService.Totals totals = service.getTotals();
    return List.of(
        new Metric(
            "sluice_ingest_rows_total", "Rows committed.", (double) totals.committedRowCount()),
        new Metric(
            "sluice_ingest_duplicate_batches_total",
            "Batches whose key was already committed.",
            (double) totals.duplicateCount()),
        new Metric(
            "sluice_ingest_failed_batches_total",
            "Received batches that got an error.",
            (double) totals.failureCount()),
        new Metric(
            "sluice_ingest_memory_bytes",
            "Memory of batches, keys and maintenance.",
            (double) memory.getReservedBytes()));
  }

  /** Returns whether every received batch has its reply. */
  public boolean isIdle() {
    return service.getTotals().pendingBatchCount() == 0;
  }

  @Override
  public void close() {
    service.close();
  }

  /** A batch that does not fit now can be sent again, so its error is a retryable one. */
  private static MemoryBudget createBudget(ClientMemory.Account account) {
    return new MemoryBudget() {
      @Override
      public void reserve(long bytes) {
        try {
          account.addBytes(bytes);
        } catch (QueryException refusal) {
          throw new QueryException(SqlState.INSUFFICIENT_RESOURCES, refusal.getMessage());
        }
      }

      @Override
      public void release(long bytes) {
        account.addBytes(-bytes);
      }
    };
  }
}
