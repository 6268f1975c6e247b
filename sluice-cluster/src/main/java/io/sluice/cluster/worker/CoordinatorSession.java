package io.sluice.cluster.worker;

import io.sluice.cluster.protocol.DrainBarrierMessage;
import io.sluice.cluster.protocol.EndMessage;
import io.sluice.cluster.protocol.ProbeMessage;
import io.sluice.cluster.protocol.StartDecoder;
import io.sluice.runtime.scheduler.PriorityLevels;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What a node holds for one session with a coordinator. Thread-safe.
 *
 * <p>Work is added to a map before {@code isClosed} is read, and {@link #closeSession} writes that
 * flag before it reads the maps, so no work outlives the session.
 */
final class CoordinatorSession {
  private final Transport transport;
  private final NodeAddress coordinator;
  private final NodeAddress joinTarget;
  private final long sessionId;
  private final StartDecoder decoder = new StartDecoder();
  private final Map<Long, WorkerAttempt> attempts = new ConcurrentHashMap<>();
  private final Map<Long, Reservation> reservations = new ConcurrentHashMap<>();
  private final AtomicInteger silentTickCount = new AtomicInteger();
  private final AtomicLong removedAttemptCount = new AtomicLong();
  private final AtomicLong queuedEndCount = new AtomicLong();
  private final AtomicLong acknowledgedEndCount = new AtomicLong();
  private final AtomicReference<CacheMonitor.@Nullable State> answeredState =
      new AtomicReference<>();
  private volatile boolean isDelayed;
  private volatile boolean isClosed;

  CoordinatorSession(
      Transport transport, NodeAddress coordinator, NodeAddress joinTarget, long sessionId) {
    this.transport = transport;
    this.coordinator = coordinator;
    this.joinTarget = joinTarget;
    this.sessionId = sessionId;
  }

  NodeAddress getJoinTarget() {
    return joinTarget;
  }

  long getSessionId() {
    return sessionId;
  }

  StartDecoder getDecoder() {
    return decoder;
  }

  /** Sends {@code message}, unless the session has ended. */
  void sendMessage(int priority, Message message) {
    if (isClosed) {
      message.handleDequeue();
    } else {
      transport.send(coordinator, priority, message);
    }
  }

  void addAttempt(long attemptId, WorkerAttempt attempt) {
    attempts.put(attemptId, attempt);
    if (isClosed) {
      attempt.cancelAttempt();
    }
  }

  @Nullable WorkerAttempt findAttempt(long attemptId) {
    return attempts.get(attemptId);
  }

  Collection<WorkerAttempt> getAttempts() {
    return attempts.values();
  }

  /** Removes the attempt that {@code message} ends, and sends the message. */
  void endAttempt(int priority, EndMessage message) {
    removedAttemptCount.incrementAndGet();
    attempts.remove(message.usage().attemptId());
    sendMessage(priority, message);
    queuedEndCount.incrementAndGet();
  }

  /** Requests an acknowledgment of the queued end messages, unless all have one. */
  void sendDrainBarrier() {
    long endCount = queuedEndCount.get();
    if (endCount > acknowledgedEndCount.get()) {
      // With the lowest priority, the barrier overtakes no message.
      sendMessage(PriorityLevels.LOWEST, new DrainBarrierMessage(sessionId, endCount, false));
    }
  }

  void recordAcknowledgment(long endCount) {
    acknowledgedEndCount.accumulateAndGet(endCount, Math::max);
  }

  /** Returns whether a removed attempt's result may still be in the link's queue or socket. */
  boolean hasUnacknowledgedEnds() {
    return acknowledgedEndCount.get() < removedAttemptCount.get();
  }

  /** Queues {@code reservation}, and holds it until it is taken or the session ends. */
  void addReservation(long reservationId, Reservation reservation) {
    reservations.put(reservationId, reservation);
    reservation.enqueueRequest();
    if (isClosed) {
      reservation.releaseResources();
    }
  }

  @Nullable Reservation takeReservation(long reservationId) {
    return reservations.isEmpty() ? null : reservations.remove(reservationId);
  }

  /** Cancels the attempt or the reservation with {@code id}, if there is one. */
  void cancelWork(long id) {
    Reservation reservation = takeReservation(id);
    if (reservation != null) {
      reservation.releaseResources();
    }
    WorkerAttempt attempt = attempts.get(id);
    if (attempt != null) {
      attempt.cancelAttempt();
    }
  }

  boolean isIdle() {
    return attempts.isEmpty() && reservations.isEmpty();
  }

  /** Returns whether the session holds no work but attempts that wait for their clients. */
  boolean isClientBlocked() {
    return reservations.isEmpty()
        && !hasUnacknowledgedEnds()
        && attempts.values().stream().allMatch(WorkerAttempt::waitsForClient);
  }

  /** Returns the verdict of the latest probe; see {@link ProbeMessage#isDelayed}. */
  boolean isDelayed() {
    return isDelayed;
  }

  void setDelayed(boolean delayed) {
    isDelayed = delayed;
  }

  void setAnsweredState(CacheMonitor.State state) {
    answeredState.set(state);
  }

  /** Returns, once, the state of the cache with which the latest probe was answered. */
  CacheMonitor.@Nullable State takeAnsweredState() {
    return answeredState.getAndSet(null);
  }

  void renewLease() {
    silentTickCount.set(0);
  }

  /** Returns the ticks since the last renewal, including this one. */
  int recordTick() {
    return silentTickCount.incrementAndGet();
  }

  void closeSession() {
    isClosed = true;
    reservations.keySet().forEach(this::cancelWork);
    attempts.values().forEach(WorkerAttempt::cancelAttempt);
  }
}
