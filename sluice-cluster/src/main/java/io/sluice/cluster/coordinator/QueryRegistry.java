package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.statistics.EndedQuery;
import io.sluice.cluster.statistics.IntervalHistory;
import io.sluice.cluster.statistics.StatementRegistry;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.catalog.CatalogSnapshot;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The running, queued and recent queries of a coordinator. Thread-safe.
 *
 * <p>Each unfinished query is charged its estimated size, which bounds all admission queues. One
 * tenant cannot take the whole budget.
 */
final class QueryRegistry {
  private static final int QUERY_BYTES = 2 << 10;
  private static final int SPLIT_BYTES = 64;
  private static final int MAX_VIRTUAL_ROWS_DIVISOR = 8;
  private static final double TENANT_SHARE = 0.85;

  /** Monitoring data is outside the pool, so it grows only with the node's memory. */
  private static final int POOL_BYTES_PER_RETAINED_QUERY = 256 << 10;

  private static final int LARGE_STAGES_DIVISOR = 64;
  private static final int POOL_BYTES_PER_TENANT = 32 << 10;

  private final long budgetBytes;
  private final QueueMemory memory;
  private final QueueMemory excessRowMemory;
  private final AtomicLong excessRowBytes = new AtomicLong();
  private final Map<Long, QueryExecution> executions = new ConcurrentHashMap<>();
  private final AtomicLong chargedBytes = new AtomicLong();
  private final Map<String, Long> tenantBytes = new ConcurrentHashMap<>();
  private final QueryHistory history;
  private final TenantRegistry tenants;
  private final StatementRegistry statements;
  private final IntervalHistory intervals;
  private final RetainedManifests manifests;
  private final RetainedPlans plans;
  private volatile boolean isDraining;

  QueryRegistry(MemoryPool pool, long budgetBytes, Clock clock) {
    this.manifests = new RetainedManifests(pool);
    this.plans = new RetainedPlans(pool, budgetBytes);
    this.history =
        new QueryHistory(
            Math.clamp(pool.getCapacityBytes() / POOL_BYTES_PER_RETAINED_QUERY, 256, 2048),
            pool.getCapacityBytes() / LARGE_STAGES_DIVISOR);
    this.tenants =
        new TenantRegistry(
            Math.clamp(pool.getCapacityBytes() / POOL_BYTES_PER_TENANT, 1000, 10_000), clock);
    this.statements =
        new StatementRegistry(
            Math.clamp(pool.getCapacityBytes() / POOL_BYTES_PER_RETAINED_QUERY, 256, 20_000));
    this.intervals = new IntervalHistory(clock);
    this.memory = new QueueMemory(pool, budgetBytes);
    this.excessRowMemory = new QueueMemory(pool, budgetBytes);
    this.budgetBytes = budgetBytes;
  }

  /** Adds a query, or throws a retryable error. In both cases {@link #finishQuery} must follow. */
  void registerQuery(QueryExecution execution) {
    QueryRecord record = execution.getRecord();
    executions.put(record.getSequenceId(), execution);
    if (isDraining) {
      throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "the coordinator is shutting down");
    }
    chargeBytes(record, QUERY_BYTES + record.getSqlLength());
  }

  /** Charges a planned query to its tenant, or throws a retryable error. */
  void chargeTenant(QueryRecord record, PreparedQuery query) {
    long rowBytes = ResultDefinition.countRowBytes(query.virtualRows());
    // The request's own parameters are reserved by its connection, but not what literals expand to.
    long literalBytes =
        Math.max(
            0,
            AttemptDefinition.countValueBytes(query.parameters())
                - AttemptDefinition.countValueBytes(query.request().parameters()));
    // One large system table must not exclude all other queries, so its rest has its own budget.
    long queuedRowBytes = Math.min(rowBytes, budgetBytes / MAX_VIRTUAL_ROWS_DIVISOR);
    if (rowBytes > queuedRowBytes) {
      chargeExcessRows(record, rowBytes - queuedRowBytes);
    }
    chargeBytes(
        record, (long) SPLIT_BYTES * query.pruned().countSplits() + literalBytes + queuedRowBytes);
    record.recordPlan(query.tenant(), query.pruned().estimatedRowCount());
    long bytes = tenantBytes.merge(query.tenant(), record.chargedBytes, Long::sum);
    long limitBytes = (long) (budgetBytes * TENANT_SHARE);
    if (bytes > limitBytes && bytes > record.chargedBytes) {
      throw createQueueFullError("tenant " + query.tenant(), limitBytes);
    }
  }

  /** Records the splits of each new plan of a registered query. */
  void retainSplits(QueryExecution execution, PreparedQuery query, CatalogSnapshot latest) {
    manifests.retainSplits(
        execution.getRecord().getSequenceId(), execution, query.pruned().splits(), latest);
  }

  /** Charges each new plan of a registered query, or throws a retryable error. */
  void retainPlan(QueryRecord record, PreparedQuery query, long planBytes) {
    plans.retainPlan(record.getSequenceId(), query.tenant(), query.pruned().statement(), planBytes);
  }

  void finishQuery(QueryRecord record, @Nullable QueryException error) {
    long bytes = record.chargedBytes;
    memory.tryCoverBytes(Math.min(budgetBytes, chargedBytes.addAndGet(-bytes)));
    if (record.excessRowBytes > 0) {
      excessRowMemory.tryCoverBytes(
          Math.min(budgetBytes, excessRowBytes.addAndGet(-record.excessRowBytes)));
    }
    String tenant = record.getTenant();
    if (tenant != null) {
      tenantBytes.computeIfPresent(tenant, (_, total) -> total == bytes ? null : total - bytes);
    }
    history.addRecord(record, record.recordEnd(error), error);
    manifests.releaseSplits(record.getSequenceId());
    plans.releasePlan(record.getSequenceId());
    executions.remove(record.getSequenceId());
  }

  void addToStatistics(EndedQuery query) {
    statements.addQuery(query);
    intervals.addQuery(query);
  }

  StatementRegistry getStatements() {
    return statements;
  }

  IntervalHistory getIntervals() {
    return intervals;
  }

  @Nullable QueryExecution findExecution(long sequenceId) {
    return executions.get(sequenceId);
  }

  Collection<QueryExecution> getExecutions() {
    return executions.values();
  }

  TenantRegistry getTenants() {
    return tenants;
  }

  /** Returns the unfinished and retained queries that {@code requester} may access. */
  List<QueryRecord> listRecords(AccessScope requester) {
    Set<QueryRecord> records = new LinkedHashSet<>();
    executions.values().forEach(execution -> records.add(execution.getRecord()));
    history.collectRecords(records);
    return records.stream()
        .filter(record -> requester.includesScope(record.getSession().getScope()))
        .toList();
  }

  /** Refuses all further queries. */
  void startDraining() {
    isDraining = true;
  }

  boolean isDraining() {
    return isDraining;
  }

  private void chargeBytes(QueryRecord record, long bytes) {
    record.chargedBytes += bytes;
    long totalBytes = chargedBytes.addAndGet(bytes);
    boolean fits = totalBytes <= budgetBytes && memory.tryCoverBytes(totalBytes);
    if (!fits && totalBytes > record.chargedBytes) {
      throw createQueueFullError("the coordinator", budgetBytes);
    }
  }

  /** Admits any size if no other query has such rows, so that every table stays readable. */
  private void chargeExcessRows(QueryRecord record, long bytes) {
    long totalBytes = excessRowBytes.addAndGet(bytes);
    boolean isOnlyHolder = totalBytes == bytes;
    boolean fits =
        (isOnlyHolder || totalBytes <= budgetBytes)
            && excessRowMemory.tryCoverBytes(Math.min(budgetBytes, totalBytes));
    if (!fits && !isOnlyHolder) {
      excessRowBytes.addAndGet(-bytes);
      throw createQueueFullError("large system tables", budgetBytes);
    }
    record.excessRowBytes += bytes;
  }

  private QueryException createQueueFullError(String owner, long limitBytes) {
    return new QueryException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the query queue of %s is full: limit_bytes=%d, query_count=%d"
            .formatted(owner, limitBytes, executions.size()));
  }
}
