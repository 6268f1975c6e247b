package io.sluice.execution.reuse;

import io.sluice.execution.aggregate.AggregationPlan;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.QueryContext;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.cache.group.StateRecords;
import io.sluice.storage.segment.Interval;
import io.sluice.storage.source.PartIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored states that one execution lacks in memory, in one operation of an I/O thread.
 */
final class StateRestoration {
  private record Request(StateKey key, StateRecords records, Interval rows) {}

  private final List<Request> requests = new ArrayList<>(0);
  private final Map<StateKey, PartialState> states = new ConcurrentHashMap<>();
  private final MemoryAccount memory;

  /** The caller releases {@code memory} once it has merged the states. */
  StateRestoration(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Requests the state of {@code rows}, if it is stored and the query has memory for it. */
  void requestState(StateKey key, StateRecords records, Interval rows) {
    int byteCount = records.countStoredBytes(rows);
    // Covers the record and its decoded form.
    if (byteCount > 0 && memory.tryReserve(2L * byteCount)) {
      requests.add(new Request(key, records, rows));
    }
  }

  /**
   * Reads the requested states. A failure leaves some of them missing, so that their rows are
   * scanned.
   */
  CompletableFuture<?> startReads(
      QueryContext query, AggregationPlan aggregation, StateCache cache) {
    return requests.isEmpty()
        ? CompletableFuture.allOf()
        : CompletableFuture.runAsync(
            () -> requests.forEach(request -> readState(request, query, aggregation, cache)),
            read -> query.getIoExecutor().executeDiskRead(query.getTaskGroup(), read));
  }

  @Nullable PartialState findState(StateKey key) {
    return states.get(key);
  }

  private void readState(
      Request request, QueryContext query, AggregationPlan aggregation, StateCache cache) {
    if (request.records().readState(request.rows()) instanceof ByteBuffer content) {
      PartialState state =
          StateCodec.decodeState(content, request.records().getDomains(), aggregation);
      FastPath.RESTORED_STATES.recordUse();
      request.records().recordRead(state.getSourceRowCount(), state.getSourceNanos());
      states.put(request.key(), state);
      cache.countRequest(request.key().hashCode());
      StateSize size = state.getSize();
      if (cache.admitsResult(
          request.key(), size.estimateSaving(), size.byteCount(), size.estimateRetentionCost())) {
        cache.addResult(request.key(), state, query.getTaskGroup().getTenant(), PartIds.NONE);
      }
    }
  }
}
