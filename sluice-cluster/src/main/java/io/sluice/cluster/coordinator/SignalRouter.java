package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.Signal;
import io.sluice.cluster.protocol.SignalMessage;
import io.sluice.cluster.protocol.SignalReplyMessage;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Applies a signal here or, if its target is not here, on all other coordinators. Thread-safe. */
final class SignalRouter {
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record PendingSignal(
      CompletableFuture<Boolean> outcome, AtomicInteger missingReplyCount) {}

  private final CoordinatorContext context;
  private final Map<Long, PendingSignal> pendingSignals = new ConcurrentHashMap<>();

  SignalRouter(CoordinatorContext context) {
    this.context = context;
  }

  void registerHandlers() {
    Transport transport = context.runtime().transport();
    transport.registerHandler(
        SignalMessage.TYPE,
        (sender, message) ->
            transport.send(
                sender,
                new SignalReplyMessage(message.requestId(), applySignal(message.signal()))));
    transport.registerHandler(SignalReplyMessage.TYPE, (_, reply) -> handleReply(reply));
  }

  /** Returns whether some coordinator applied {@code signal}. */
  CompletableFuture<Boolean> routeSignal(Signal signal) {
    if (applySignal(signal)) {
      return CompletableFuture.completedFuture(true);
    }
    List<Member> peers =
        context.membership().getView().members().stream()
            .filter(member -> member.getDescription().role().isCoordinator() && !member.isLocal())
            .toList();
    if (peers.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    long requestId = context.allocateId();
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    pendingSignals.put(requestId, new PendingSignal(outcome, new AtomicInteger(peers.size())));
    Timer.Timeout timeout =
        context
            .runtime()
            .eventLoop()
            .scheduleAction(REPLY_TIMEOUT_NANOS, () -> outcome.complete(false));
    peers.forEach(peer -> peer.sendMessage(new SignalMessage(requestId, signal)));
    return outcome.whenComplete((_, _) -> {
      timeout.cancel();
      pendingSignals.remove(requestId);
    });
  }

  private void handleReply(SignalReplyMessage reply) {
    PendingSignal pending = pendingSignals.get(reply.requestId());
    if (pending != null
        && (reply.wasApplied() || pending.missingReplyCount.decrementAndGet() == 0)) {
      pending.outcome.complete(reply.wasApplied());
    }
  }

  private boolean applySignal(Signal signal) {
    if (signal.kind() != Signal.Kind.CANCEL_QUERY) {
      return context.backends().applySignal(signal);
    }
    QueryExecution execution = context.queries().findExecution(signal.targetId());
    if (execution == null
        || !signal.requester().includesScope(execution.getRecord().getSession().getScope())) {
      return false;
    }
    execution.cancelQuery(
        new QueryException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    return true;
  }
}
