package io.sluice.cluster.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.cluster.api.InstanceWait;
import io.sluice.cluster.config.WorkerRuntime;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.AttemptDefinition;
import io.sluice.cluster.protocol.AttemptProfile;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.CompiledPlan;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ResultDefinition;
import io.sluice.cluster.protocol.StageProfile;
import io.sluice.cluster.protocol.WorkerTimes;
import io.sluice.execution.exchange.PartitionPlacement;
import io.sluice.execution.exchange.QueryExchanges;
import io.sluice.execution.operator.Driver;
import io.sluice.execution.operator.InstanceId;
import io.sluice.execution.operator.InstanceListener;
import io.sluice.execution.operator.InstanceProfile;
import io.sluice.execution.operator.OperatorTree;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.operator.VirtualTableRows;
import io.sluice.execution.reuse.BlockIndexLookup;
import io.sluice.execution.reuse.JoinTableLookup;
import io.sluice.execution.reuse.MappingLookup;
import io.sluice.execution.reuse.Precomputer;
import io.sluice.execution.reuse.StateCache;
import io.sluice.execution.scan.BlockIndex;
import io.sluice.execution.scan.ScanInputs;
import io.sluice.execution.spill.SpillContext;
import io.sluice.expression.DictionaryMapping;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import io.sluice.runtime.scheduler.TaskStatus;
import io.sluice.runtime.scheduler.WaitReason;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.scan.TableReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The instances of one attempt on this worker. Thread-safe.
 *
 * <p>The first failure, cancellation or completed result decides the outcome and cancels all
 * instances. The setup and each instance count in {@code openCount}; whichever ends last releases
 * the attempt's resources and sends its only end message.
 */
final class WorkerAttempt implements InstanceListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerAttempt.class);
  private static final EndMessage.Outcome STOPPED = new EndMessage.Stopped();

  /** An attempt that was expected to be short is measured once it has used this much CPU time. */
  private static final long PROFILING_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long IDLE_DELAY_NANOS = 500_000_000;

  /** A network thread sets up at most this many instances, or streams, itself. */
  private static final int MAX_INLINE_SETUP_SIZE = 128;

  private final Worker worker;

  private final CoordinatorSession session;
  private final Assignment assignment;
  private final int messageBytes;
  private final long startNanos;
  private final AttemptDefinition attempt;
  private final AttemptReservation reservation;
  private final QueryMemory memory;
  private final MemoryAccount planMemory;
  private final TaskGroup taskGroup;
  private final StallDetector stallDetector;
  private final ScanInputs scanInputs;
  private final @Nullable ResultSender resultSender;

  /** Written by the setup. */
  private volatile @Nullable QueryExchanges exchanges;

  // Confined to the thread that handles the session's probes.
  private long reportedCpuNanos;
  private long reportedStepCount;

  @GuardedBy("this")
  private long reportedReadBytes;

  // Confined to the thread that calls countIoWaitTick.
  private long tickCpuNanos;
  private int ioWaitTickCount;

  @GuardedBy("this")
  private List<Driver> drivers = List.of();

  @GuardedBy("this")
  private int openCount = 1;

  @GuardedBy("this")
  private EndMessage.@Nullable Outcome outcome;

  WorkerAttempt(
      Worker worker,
      CoordinatorSession session,
      Assignment assignment,
      int messageBytes,
      AttemptReservation reservation) {
    this.worker = worker;
    this.session = session;
    this.assignment = assignment;
    this.messageBytes = messageBytes;
    this.startNanos = worker.getClock().getNanos();
    this.attempt = assignment.attempt();
    this.reservation = reservation;
    this.memory = reservation.getMemory();
    this.planMemory = memory.createAccount();
    this.taskGroup = worker.getServices().scheduler().createGroup(attempt.tenant());
    taskGroup.setInitialCpuNanos(attempt.initialCpuNanos());

    if (attempt.isLight()) {
      taskGroup.markLight();
    }
    if (assignment.demand().isWide()) {
      taskGroup.markWide();
    }
    this.stallDetector =
        new StallDetector(taskGroup, worker.getClock(), this::waitsOnlyForOtherNodes);
    this.scanInputs =
        new ScanInputs(
            worker.getServices().tableReader(),
            assignment.splits(),
            worker.getServices().scheduler().getThreadCount(),
            TimeUnit.SECONDS.toNanos(assignment.attempt().priorSeconds()));
    ResultDefinition result = assignment.result();
    this.resultSender =
        result == null
            ? null
            : new ResultSender(session, attempt, result, taskGroup, memory.createAccount());
  }

  /** Creates the instances: at once if there are few, and otherwise on a compute thread. */
  void startInstances() {
    reservation.setAttempt(this);
    worker.getStallMonitor().addDetector(stallDetector);
    if (assignment.demand().isBacklogged()) {
      taskGroup.markBacklogged();
    }
    CompiledPlan plan = attempt.plan().findCompiledPlan();
    if (plan != null
        && plan.operatorTrees().size()
                * Math.max(
                    attempt.workers().size(), attempt.partitionCount() / attempt.workers().size())
            <= MAX_INLINE_SETUP_SIZE) {
      runSetup();
      return;
    }
    taskGroup
        .createTask(_ -> {
          if (plan == null
              && attempt.plan().isLarge()
              && !isStopped()
              && !taskGroup.tryStartLongStep()) {
            return TaskStatus.YIELDED;
          }
          runSetup();
          return TaskStatus.FINISHED;
        })
        .wake();
  }

  void cancelAttempt() {
    stopInstances(STOPPED);
  }

  /** Ends the attempt because others need its memory. */
  void abortAttempt() {
    if (stopInstances(new EndMessage.Refused())) {
      worker.recordAbort();
    }
  }

  void recordDelivery(boolean isClientBlocked) {
    reservation.recordDelivery(isClientBlocked);
  }

  /** Returns whether the attempt cannot continue, because its client has stopped reading. */
  boolean waitsForClient() {
    return reservation.isClientStalled() && isIdle();
  }

  long getTotalCpuNanos() {
    return taskGroup.getTotalCpuNanos();
  }

  void grantResultCredit(long chunkCredit) {
    if (resultSender != null) {
      resultSender.grantCredit(chunkCredit);
    }
  }

  void setRemoteCpuNanos(long cpuNanos) {
    taskGroup.setRemoteCpuNanos(cpuNanos);
  }

  boolean usesWorker(NodeAddress address) {
    return attempt.workers().contains(address);
  }

  /** Adds the parked instances to {@code waits}. */
  synchronized void collectWaits(List<InstanceWait> waits) {
    CompiledPlan plan = attempt.plan().findCompiledPlan();
    for (Driver driver : drivers) {
      WaitReason reason = driver.getWaitReason();
      if (plan != null && reason != null) {
        waits.add(
            InstanceWait.create(attempt.attemptId(), plan.plan(), driver.getInstanceId(), reason));
      }
    }
  }

  /**
   * Adds the attempt's usage to {@code progress} unless it has only waited for its client or for
   * other nodes since the last report.
   */
  void reportProgress(List<AttemptUsage> progress) {
    long cpuNanos = taskGroup.getCpuNanos();
    AttemptUsage.Activity activity = pollActivity();
    if (cpuNanos != reportedCpuNanos
        || activity != AttemptUsage.Activity.WAITING
        || !(stallDetector.isStalled() || mayWaitForExtracts())) {
      if (reportedCpuNanos < PROFILING_THRESHOLD_NANOS && cpuNanos >= PROFILING_THRESHOLD_NANOS) {
        startProfiles();
        if (exchanges instanceof QueryExchanges opened) {
          // A stage that sends only at its end would learn of a cut only then, in each attempt.
          opened.probeLinks();
        }
      }
      reportedCpuNanos = cpuNanos;

      progress.add(measureUsage(memory.getReservedBytes(), activity));
    }
  }

  /** Returns the measurements so far. An attempt that was not measured is from now on. */
  AttemptProfile measureStages() {
    CompiledPlan plan = attempt.plan().findCompiledPlan();
    return plan == null ? AttemptProfile.EMPTY : measureDrivers(plan, startProfiles());
  }

  private AttemptProfile measureDrivers(CompiledPlan plan, List<Driver> measuredDrivers) {
    return AttemptProfile.measureDrivers(
        plan,
        measuredDrivers,
        measureUsage(0, AttemptUsage.Activity.WAITING),
        measureTimes(measuredDrivers));
  }

  private WorkerTimes measureTimes(List<Driver> measuredDrivers) {
    return WorkerTimes.measureDrivers(worker.getClock().getNanos() - startNanos, measuredDrivers);
  }

  private synchronized List<Driver> startProfiles() {
    drivers.forEach(driver -> driver.startProfile(worker.getClock()));
    return drivers;
  }

  /** The checks stop while all attempts are stalled, and this one may have continued since. */
  void resumeStallChecks() {
    if (!stallDetector.isStalled()) {
      worker.getStallMonitor().resumeChecks();
    }
  }

  /** Returns whether it has long been waiting for its client or for a consumer on another node. */
  boolean isIdle() {
    return stallDetector.getStalledNanos() > IDLE_DELAY_NANOS
        && (hasWaitReason(WaitReason.RESULT_CREDIT)
            || hasWaitReason(WaitReason.EXCHANGE_CREDIT)
            || hasWaitReason(WaitReason.EXCHANGE_ACKNOWLEDGEMENT));
  }

  /** Returns for how many consecutive ticks the attempt has waited for I/O without any CPU time. */
  int countIoWaitTick() {
    long cpuNanos = taskGroup.getCpuNanos();
    boolean waitsForIo =
        cpuNanos == tickCpuNanos
            && !stallDetector.isStalled()
            && (hasWaitReason(WaitReason.SPILL) || hasWaitReason(WaitReason.STORAGE_READ));
    tickCpuNanos = cpuNanos;
    ioWaitTickCount = waitsForIo ? ioWaitTickCount + 1 : 0;
    return ioWaitTickCount;
  }

  @Override
  public void handleInstanceEnd(Driver driver, @Nullable QueryException failure) {
    worker.recordInstanceEnd();
    if (failure != null) {
      failAttempt(failure);
    } else if (resultSender != null) {
      EndMessage.Completed completion = resultSender.getCompletion();
      if (completion != null) {
        stopInstances(completion);
      }
    }
    releaseOpenCount();
  }

  /** CPU time shows no progress, because a read that times out and is repeated takes some too. */
  private AttemptUsage.Activity pollActivity() {
    boolean hasRead = scanInputs.getReadProgress().pollProgress();
    boolean isInAdvancingQueue = pollWorkerReads() && scanInputs.getReadProgress().hasQueuedTasks();
    if (pollInstanceProgress() || hasRead || taskGroup.hasQueuedTasks()) {
      return AttemptUsage.Activity.PROGRESSING;
    }
    // The other query that computes a partial result waits only for storage.
    boolean waitsForOtherQuery = hasWaitReason(WaitReason.PARTIAL_RESULT);
    if ((waitsForOtherQuery || hasWaitReason(WaitReason.STORAGE_READ))
        && worker.getServices().segmentCache().hasStalledRead()) {
      return AttemptUsage.Activity.WAITING_FOR_STALLED_READ;
    }
    return waitsForOtherQuery || isInAdvancingQueue || scanInputs.getReadProgress().waitsForGrant()
        ? AttemptUsage.Activity.PROGRESSING
        : AttemptUsage.Activity.WAITING;
  }

  /** Returns whether the worker has read any file or disk record since the last call. */
  private synchronized boolean pollWorkerReads() {
    long previousBytes = reportedReadBytes;
    TableReader reader = worker.getServices().tableReader();
    reportedReadBytes = reader.getFileReadBytes() + reader.getStoredReadBytes();
    return reportedReadBytes != previousBytes;
  }

  /** Returns whether an instance has run a step since the last call, is in one, or needs memory. */
  private synchronized boolean pollInstanceProgress() {
    boolean isWorking = drivers.isEmpty();
    long stepCount = 0;
    for (Driver driver : drivers) {
      WaitReason reason = driver.getWaitReason();
      isWorking |= !driver.hasEnded() && (reason == null || reason == WaitReason.MEMORY);
      stepCount += driver.getStepCount();
    }
    isWorking |= stepCount != reportedStepCount;
    reportedStepCount = stepCount;
    return isWorking;
  }

  private synchronized boolean isRunnable() {
    return drivers.isEmpty()
        || taskGroup.hasQueuedTasks()
        || drivers.stream()
            .filter(driver -> !driver.hasEnded())
            .map(Driver::getWaitReason)
            .anyMatch(reason ->
                reason == null || reason == WaitReason.MEMORY || reason == WaitReason.SPILL);
  }

  private boolean mayWaitForExtracts() {
    return worker.getServices().segmentCache().getLoader().waitsForPeers()
        && hasWaitReason(WaitReason.STORAGE_READ);
  }

  private synchronized boolean waitsOnlyForOtherNodes() {
    int waitingCount = 0;
    for (Driver driver : drivers) {
      WaitReason reason = driver.getWaitReason();
      if (reason != null && !reason.isLocalResource()) {
        waitingCount++;
      }
    }
    return waitingCount >= openCount;
  }

  private synchronized boolean hasWaitReason(WaitReason reason) {
    return drivers.stream().anyMatch(driver -> driver.getWaitReason() == reason);
  }

  private synchronized boolean isStopped() {
    return outcome != null;
  }

  private void runSetup() {
    try {
      // The attempt keeps its plan and manifests alive after the session's dictionary has dropped
      // them.
      planMemory.reserve(
          Math.max(
              messageBytes, attempt.plan().estimateSentBytes() + attempt.countParameterBytes()));
      List<Driver> newDrivers = createDrivers(attempt.plan().compilePlan(ResultSinkOperator::new));
      worker.recordInstanceStarts(newDrivers.size());
      boolean isStopped;
      synchronized (this) {
        drivers = newDrivers;
        openCount += newDrivers.size();
        isStopped = isStopped();
      }
      newDrivers.forEach(
          isStopped
              ? Driver::cancel
              : exchanges == null ? Driver::start : exchanges::startInstance);
    } catch (RuntimeException | Error failure) {
      failAttempt(QueryException.wrapFailure(failure));
    }
    releaseOpenCount();
  }

  private List<Driver> createDrivers(CompiledPlan plan) {
    QueryContext query = createQueryContext(plan);
    if (plan.isSingleStage()) {
      return List.of(createDriver(plan, query, InstanceId.createSingle(0)));
    }
    PartitionPlacement placement =
        new PartitionPlacement(
            attempt.workers(),
            attempt.partitionCount(),
            attempt.maxReaderCount(),
            0,
            attempt.scans(),
            attempt.hashShares());
    exchanges =
        worker
            .getServices()
            .exchanges()
            .openExchanges(
                attempt.attemptId(), plan.exchanges(), placement, query, this::failAttempt);
    List<Driver> newDrivers = new ArrayList<>();
    for (InstanceId instanceId : exchanges.getInstances()) {
      newDrivers.add(createDriver(plan, query, instanceId));
    }
    return newDrivers;
  }

  private QueryContext createQueryContext(CompiledPlan plan) {
    WorkerRuntime services = worker.getServices();
    QueryContext query =
        new QueryContext(
            attempt.parameters(),
            attempt.formatSettings(),
            memory,
            taskGroup,
            services.ioExecutor());
    query.registerService(ScanInputs.class, scanInputs);
    query.registerService(
        BlockIndex.Cache.class, new BlockIndexLookup(services.stateCache(), taskGroup.getTenant()));
    query.registerService(
        DictionaryMapping.Cache.class, new MappingLookup(services.stateCache(), query));
    query.registerService(
        JoinTableLookup.class, new JoinTableLookup(services.stateCache(), taskGroup.getTenant()));
    if (attempt.reusesPartialResults()) {
      query.registerService(StateCache.class, services.stateCache());
      query.registerService(Precomputer.class, services.precomputer());
    }
    long maxSpillBytes = worker.getSettings().limits().maxSpillBytes();
    query.registerService(
        SpillContext.class, services.spillSpace().createContext(memory, taskGroup, maxSpillBytes));
    if (resultSender != null) {
      query.registerService(ResultSender.class, resultSender);
    }
    ResultDefinition result = assignment.result();
    if (result != null && !result.virtualRows().isEmpty()) {
      query.registerService(
          VirtualTableRows.class, result.decodeVirtualRows(plan.plan(), planMemory));
    }
    return query;
  }

  private Driver createDriver(CompiledPlan plan, QueryContext query, InstanceId instanceId) {
    OperatorTree tree = plan.operatorTrees().get(instanceId.stageId());
    InstanceProfile profile =
        attempt.isProfiled() ? new InstanceProfile(tree, worker.getClock()) : null;
    Driver driver = new Driver(tree, query, instanceId, this, profile);
    driver.startTimer(worker.getClock(), startNanos);
    return driver;
  }

  void failAttempt(QueryException failure) {
    if (stopInstances(new EndMessage.Failed(failure))
        && failure.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("Attempt {} failed", Long.toHexString(attempt.attemptId()), failure);
    }
  }

  /** Decides the outcome unless it is decided, and returns whether this call did so. */
  private boolean stopInstances(EndMessage.Outcome newOutcome) {
    List<Driver> runningDrivers;
    synchronized (this) {
      if (outcome != null) {
        return false;
      }
      outcome = newOutcome;
      runningDrivers = drivers;
    }
    if (runningDrivers.size() != 1 || !(newOutcome instanceof EndMessage.Completed)) {
      taskGroup.expediteTasks();
      runningDrivers.forEach(Driver::cancel);
    }
    return true;
  }

  private void releaseOpenCount() {
    EndMessage.Outcome finalOutcome;
    List<Driver> endedDrivers;
    synchronized (this) {
      if (--openCount > 0) {
        return;
      }
      finalOutcome = Objects.requireNonNullElse(outcome, STOPPED);
      outcome = finalOutcome;
      endedDrivers = drivers;
    }
    if (exchanges != null) {
      exchanges.close();
    }
    planMemory.releaseAll();
    reservation.releaseResources();
    worker.getStallMonitor().removeDetector(stallDetector);
    // The end of a result must not overtake its chunks.
    int priority =
        finalOutcome instanceof EndMessage.Completed
            ? taskGroup.getPriority()
            : Transport.CONTROL_PRIORITY;
    session.endAttempt(
        priority,
        new EndMessage(
            measureUsage(0, AttemptUsage.Activity.WAITING),
            finalOutcome,
            sumProfiles(endedDrivers),
            measureTimes(endedDrivers),
            resultSender == null ? () -> {} : resultSender::releaseLastChunk));
  }

  private AttemptUsage measureUsage(long memoryBytes, AttemptUsage.Activity activity) {
    return new AttemptUsage(
        attempt.attemptId(),
        assignment.workerIndex(),
        taskGroup.getCpuNanos(),
        scanInputs.getScannedRowCount(),
        scanInputs.getReusedRowCount(),
        scanInputs.getCounters().getHitCount(),
        scanInputs.getCounters().getMissCount(),
        memoryBytes,
        activity,
        memory.getPeakBytes(),
        activity == AttemptUsage.Activity.PROGRESSING && isRunnable());
  }

  private List<StageProfile> sumProfiles(List<Driver> endedDrivers) {
    CompiledPlan plan = attempt.plan().findCompiledPlan();
    boolean isProfiled =
        attempt.isProfiled()
            || (!endedDrivers.isEmpty() && endedDrivers.getFirst().getProfile() != null);
    return isProfiled && plan != null ? measureDrivers(plan, endedDrivers).stages() : List.of();
  }
}
