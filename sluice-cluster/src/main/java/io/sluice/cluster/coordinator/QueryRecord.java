package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.QueryRequest;
import io.sluice.cluster.api.QuerySnapshot;
import io.sluice.cluster.api.SessionState;
import io.sluice.cluster.placement.Placement;
import io.sluice.cluster.placement.PlanForm;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.StageProfile;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state and usage of one query, which outlive it for monitoring. Thread-safe. */
final class QueryRecord {
  /** A finished query keeps this much of its text. */
  private static final int MAX_RETAINED_SQL_LENGTH = 8 << 10;

  private static final long NOT_WAITING = Long.MIN_VALUE;

  private final long sequenceId;
  private final SessionState session;
  private final Clock clock;
  private final long startNanos;

  private String sql;
  private String state = "queued";
  private @Nullable String tenant;
  private @Nullable String errorMessage;
  private boolean hasEnded;
  private long endNanos;
  private long waitStartNanos = NOT_WAITING;
  private long queuedNanos;
  private long estimatedRowCount;
  private long cpuNanos;
  private long scannedRowCount;
  private long memoryBytes;
  private int attemptCount;

  // These describe the latest attempt.
  private long attemptId;
  private List<PlanForm.StageOutline> stages = List.of();
  private List<StageProfile> profiles = List.of();
  private int partitionCount;
  private int instanceCount;
  private @Nullable String[] runningWorkerIds = {};

  /** What the registry has charged for the query. Confined to the query's mailbox. */
  long chargedBytes;

  QueryRecord(long sequenceId, QueryRequest request, Clock clock) {
    this.sequenceId = sequenceId;
    this.session = request.session();
    this.sql = request.sql();
    this.clock = clock;
    this.startNanos = clock.getNanos();
  }

  /** Returns the number of which {@code queryId} is the text form, or null if there is none. */
  static @Nullable Long parseQueryId(String queryId) {
    boolean isValid = queryId.length() == 16 && queryId.chars().allMatch(HexFormat::isHexDigit);
    return isValid ? HexFormat.fromHexDigitsToLong(queryId) : null;
  }

  long getSequenceId() {
    return sequenceId;
  }

  String getQueryId() {
    return HexFormat.of().toHexDigits(sequenceId);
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

  synchronized long getCpuNanos() {
    return cpuNanos;
  }

  /** Returns the time of the waits that have ended. */
  synchronized long getQueuedNanos() {
    return queuedNanos;
  }

  synchronized List<StageProfile> getProfiles() {
    return profiles;
  }

  synchronized void recordPlan(String chargedTenant, long rowCount) {
    tenant = chargedTenant;
    estimatedRowCount = rowCount;
  }

  synchronized void recordWait() {
    endWait();
    state = "queued";
    waitStartNanos = clock.getNanos();
  }

  synchronized void recordStart(long newAttemptId, Placement placement) {
    endWait();
    state = "running";
    attemptCount++;
    attemptId = newAttemptId;
    stages = placement.form().stages();
    profiles = List.of();
    partitionCount = placement.partitionCount();
    instanceCount = placement.form().countInstances(partitionCount);
    runningWorkerIds = new String[placement.shares().size()];
    Arrays.setAll(runningWorkerIds, index -> placement.shares().get(index).worker().getNodeId());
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

  synchronized void addUsage(AttemptUsage previous, AttemptUsage current) {
    cpuNanos += current.cpuNanos() - previous.cpuNanos();
    scannedRowCount += current.scannedRowCount() - previous.scannedRowCount();
    memoryBytes += current.memoryBytes() - previous.memoryBytes();
  }

  synchronized void addProfiles(long profiledAttemptId, List<StageProfile> workerProfiles) {
    if (profiledAttemptId != attemptId || workerProfiles.isEmpty()) {
      return;
    }
    List<StageProfile> sums = new ArrayList<>(workerProfiles);
    for (int stageId = 0; stageId < profiles.size(); stageId++) {
      sums.set(stageId, sums.get(stageId).mergeProfile(profiles.get(stageId)));
    }
    profiles = sums;
  }

  /** Records the end of the query, and returns its elapsed time. */
  synchronized long recordEnd(@Nullable QueryException error) {
    endWait();
    hasEnded = true;
    endNanos = clock.getNanos();
    if (sql.length() > MAX_RETAINED_SQL_LENGTH) {
      sql = sql.substring(0, MAX_RETAINED_SQL_LENGTH);
    }
    if (error == null) {
      state = "finished";
    } else {
      state = error.getSqlState() == SqlState.QUERY_CANCELED ? "canceled" : "failed";
      errorMessage = error.getMessage();
    }
    return endNanos - startNanos;
  }

  synchronized QuerySnapshot takeSnapshot(boolean includesStages) {
    long nowNanos = hasEnded ? endNanos : clock.getNanos();
    long waitNanos = waitStartNanos == NOT_WAITING ? 0 : nowNanos - waitStartNanos;
    return new QuerySnapshot(
        getQueryId(),
        session.user(),
        tenant != null ? tenant : Objects.requireNonNullElse(session.tenant(), session.user()),
        state,
        sql,
        attemptCount,
        stages.size(),
        instanceCount,
        (queuedNanos + waitNanos) / 1e6,
        cpuNanos / 1e6,
        (nowNanos - startNanos) / 1e6,
        scannedRowCount,
        estimatedRowCount,
        memoryBytes,
        errorMessage,
        Arrays.stream(runningWorkerIds).filter(Objects::nonNull).toList(),
        includesStages
            ? IntStream.range(0, stages.size()).mapToObj(this::describeStage).toList()
            : List.of());
  }

  private QuerySnapshot.StageSnapshot describeStage(int stageId) {
    PlanForm.StageOutline stage = stages.get(stageId);
    StageProfile profile = profiles.isEmpty() ? StageProfile.createEmpty(2) : profiles.get(stageId);
    return new QuerySnapshot.StageSnapshot(
        stageId,
        stage.inputStageIds(),
        stage.operators(),
        stage.isParallel() ? partitionCount : 1,
        profile.getOutputRowCount(),
        profile.getCpuMillis(),
        profile.getWaitMillis());
  }

  private void endWait() {
    if (waitStartNanos != NOT_WAITING) {
      queuedNanos += clock.getNanos() - waitStartNanos;
      waitStartNanos = NOT_WAITING;
    }
  }
}
