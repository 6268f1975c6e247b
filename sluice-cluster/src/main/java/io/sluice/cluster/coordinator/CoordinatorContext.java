package io.sluice.cluster.coordinator;

import io.sluice.cluster.admission.AdmissionQueue;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.membership.Membership;
import io.sluice.cluster.placement.CachedQuery;
import io.sluice.cluster.placement.QueryPlacer;
import io.sluice.cluster.protocol.NodeUsage;
import io.sluice.sql.StatementPlanner;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * The thread-safe services that all queries of a coordinator share.
 *
 * @param attempts the attempts that some worker may still run, by id
 * @param workerWaiters the queries that wait until there is a worker, by id
 * @param localUsage measures the coordinator's own node
 * @param lastId starts at a random even value, so that ids differ among coordinators and restarts
 */
record CoordinatorContext(
    NodeSettings settings,
    NodeRuntime runtime,
    FreshCatalog catalog,
    AtomicReference<StatementPlanner<CachedQuery>> currentPlanner,
    PlanningScheduler planningScheduler,
    Membership membership,
    QueryPlacer placer,
    QueryRegistry queries,
    BackendRegistry backends,
    RetryBudget retryBudget,
    InterruptedResults interruptedResults,
    TenantSlots tenantSlots,
    AdmissionQueue admissionQueue,
    Backlogs backlogs,
    SpoolSpace spoolSpace,
    Counters counters,
    Map<Long, Attempt> attempts,
    ShadowAttempts shadows,
    Map<Long, AttemptSupervisor> workerWaiters,
    Supplier<NodeUsage> localUsage,
    AtomicLong lastId) {
  /** The events that metrics report. */
  record Counters(LongAdder retryCount, LongAdder hedgeCount) {}

  /** Returns the planner with the views that are in force. */
  StatementPlanner<CachedQuery> planner() {
    return Objects.requireNonNull(currentPlanner.get());
  }

  /** Returns a new even id for a query, an attempt or a request. */
  long allocateId() {
    return lastId.addAndGet(2);
  }

  /** Runs {@code task} on a planning thread, in the turn of the session's tenant or user. */
  <T> CompletableFuture<T> submitPlanning(SessionState session, Supplier<T> task) {
    return planningScheduler.submitTask(
        Objects.requireNonNullElse(session.tenant(), session.user()), task);
  }
}
