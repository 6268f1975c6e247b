package io.sluice.cluster.worker;

import io.sluice.cluster.api.NodeMonitor;
import io.sluice.cluster.config.NodeRuntime;
import io.sluice.cluster.config.NodeSettings;
import io.sluice.cluster.config.TenantPolicy;
import io.sluice.cluster.config.WorkerRuntime;
import io.sluice.cluster.protocol.Assignment;
import io.sluice.cluster.protocol.AttemptControlMessage;
import io.sluice.cluster.protocol.AttemptUsage;
import io.sluice.cluster.protocol.CostClass;
import io.sluice.cluster.protocol.DeliveryMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.GrantMessage;
import io.sluice.cluster.protocol.ReserveMessage;
import io.sluice.cluster.protocol.ResourceDemand;
import io.sluice.cluster.protocol.RevokeMessage;
import io.sluice.cluster.protocol.ServiceTimes;
import io.sluice.cluster.protocol.StartMessage;
import io.sluice.cluster.protocol.TenantSlotMessage;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import io.sluice.storage.segment.DictionaryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Handles the coordinators' requests to reserve, start and stop attempts. Thread-safe. */
public final class Worker {
  private final NodeSettings settings;
  private final NodeRuntime runtime;
  private final WorkerRuntime services;
  private final SessionManager sessions;
  private final AdmissionControl admission;
  private final BacklogPacer pacer;
  private final StallMonitor stallMonitor;
  private final LongAdder startedInstanceCount = new LongAdder();
  private final LongAdder refusalCount = new LongAdder();
  private final LongAdder revocationCount = new LongAdder();
  private final LongAdder abortCount = new LongAdder();

  private final class ReservationEvents implements AttemptReservation.Listener {
    private final CoordinatorSession session;
    private final long attemptId;

    ReservationEvents(CoordinatorSession session, long attemptId) {
      this.session = session;
      this.attemptId = attemptId;
    }

    @Override
    public void handleGrant() {
      sendGrant(session, new GrantMessage(attemptId));
    }

    @Override
    public void handleRevocation() {
      revocationCount.increment();
      session.sendMessage(Transport.CONTROL_PRIORITY, new RevokeMessage(attemptId));
    }
  }

  public Worker(
      NodeSettings settings, NodeRuntime runtime, WorkerRuntime services, SessionManager sessions) {
    this.settings = settings;
    this.runtime = runtime;
    this.services = services;
    this.sessions = sessions;
    sessions.watchDisk(services.diskProbe());
    sessions.reportServiceTimes(() ->
        new ServiceTimes(
            services.scheduler().measureRunTimes(),
            services.segmentCache().getDiskReadNanos(),
            services.segmentCache().getDiskReadCount()));
    this.admission = new AdmissionControl(settings, runtime);
    this.pacer = new BacklogPacer(runtime.clock(), services.scheduler().getThreadCount());
    this.stallMonitor = new StallMonitor(runtime.eventLoop());
    services.scheduler().setTenantWeights(settings.tenants().weights());
  }

  public void setTenantPolicy(TenantPolicy policy) {
    services.scheduler().setTenantWeights(policy.weights());
    admission.setTenantPolicy(policy);
  }

  public void registerHandlers() {
    runtime.transport().registerHandler(StartMessage.TYPE, this::handleStart);
    runtime.transport().registerHandler(ReserveMessage.TYPE, this::handleReserve);
    runtime.transport().registerHandler(TenantSlotMessage.TYPE, this::handleTenantSlot);
    runtime.transport().registerHandler(AttemptControlMessage.TYPE, this::handleControl);
    runtime.transport().registerHandler(DeliveryMessage.TYPE, this::handleDelivery);
  }

  public List<NodeMonitor.Metric> collectMetrics() {
    List<NodeMonitor.Metric> metrics = new ArrayList<>(collectServiceMetrics());
    for (DictionaryEvent event : DictionaryEvent.values()) {
      metrics.add(
          new NodeMonitor.Metric(
              "sluice_dictionary_" + event.name().toLowerCase(Locale.ROOT) + "_total",
              "Work on the dictionaries that a tenant's segments share.",
              event.getCount()));
    }
    for (FastPath path : FastPath.values()) {
      metrics.add(
          new NodeMonitor.Metric(
              "sluice_path_" + path.name().toLowerCase(Locale.ROOT) + "_total",
              "Uses of a specialized path of execution.",
              (double) path.getUseCount()));
    }
    return metrics;
  }

  private List<NodeMonitor.Metric> collectServiceMetrics() {
    return List.of(
        new NodeMonitor.Metric(
            "sluice_started_instances_total",
            "Stage instances started.",
            startedInstanceCount.doubleValue()),
        new NodeMonitor.Metric(
            "sluice_admission_refusals_total",
            "Attempts that had to queue for memory.",
            refusalCount.doubleValue()),
        new NodeMonitor.Metric(
            "sluice_admission_queue_length",
            "Reservations that wait here.",
            admission.getWaitingCount()),
        new NodeMonitor.Metric(
            "sluice_memory_revocations_total",
            "Attempts that were asked to queue again or to spool their results.",
            revocationCount.doubleValue()),
        new NodeMonitor.Metric(
            "sluice_memory_aborts_total",
            "Attempts that were aborted because a revocation timed out.",
            abortCount.doubleValue()),
        new NodeMonitor.Metric(
            "sluice_storage_read_bytes_total",
            "Bytes read from the tables' files.",
            (double) services.segmentCache().getReadBytes()),
        new NodeMonitor.Metric(
            "sluice_cache_file_groups",
            "File groups in the segment cache.",
            services.segmentCache().countGroups()),
        new NodeMonitor.Metric(
            "sluice_disk_cache_bytes",
            "Bytes in the disk tier.",
            (double) services.segmentCache().getDiskBytes()),
        new NodeMonitor.Metric(
            "sluice_disk_cache_read_bytes_total",
            "Bytes read from the disk tier.",
            (double) services.segmentCache().getDiskReadBytes()),
        new NodeMonitor.Metric(
            "sluice_copied_bytes_total",
            "Bytes of disk records and dictionaries copied from other workers.",
            (double) services.segmentCache().getDiskFill().getCopiedBytes()),
        new NodeMonitor.Metric(
            "sluice_scanned_extracts_total",
            "Extracts that scans have read because their rows were not stored yet.",
            (double) services.segmentCache().getLoader().getScannedExtractCount()),
        new NodeMonitor.Metric(
            "sluice_reused_rows_total",
            "Rows whose cached partial results were merged instead of scanning them.",
            (double) services.stateCache().getReusedRowCount()),
        new NodeMonitor.Metric(
            "sluice_partial_result_bytes",
            "Bytes of cached partial results and join tables.",
            (double) services.stateCache().getReservedBytes()),
        new NodeMonitor.Metric(
            "sluice_stored_state_bytes",
            "Bytes of partial results in the disk tier.",
            (double) services.segmentCache().getStoredStateBytes()),
        new NodeMonitor.Metric(
            "sluice_precomputed_rows_total",
            "Rows that were aggregated in the background for recurring queries.",
            (double) services.precomputer().getAggregatedRowCount()),
        new NodeMonitor.Metric(
            "sluice_spill_bytes",
            "Bytes in spill files.",
            (double) services.spillSpace().getUsedBytes()));
  }

  NodeSettings getSettings() {
    return settings;
  }

  WorkerRuntime getServices() {
    return services;
  }

  StallMonitor getStallMonitor() {
    return stallMonitor;
  }

  Clock getClock() {
    return runtime.clock();
  }

  void recordInstanceStarts(int count) {
    startedInstanceCount.add(count);
    sessions.addLiveInstances(count);
  }

  void recordAbort() {
    abortCount.increment();
  }

  void recordInstanceEnd() {
    sessions.addLiveInstances(-1);
  }

  /** A message of an ended session is dropped; its coordinator learns of the end by itself. */
  private @Nullable CoordinatorSession findSession(NodeAddress coordinator, long sessionId) {
    CoordinatorSession session = sessions.findSession(coordinator);
    return session != null && session.getSessionId() == sessionId ? session : null;
  }

  private void handleStart(NodeAddress coordinator, StartMessage message) {
    CoordinatorSession session = findSession(coordinator, message.getSessionId());
    if (session == null) {
      return;
    }
    Assignment assignment = message.readAssignment(session.getDecoder());
    long attemptId = assignment.attempt().attemptId();
    AttemptReservation reservation = tryAdmitAttempt(session, assignment);
    if (reservation == null) {
      refusalCount.increment();
      AttemptUsage usage = AttemptUsage.createEmpty(attemptId, assignment.workerIndex());
      session.sendMessage(
          Transport.CONTROL_PRIORITY, new EndMessage(usage, new EndMessage.Refused(), List.of()));
      return;
    }
    WorkerAttempt attempt =
        new WorkerAttempt(this, session, assignment, message.getEncodedBytes(), reservation);

    session.addAttempt(attemptId, attempt);
    ResourceDemand demand = assignment.demand();
    long delayNanos =
        demand.costClass() == CostClass.SHORT
            ? pacer.computeStartDelayNanos(assignment.attempt().tenant(), demand.isBacklogged())
            : 0;
    if (delayNanos > 0) {
      runtime.eventLoop().scheduleAction(delayNanos, attempt::startInstances);
    } else {
      attempt.startInstances();
    }
  }

  private @Nullable AttemptReservation tryAdmitAttempt(
      CoordinatorSession session, Assignment assignment) {
    if (session.takeReservation(assignment.attempt().attemptId())
        instanceof AttemptReservation granted) {
      return granted;
    }
    AttemptReservation reservation =
        admission.createAttemptReservation(
            assignment.attempt().tenant(),
            assignment.demand(),
            new ReservationEvents(session, assignment.attempt().attemptId()));
    return reservation.tryAcquire() ? reservation : null;
  }

  private void handleReserve(NodeAddress coordinator, ReserveMessage message) {
    CoordinatorSession session = findSession(coordinator, message.sessionId());
    if (session != null) {

      session.addReservation(
          message.attemptId(),
          admission.createAttemptReservation(
              message.tenant(),
              message.demand(),
              new ReservationEvents(session, message.attemptId())));
    }
  }

  private void handleTenantSlot(NodeAddress coordinator, TenantSlotMessage message) {
    CoordinatorSession session = findSession(coordinator, message.sessionId());
    if (session != null) {
      Runnable grantAction = () -> sendGrant(session, new GrantMessage(message.reservationId()));
      session.addReservation(
          message.reservationId(),
          admission.createTenantSlot(message.tenant(), message.isHeld(), grantAction));
    }
  }

  /** A local grant starts an attempt whose end may grant the next, so each leaves the stack. */
  private void sendGrant(CoordinatorSession session, GrantMessage grant) {
    runtime.eventLoop().execute(() -> session.sendMessage(Transport.CONTROL_PRIORITY, grant));
  }

  private void handleDelivery(NodeAddress coordinator, DeliveryMessage message) {
    if (sessions.findSession(coordinator) instanceof CoordinatorSession session
        && session.findAttempt(message.attemptId()) instanceof WorkerAttempt attempt) {
      attempt.recordDelivery(message.isClientBlocked());
    }
  }

  private void handleControl(NodeAddress coordinator, AttemptControlMessage message) {
    CoordinatorSession session = sessions.findSession(coordinator);
    if (session == null) {
      return;
    }
    if (message.isCancel()) {
      session.cancelWork(message.attemptId());
      return;
    }
    WorkerAttempt attempt = session.findAttempt(message.attemptId());
    if (attempt != null) {
      attempt.grantResultCredit(message.chunkCredit());
    }
  }
}
