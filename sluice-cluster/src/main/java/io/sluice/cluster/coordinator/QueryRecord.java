package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.QueryTimeouts;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.api.TraceParent;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PlanVariant;
import io.sluice.cluster.protocol.AttemptProfile;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.StageProfile;
import io.sluice.cluster.statistics.EndedQuery;
import io.sluice.execution.operator.TimeReason;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.sql.cache.StatementTemplate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state and usage of one query, which outlive it for monitoring. Thread-safe. */
final class QueryRecord {

  private static final long NOT_WAITING = Long.MIN_VALUE;
  private static final int STAGE_BYTES = 300;
  private static final int OPERATOR_BYTES = 32;

  /** PostgreSQL's limit. */
  private static final int MAX_APPLICATION_NAME_LENGTH = 63;

  private final long sequenceId;
  private final SessionState session;
  private final Clock clock;
  private final String coordinatorId;
  private final QueryRegistry registry;
  private final long startEpochMicros;
  private final long startNanos;
  private final String applicationName;
  private final @Nullable String traceparent;
  private final QueryTimeline timeline;
  private final CompletableFuture<Void> finalUsage = new CompletableFuture<>();

  /** Counts the query until its end, and each worker of each attempt until its last report. */
  private final AtomicInteger usageSourceCount = new AtomicInteger(1);

  private String sql;
  private @Nullable StatementTemplate template;
  private String state = "queued";
  private @Nullable String tenant;
  private @Nullable TenantCounters tenantCounters;
  private @Nullable String sqlState;
  private @Nullable String errorMessage;
  private boolean hasEnded;
  private long endNanos;
  private long waitStartNanos = NOT_WAITING;
  private long queuedNanos;
  private long estimatedRowCount;
  private long cpuNanos;
  private long scannedRowCount;
  private long reusedRowCount;
  private long memoryBytes;
  private int attemptCount;

  // These describe the latest attempt.
  private long attemptId;
  private List<PlanVariant.StageOutline> stages = List.of();
  private List<StageProfile> profiles = List.of();
  private int stageCount;
  private int partitionCount;
  private int instanceCount;
  private @Nullable String[] runningWorkerIds = {};

  /** What the registry has charged for the query. Confined to the query's mailbox. */
  long chargedBytes;

  /** The virtual rows that {@link #chargedBytes} omits. Confined to the query's mailbox. */
  long excessRowBytes;

  QueryRecord(CoordinatorContext context, SessionState session, String sql) {
    this.clock = context.runtime().clock();
    this.coordinatorId = context.settings().nodeId();
    this.registry = context.queries();
    this.startEpochMicros = clock.getEpochMicros();
    this.sequenceId = context.allocateId();
    // The record outlives the session, and must not retain its snapshot or settings.
    this.session = session.withoutDetails();
    this.sql = sql;
    this.applicationName =
        QuerySnapshot.truncateText(
            session.settings().getOrDefault("application_name", ""), MAX_APPLICATION_NAME_LENGTH);
    this.traceparent = TraceParent.findValue(session, sql);
    this.startNanos = clock.getNanos();
    this.timeline = new QueryTimeline(startNanos);
  }

  /** Returns the number of which {@code queryId} is the text form, or null if there is none. */
  static @Nullable Long parseQueryId(String queryId) {
    boolean isValid = queryId.length() == 16 && queryId.chars().allMatch(HexFormat::isHexDigit);
    return isValid ? HexFormat.fromHexDigitsToLong(queryId) : null;
  }

  synchronized long getCpuNanos() {
    return cpuNanos;
  }

  long getSequenceId() {
    return sequenceId;
  }

  String getQueryId() {
    return HexFormat.of().toHexDigits(sequenceId);
  }

  synchronized long getReusedRowCount() {
    return reusedRowCount;
  }

  SessionState getSession() {
    return session;
  }

  synchronized int getSqlLength() {
    return sql.length();
  }

  /** Returns the tenant to which the work is charged, or null if the query is not planned. */
  synchronized @Nullable String getTenant() {
    return tenant;
  }

  /** Returns the charged tenant or, before planning, the session's tenant or user. */
  synchronized String getReportedTenant() {
    return tenant != null ? tenant : Objects.requireNonNullElse(session.tenant(), session.user());
  }

  synchronized long getAttemptId() {
    return attemptId;
  }

  /** Returns the time of the waits that have ended. */
  synchronized long getQueuedNanos() {
    return queuedNanos;
  }

  synchronized List<StageProfile> getProfiles() {
    return profiles;
  }

  synchronized void recordTemplate(StatementTemplate plannedTemplate) {
    template = plannedTemplate;
  }

  synchronized void recordPlan(String chargedTenant, long rowCount) {
    tenant = chargedTenant;
    estimatedRowCount = rowCount;
    getTenantCounters();
  }

  /** Attributes the time from now until the next phase, wait or attempt to {@code reason}. */
  synchronized void recordPhase(TimeReason reason) {
    timeline.enterPhase(reason, clock.getNanos());
  }

  synchronized void recordWait() {
    endWait();
    state = "queued";
    waitStartNanos = clock.getNanos();
    timeline.enterPhase(TimeReason.QUEUE, waitStartNanos);
    getTenantCounters().addQueuedQueries(1, waitStartNanos);
  }

  synchronized void recordStart(long newAttemptId, Placement placement) {
    endWait();
    state = "running";
    attemptCount++;
    attemptId = newAttemptId;
    stages = placement.variant().stages();
    stageCount = stages.size();
    profiles = List.of();
    partitionCount = placement.partitionCount();
    instanceCount = placement.variant().countInstances(partitionCount);
    String[] workerIds = new String[placement.shares().size()];
    Arrays.setAll(workerIds, index -> placement.shares().get(index).worker().getNodeId());
    runningWorkerIds = workerIds;
    timeline.startAttempt(
        new AttemptTimeline(attemptId, clock.getNanos(), stages, List.of(workerIds)));
  }

  synchronized void recordWorkerLoss(String workerId) {
    timeline.recordWorkerLoss(workerId);
  }

  synchronized void recordWorkerEnd(long endedAttemptId, int workerIndex) {
    if (endedAttemptId == attemptId) {
      runningWorkerIds[workerIndex] = null;
    }
  }

  /** An attempt that was not admitted does not count. */
  synchronized void recordRefusal() {
    attemptCount--;
  }

  void addUsageSource() {
    usageSourceCount.incrementAndGet();
  }

  void removeUsageSource() {
    if (usageSourceCount.decrementAndGet() == 0) {
      registry.addToStatistics(summarizeQuery());
      finalUsage.complete(null);
    }
  }

  private synchronized EndedQuery summarizeQuery() {
    CriticalPath path = timeline.tracePath(endNanos);
    String slowestWorkerId = path.findSlowestWorkerId();
    return new EndedQuery(
        sequenceId,
        template,
        getReportedTenant(),
        session.getScope(),
        state.equals("finished"),
        state.equals("failed"),
        endNanos - startNanos,
        cpuNanos,
        scannedRowCount,
        reusedRowCount,
        path.getTimes(),
        slowestWorkerId,
        path.getWorkerNanos(slowestWorkerId));
  }

  CompletableFuture<Void> awaitFinalUsage() {
    return finalUsage;
  }

  synchronized void addUsage(AttemptUsage previous, AttemptUsage current) {
    cpuNanos += current.cpuNanos() - previous.cpuNanos();
    scannedRowCount += current.scannedRowCount() - previous.scannedRowCount();
    reusedRowCount += current.reusedRowCount() - previous.reusedRowCount();
    memoryBytes += current.memoryBytes() - previous.memoryBytes();
    getTenantCounters().addUsage(previous, current, clock.getNanos());
  }

  /** Adds the times and profiles with which a worker ends its part of an attempt. */
  synchronized void addFinalReport(EndMessage message) {
    timeline.addReport(message, clock.getNanos());
    if (message.usage().attemptId() == attemptId && !stages.isEmpty()) {
      profiles = sumProfiles(profiles, message.profiles());
    }
  }

  /** Records the end of the query, and returns its elapsed time. */
  synchronized long recordEnd(@Nullable QueryException error) {
    endWait();
    hasEnded = true;
    endNanos = clock.getNanos();
    timeline.recordEnd(endNanos);
    sql = QuerySnapshot.truncateText(sql);
    if (error == null) {
      state = "finished";
    } else {
      recordError(error);
    }
    getTenantCounters().recordEnd(state.equals("failed"), endNanos);
    return endNanos - startNanos;
  }

  /** Returns the size of the stages' outlines and profiles, also of those that may still arrive. */
  synchronized long estimateStageBytes() {
    long bytes = timeline.estimateBytes();
    for (PlanVariant.StageOutline stage : stages) {
      bytes += STAGE_BYTES + (long) OPERATOR_BYTES * stage.operators().size();
    }
    return bytes;
  }

  /** Drops the stages of an ended query, apart from their count. */
  synchronized void dropStages() {
    stages = List.of();
    profiles = List.of();
    timeline.dropAttempts();
  }

  /** Records that the result of a finished query has not reached its client. */
  synchronized void recordDeliveryFailure(QueryException error) {
    if (state.equals("finished")) {
      recordError(error);
    }
  }

  private void recordError(QueryException error) {
    state = QueryTimeouts.isRequestedCancellation(error) ? "canceled" : "failed";
    sqlState = error.getSqlState().getCode();
    errorMessage = QuerySnapshot.truncateText(error.getMessage());
  }

  /** Returns the query's state without its stages. */
  synchronized QuerySnapshot takeSnapshot() {
    return createSnapshot(timeline, null);
  }

  /**
   * Returns the query's state with its stages.
   *
   * @param liveProfiles by node id, the profiles of the attempt {@code profiledAttemptId}
   */
  synchronized QuerySnapshot takeDetailedSnapshot(
      long profiledAttemptId, Map<String, AttemptProfile> liveProfiles) {
    // A worker that has ended meanwhile is already part of the sums.
    List<AttemptProfile> running =
        listRunningWorkerIds().stream()
            .map(workerId -> liveProfiles.getOrDefault(workerId, AttemptProfile.EMPTY))
            .filter(profile -> profiledAttemptId == attemptId && !profile.stages().isEmpty())
            .toList();
    List<StageProfile> sums =
        running.stream().map(AttemptProfile::stages).reduce(profiles, QueryRecord::sumProfiles);
    return createSnapshot(
        timeline.includeLiveProfiles(running),
        IntStream.range(0, stages.size())
            .mapToObj(stageId -> describeStage(stageId, sums, running))
            .toList());
  }

  private static List<StageProfile> sumProfiles(List<StageProfile> left, List<StageProfile> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return IntStream.range(0, left.size())
        .mapToObj(stageId -> left.get(stageId).mergeProfile(right.get(stageId)))
        .toList();
  }

  /** The first call counts the query as active for its tenant. */
  private TenantCounters getTenantCounters() {
    if (tenantCounters == null) {
      tenantCounters = registry.getTenants().startQuery(getReportedTenant());
    }
    return tenantCounters;
  }

  private List<String> listRunningWorkerIds() {
    return Arrays.stream(runningWorkerIds).filter(Objects::nonNull).toList();
  }

  private Instant convertTime(long nanos) {
    return Instant.EPOCH.plus(
        startEpochMicros + TimeUnit.NANOSECONDS.toMicros(nanos - startNanos), ChronoUnit.MICROS);
  }

  /** Omits the stages and the workers if {@code stageSnapshots} is null. */
  private QuerySnapshot createSnapshot(
      QueryTimeline measuredTimeline, @Nullable List<QuerySnapshot.StageSnapshot> stageSnapshots) {
    long nowNanos = hasEnded ? endNanos : clock.getNanos();
    CriticalPath path = measuredTimeline.tracePath(nowNanos);
    String slowestWorkerId = path.findSlowestWorkerId();
    long waitNanos = waitStartNanos == NOT_WAITING ? 0 : nowNanos - waitStartNanos;
    return new QuerySnapshot(
        getQueryId(),
        coordinatorId,
        convertTime(startNanos),
        hasEnded ? convertTime(endNanos) : null,
        session.user(),
        getReportedTenant(),
        state,
        QuerySnapshot.truncateText(sql),
        attemptCount,
        stageCount,
        instanceCount,
        (queuedNanos + waitNanos) / 1e6,
        cpuNanos / 1e6,
        (nowNanos - startNanos) / 1e6,
        scannedRowCount,
        estimatedRowCount,
        memoryBytes,
        sqlState,
        errorMessage,
        listRunningWorkerIds(),
        Objects.requireNonNullElse(stageSnapshots, List.of()),
        applicationName,
        traceparent,
        TimeReason.convertToMillis(path.getTimes()),
        slowestWorkerId,
        slowestWorkerId == null ? null : path.getWorkerNanos(slowestWorkerId) / 1e6,
        stageSnapshots == null ? List.of() : measuredTimeline.describeWorkers(path));
  }

  private QuerySnapshot.StageSnapshot describeStage(
      int stageId, List<StageProfile> sums, List<AttemptProfile> running) {
    Map<String, Integer> instanceCounts = new TreeMap<>();
    for (AttemptProfile worker : running) {
      worker
          .instanceCounts()
          .get(stageId)
          .forEach((reason, count) -> instanceCounts.merge(reason, count, Integer::sum));
    }
    PlanVariant.StageOutline stage = stages.get(stageId);
    StageProfile profile = sums.isEmpty() ? StageProfile.createEmpty(2) : sums.get(stageId);
    return new QuerySnapshot.StageSnapshot(
        stageId,
        stage.inputStageIds(),
        stage.operators(),
        sums.isEmpty()
            ? List.of()
            : Arrays.stream(profile.outputRowCounts()).skip(1).boxed().toList().reversed(),
        stage.isParallel() ? partitionCount : 1,
        profile.getOutputRowCount(),
        profile.getCpuMillis(),
        profile.getWaitMillis(),
        instanceCounts);
  }

  private void endWait() {
    if (waitStartNanos != NOT_WAITING) {
      long nowNanos = clock.getNanos();
      queuedNanos += nowNanos - waitStartNanos;
      getTenantCounters().addQueuedQueries(-1, nowNanos);
      waitStartNanos = NOT_WAITING;
    }
  }
}
