package io.sluice.cluster.worker;

import io.sluice.cluster.protocol.AttemptProfile;
import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.cluster.protocol.Signal;
import io.sluice.execution.reuse.FragmentUsage;
import io.sluice.execution.reuse.StateCache;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.cache.resource.StateStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Answers the coordinators' requests for measurements and for the relay of signals. */
public record WorkerProcedures(
    SessionManager sessions,
    RemoteCalls calls,
    StateCache stateCache,
    @Nullable StateStore stateStore) {
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(2);

  public void registerProcedures(Executor backgroundExecutor) {
    calls.registerProcedure(Procedure.PROFILE_ATTEMPT, backgroundExecutor, this::profileAttempt);
    calls.registerProcedure(Procedure.RELAY_SIGNAL, Runnable::run, this::relaySignal);
    calls.registerProcedure(
        Procedure.LIST_FRAGMENTS,
        backgroundExecutor,
        (_, maxCount) ->
            CompletableFuture.completedFuture(
                stateCache.listFragments(stateStore, maxCount).toArray(FragmentUsage[]::new)));
  }

  private CompletableFuture<AttemptProfile> profileAttempt(
      NodeAddress coordinator, long attemptId) {
    CoordinatorSession session = sessions.findSession(coordinator);
    WorkerAttempt attempt = session == null ? null : session.findAttempt(attemptId);
    return CompletableFuture.completedFuture(
        attempt == null ? AttemptProfile.EMPTY : attempt.measureStages());
  }

  private CompletableFuture<Boolean> relaySignal(NodeAddress sender, Signal.Delivery delivery) {
    return RemoteCalls.awaitAnyTrue(
        sessions.getCoordinators().stream()
            .filter(coordinator -> !coordinator.equals(sender))
            .map(coordinator ->
                calls.callProcedure(
                    coordinator, Procedure.APPLY_SIGNAL, delivery, RELAY_TIMEOUT, Runnable::run))
            .toList());
  }
}
