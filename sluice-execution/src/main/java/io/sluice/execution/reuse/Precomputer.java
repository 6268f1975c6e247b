package io.sluice.execution.reuse;

import io.sluice.columnar.Value;
import io.sluice.execution.operator.BatchListSource;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.InstanceListener;
import io.sluice.execution.operator.OperatorFactory;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.plan.PlanNode;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.StoredTenantRows;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.scan.CacheReader;
import io.sluice.storage.source.TenantBuckets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Stores the states of recurring fragments before queries need them: for rows that have been
 * loaded, merged or compacted, and on the other owners of those rows. Thread-safe.
 *
 * <p>A fragment earns a credit of one row for every {@link #REUSED_ROWS_PER_CREDIT} that queries
 * have reused, which bounds this work by a fraction of the saved work. One computation runs at a
 * time, at the lowest priority of the fragment's tenant.
 */
public final class Precomputer {
  private static final int REUSED_ROWS_PER_CREDIT = 16;
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LOWEST_PRIORITY_CPU_NANOS = Duration.ofHours(1).toNanos();
  private static final int MEMORY_SHARE_DIVISOR = 16;

  /** Accounts retain their compiled fragments and their parameters outside the pool. */
  private static final int POOL_BYTES_PER_ACCOUNT = 2 << 20;

  /** So the plans and parameters of all accounts take at most a 32nd of the pool's size. */
  private static final int MAX_DESCRIPTION_BYTES = POOL_BYTES_PER_ACCOUNT / 32;

  /**
   * Passes credit to the other owners of a fragment's rows, which call {@link #addRemoteCredit}.
   */
  @FunctionalInterface
  public interface CreditListener {
    void announceCredit(RecurringFragment fragment, long rowCount);
  }

  private record Scope(long tableId, Value tenant) {}

  private record Key(FragmentKey fragment, Scope scope) {}

  private final StateCache states;
  private final SegmentCache segments;
  private final MemoryPool pool;
  private final Function<String, TaskGroup> groupFactory;
  private final IoExecutor ioExecutor;
  private final Timer timer;
  private final Map<Key, PrecomputeAccount> accounts = new ConcurrentHashMap<>();
  private final AtomicBoolean isPolling = new AtomicBoolean();
  private final LongAdder aggregatedRowCount = new LongAdder();
  private volatile Map<Scope, List<StoredTenantRows>> rowsByScope = Map.of();
  private volatile long lastPollNanos;
  private volatile CreditListener creditListener = (_, _) -> {};

  /** {@code groupFactory} creates a task group of a tenant. */
  public Precomputer(
      StateCache states,
      SegmentCache segments,
      MemoryPool pool,
      Function<String, TaskGroup> groupFactory,
      IoExecutor ioExecutor,
      Timer timer) {
    this.states = states;
    this.segments = segments;
    this.pool = pool;
    this.groupFactory = groupFactory;
    this.ioExecutor = ioExecutor;
    this.timer = timer;
  }

  public void setCreditListener(CreditListener listener) {
    this.creditListener = listener;
  }

  public long getAggregatedRowCount() {
    return aggregatedRowCount.sum();
  }

  /** Adds the credit that a fragment has earned on another worker. */
  public void addRemoteCredit(
      RecurringFragment description, long rowCount, Function<PlanNode, OperatorFactory> compiler) {
    Fragment fragment = (Fragment) compiler.apply(description.node());
    FragmentKey key =
        fragment.createKey(
            description.parameters(),
            description.settings(),
            description.timePosition(),
            List.of());
    addCredit(key, description, fragment, rowCount, false);
  }

  /** Records that {@code query} has reused small, storable states of {@code rowCount} rows. */
  void recordReuse(Fragment fragment, FragmentKey key, QueryContext query, long rowCount) {
    if (!(query.getService(ScanInputs.class).getReader() instanceof CacheReader)) {
      return;
    }
    List<Split> splits = fragment.getFactSplits(query);
    for (Split split : splits) {
      if (split.tenant() instanceof Value tenant) {
        var description =
            new RecurringFragment(
                fragment.getNode(),
                query.getParameters(),
                query.getFormatSettings(),
                key.timePosition(),
                split.getTable().getId(),
                tenant,
                split.placementKey(),
                query.getTaskGroup().getTenant());
        addCredit(
            key, description, fragment, rowCount / REUSED_ROWS_PER_CREDIT / splits.size(), true);
      }
    }
  }

  private void addCredit(
      FragmentKey fragmentKey,
      RecurringFragment description,
      Fragment fragment,
      long rowCount,
      boolean isLocal) {
    Key key = new Key(fragmentKey, new Scope(description.tableId(), description.tenant()));
    if (!segments.hasDiskTier()
        || (!accounts.containsKey(key)
            && (accounts.size() >= pool.getCapacityBytes() / POOL_BYTES_PER_ACCOUNT
                || fragment.estimatePlanBytes()
                        + FragmentKey.estimateRetainedBytes(description.parameters())
                    > MAX_DESCRIPTION_BYTES))) {
      return;
    }
    long nanos = states.getClock().getNanos();
    accounts
        .computeIfAbsent(key, _ -> new PrecomputeAccount(description, fragment, nanos))
        .addCredit(rowCount, isLocal, nanos);
    if (isPolling.compareAndSet(false, true)) {
      schedulePoll();
    }
  }

  private void schedulePoll() {
    timer.scheduleAction(POLL_INTERVAL_NANOS, () -> ioExecutor.execute(null, this::pollAccounts));
  }

  private void pollAccounts() {
    long nanos = states.getClock().getNanos();
    accounts.values().removeIf(account -> account.isExpired(nanos));
    for (PrecomputeAccount account : accounts.values()) {
      long rowCount = account.takeUnannouncedCredit(nanos);
      if (rowCount > 0) {
        creditListener.announceCredit(account.getDescription(), rowCount);
      }
    }
    Map<Scope, List<StoredTenantRows>> previous = rowsByScope;
    rowsByScope =
        accounts.keySet().stream()
            .map(Key::scope)
            .distinct()
            .collect(
                Collectors.toMap(
                    scope -> scope,
                    scope ->
                        StoredTenantRows.listRows(
                            segments,
                            scope.tableId(),
                            scope.tenant(),
                            states.getMinStoredRowCount(),
                            previous.getOrDefault(scope, List.of()))));
    lastPollNanos = states.getClock().getNanos();
    continueComputing();
  }

  /** Starts one computation for the rows of a recent poll, or leads to the next poll. */
  private void continueComputing() {
    long nanos = states.getClock().getNanos();
    if (nanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
      pollAccounts();
      return;
    }
    for (Map.Entry<Key, PrecomputeAccount> entry : accounts.entrySet()) {
      List<StoredTenantRows> current = rowsByScope.getOrDefault(entry.getKey().scope(), List.of());
      if (entry.getValue().startAttempt(current, nanos) instanceof StoredTenantRows rows
          && pool.tryAdmitQuery(0, pool.getCapacityBytes() / MEMORY_SHARE_DIVISOR)
              instanceof QueryMemory memory) {
        startComputation(entry.getValue(), rows, memory);
        return;
      }
    }
    schedulePoll();
  }

  private void startComputation(
      PrecomputeAccount account, StoredTenantRows rows, QueryMemory memory) {
    RecurringFragment description = account.getDescription();
    TaskGroup group = groupFactory.apply(description.chargedTenant());
    group.setInitialCpuNanos(LOWEST_PRIORITY_CPU_NANOS);
    QueryContext query =
        new QueryContext(
            description.parameters(), description.settings(), memory, group, ioExecutor);
    Split split =
        new Split(
            List.of(rows.manifest()),
            description.tenant(),
            TenantBuckets.getBucket(description.tenant()),
            rows.rowCount(),
            description.placementKey());
    Fragment fragment = account.getFragment();
    rows.addHotColumns(segments, fragment.getFactNode().columns());
    query.registerService(
        ScanInputs.class,
        new ScanInputs(
            new CacheReader(segments),
            Collections.nCopies(fragment.getFactNode().scanId() + 1, List.of(split)),
            1));
    OperatorFactory sink =
        context ->
            new PrecomputeOperator(
                fragment,
                description.timePosition(),
                states,
                context,
                (aggregatedCount, storedCount) -> {
                  aggregatedRowCount.add(aggregatedCount);
                  account.finishAttempt(rows, aggregatedCount, storedCount >= rows.rowCount());
                });
    OperatorTree tree =
        new OperatorTree(
            sink,
            new PlanNode.ValuesList(List.of(), List.of()),
            _ -> _ -> new BatchListSource(List.of()));
    InstanceListener listener =
        (_, _) -> {
          memory.close();
          ioExecutor.execute(null, this::continueComputing);
        };
    new Driver(tree, query, InstanceId.createSingle(0), listener, null).start();
  }
}
