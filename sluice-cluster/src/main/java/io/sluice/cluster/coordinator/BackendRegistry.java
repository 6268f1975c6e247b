package io.sluice.cluster.coordinator;

import io.sluice.cluster.api.AccessScope;
import io.sluice.cluster.api.Backend;
import io.sluice.cluster.api.BackendSnapshot;
import io.sluice.cluster.protocol.Signal;
import io.sluice.columnar.VectorHasher;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The PostgreSQL connections of a coordinator, by process id. Thread-safe. */
final class BackendRegistry {
  private final Map<Integer, Backend> backends = new ConcurrentHashMap<>();
  private final AtomicLong randomState;

  BackendRegistry(long seed) {
    this.randomState = new AtomicLong(seed);
  }

  /** Returns a random positive id, so that coordinators need no agreement to avoid each other's. */
  int registerBackend(Backend backend) {
    while (true) {
      int processId =
          (int) VectorHasher.hashLong(randomState.incrementAndGet()) & Integer.MAX_VALUE;
      if (processId != 0 && backends.putIfAbsent(processId, backend) == null) {
        return processId;
      }
    }
  }

  void unregisterBackend(int processId) {
    backends.remove(processId);
  }

  List<BackendSnapshot> listBackends(AccessScope requester) {
    return backends.values().stream()
        .filter(backend -> requester.includesScope(backend.getSessionState().getScope()))
        .map(Backend::takeSnapshot)
        .toList();
  }

  /** Applies a signal for a backend, and returns whether its target is here and accessible. */
  boolean applySignal(Signal signal) {
    Backend backend = backends.get((int) signal.targetId());
    if (backend == null
        || !signal.requester().includesScope(backend.getSessionState().getScope())
        || (signal.secretKey() != null && !backend.matchesSecretKey(signal.secretKey()))) {
      return false;
    }
    if (signal.kind() == Signal.Kind.TERMINATE_BACKEND) {
      backend.terminateSession();
    } else {
      backend.cancelStatement();
    }
    return true;
  }
}
