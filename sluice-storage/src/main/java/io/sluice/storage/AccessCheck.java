package io.sluice.storage;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.S3Config;
import java.util.Collection;
import java.util.List;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Tests this process's credentials by listing the tables of the remote data locations. */
public final class AccessCheck {
  private AccessCheck() {}

  /**
   * Throws a {@link QueryException} if a node could not use one of {@code locations}. A coordinator
   * must list them to serve them. A worker outlasts an outage, and lists nothing, so only a
   * rejected key or token counts for it.
   */
  public static void checkLocations(
      Collection<String> locations, S3Config s3Config, boolean isCoordinator) {
    try (RoutingObjectStore store = new RoutingObjectStore(List.of(), s3Config)) {
      for (String location : locations.stream().map(Storage::normalizeLocation).toList()) {
        try {
          listTables(location, store, isCoordinator);
        } catch (QueryException failure) {
          if (isCoordinator
              || isKeyRejected(failure)
              || ObjectStore.isConfigurationRejected(failure)) {
            throw failure;
          }
        }
      }
    }
  }

  /** S3 answers {@code AccessDenied} to a valid key that lacks a permission. */
  private static boolean isKeyRejected(QueryException failure) {
    return failure.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE
        && !(failure.getCause() instanceof S3Exception response
            && "AccessDenied".equals(response.awsErrorDetails().errorCode()));
  }

  private static void listTables(String location, RoutingObjectStore store, boolean isCoordinator) {
    if (location.startsWith(RestCatalogClient.SCHEME_PREFIX)) {
      if (isCoordinator) {
        try (RestCatalogClient client = new RestCatalogClient(location, "", store)) {
          var _ = client.listTableNames();
        }
      }
    } else if (store.isRemote(location)) {
      var _ = store.listDirectories(location);
    }
  }
}
