package io.sluice.cluster.worker;

import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.storage.store.CredentialRegistry;
import io.sluice.storage.store.VendedCredential;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Passes the credentials that a catalog vends from the coordinators to the workers. */
public record CredentialExchange(
    SessionManager sessions, RemoteCalls calls, CredentialRegistry registry) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Makes a coordinator answer the workers. */
  public void serveCredentials() {
    calls.registerProcedure(
        Procedure.FIND_CREDENTIAL,
        Runnable::run,
        (_, location) ->
            CompletableFuture.completedFuture(
                registry.findLocalCredential(location).stream().toArray(VendedCredential[]::new)));
  }

  /** Makes a worker ask its coordinators. */
  public void connectRegistry() {
    registry.setRemoteSource(this::requestCredential);
  }

  /** Blocks until one coordinator has a credential, or all calls have ended. */
  private Optional<VendedCredential> requestCredential(String location) {
    CompletableFuture<Optional<VendedCredential>> result = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                sessions.getCoordinators().stream()
                    .map(coordinator ->
                        calls
                            .callProcedure(
                                coordinator,
                                Procedure.FIND_CREDENTIAL,
                                location,
                                CALL_TIMEOUT,
                                Runnable::run)
                            .thenAccept(reply ->
                                reply
                                    .filter(found -> found.length > 0)
                                    .ifPresent(found -> result.complete(Optional.of(found[0])))))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> result.complete(Optional.empty()));
    return result.join();
  }
}
