package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.SessionState;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryPool;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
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
  private static final double TENANT_SHARE = 0.85;
  private static final int HISTORY_LENGTH = 256;

  /** A slower or failed query has a history of its own, where light queries cannot displace it. */
  private static final long SLOW_QUERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long budgetBytes;
  private final QueueMemory memory;
  private final Map<Long, QueryExecution> executions = new ConcurrentHashMap<>();
  private final AtomicLong chargedBytes = new AtomicLong();
  private final Map<String, Long> tenantBytes = new ConcurrentHashMap<>();
  private final History recentQueries = new History();
  private final History notableQueries = new History();
  private volatile boolean isDraining;

  /** A ring of finished queries. */
  private static final class History {
    private final AtomicReferenceArray<@Nullable QueryRecord> records =
        new AtomicReferenceArray<>(HISTORY_LENGTH);
    private final AtomicInteger recordCount = new AtomicInteger();

    void addRecord(QueryRecord record) {
      records.setRelease(recordCount.getAndIncrement() & (HISTORY_LENGTH - 1), record);
    }

    void collectRecords(Map<Long, QueryRecord> target) {
      for (int index = 0; index < HISTORY_LENGTH; index++) {
        QueryRecord record = records.get(index);
        if (record != null) {
          target.put(record.getSequenceId(), record);
        }
      }
    }
  }

  QueryRegistry(MemoryPool pool, long budgetBytes) {
    this.memory = new QueueMemory(pool, budgetBytes);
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
    chargeBytes(record, (long) SPLIT_BYTES * query.pruned().countSplits());
    record.recordPlan(query.tenant(), query.pruned().estimatedRowCount());
    long bytes = tenantBytes.merge(query.tenant(), record.chargedBytes, Long::sum);
    long limitBytes = (long) (budgetBytes * TENANT_SHARE);
    if (bytes > limitBytes && bytes > record.chargedBytes) {
      throw createQueueFullError("tenant " + query.tenant(), limitBytes);
    }
  }

  void finishQuery(QueryRecord record, @Nullable QueryException error) {
    long bytes = record.chargedBytes;
    memory.tryCoverBytes(Math.min(budgetBytes, chargedBytes.addAndGet(-bytes)));
    String tenant = record.getTenant();
    if (tenant != null) {
      tenantBytes.computeIfPresent(tenant, (_, total) -> total == bytes ? null : total - bytes);
    }
    boolean isSlow = record.recordEnd(error) > SLOW_QUERY_NANOS;
    (isSlow || error != null ? notableQueries : recentQueries).addRecord(record);
    executions.remove(record.getSequenceId());
  }

  @Nullable QueryExecution findExecution(long sequenceId) {
    return executions.get(sequenceId);
  }

  Collection<QueryExecution> getExecutions() {
    return executions.values();
  }

  /** Returns the unfinished and recent queries that {@code requester} may access, oldest first. */
  List<QueryRecord> listRecords(SessionState requester) {
    Map<Long, QueryRecord> records = new TreeMap<>();
    executions.forEach((sequenceId, execution) -> records.put(sequenceId, execution.getRecord()));
    recentQueries.collectRecords(records);
    notableQueries.collectRecords(records);
    return records.values().stream()
        .filter(record -> requester.getScope().includesScope(record.getSession().getScope()))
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

  private QueryException createQueueFullError(String owner, long limitBytes) {
    return new QueryException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the query queue of %s is full: limit_bytes=%d, query_count=%d"
            .formatted(owner, limitBytes, executions.size()));
  }
}
