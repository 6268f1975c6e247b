package io.sluice.cluster.worker;

import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.runtime.io.BlockingCalls;
import io.sluice.storage.store.CredentialRegistry;
import io.sluice.storage.store.CredentialSet;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Passes the credentials that a catalog vends from the coordinators to the workers. */
public record CredentialExchange(
    SessionManager sessions, RemoteCalls calls, CredentialRegistry registry) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Makes a coordinator answer the workers. */
  public void serveCredentials() {
    calls.registerProcedure(
        Procedure.FIND_CREDENTIAL,
        Runnable::run,
        (_, scope) ->
            CompletableFuture.completedFuture(
                registry.findLocalCredentials(scope).stream().toArray(CredentialSet[]::new)));
  }

  /** Makes a worker ask its coordinators. */
  public void connectRegistry() {
    registry.setRemoteSource(this::requestCredentials);
  }

  /**
   * Blocks until one coordinator has credentials that pass {@code filter}, or all calls have ended.
   */
  private Optional<CredentialSet> requestCredentials(
      String scope, Predicate<CredentialSet> filter) {
    CompletableFuture<Optional<CredentialSet>> result = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                sessions.getCoordinators().stream()
                    .map(coordinator ->
                        calls
                            .callProcedure(
                                coordinator,
                                Procedure.FIND_CREDENTIAL,
                                scope,
                                CALL_TIMEOUT,
                                Runnable::run)
                            .thenAccept(reply ->
                                reply
                                    .filter(found -> found.length > 0 && filter.test(found[0]))
                                    .ifPresent(found -> result.complete(Optional.of(found[0])))))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> result.complete(Optional.empty()));
    return BlockingCalls.awaitResult(result);
  }
}
