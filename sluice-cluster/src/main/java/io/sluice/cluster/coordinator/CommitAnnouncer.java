package io.sluice.cluster.coordinator;

import io.sluice.cluster.membership.Member;
import io.sluice.cluster.protocol.Procedure;
import io.sluice.cluster.protocol.RemoteCalls;
import io.sluice.storage.catalog.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes all coordinators refresh a table that one of them has written. A lost message only leaves
 * the change to the periodic refresh.
 */
record CommitAnnouncer(CoordinatorContext context, Catalog catalog, RemoteCalls calls) {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  void registerProcedures() {
    calls.registerProcedure(
        Procedure.ANNOUNCE_COMMIT,
        Runnable::run,
        (_, tableName) -> {
          var _ = catalog.refreshChangedTable(tableName);
          return CompletableFuture.completedFuture(true);
        });
  }

  void announceCommit(String tableName) {
    var _ = catalog.refreshChangedTable(tableName);
    for (Member peer : context.membership().getView().listPeerCoordinators()) {
      var _ =
          calls.callProcedure(
              peer.getAddress(),
              Procedure.ANNOUNCE_COMMIT,
              tableName,
              REPLY_TIMEOUT,
              Runnable::run);
    }
  }

  /** The second refresh names no table, and only publishes the result of the first. */
  CompletableFuture<?> awaitCommit(String tableName) {
    return catalog
        .refreshChangedTable(tableName)
        .thenCompose(_ -> catalog.refreshTables(List.of()));
  }
}
