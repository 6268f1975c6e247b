package io.sluice.cluster.api;

import io.sluice.sql.session.SessionContext;
import org.jspecify.annotations.Nullable;

/**
 * Determines whose queries and connections a session may see and stop.
 *
 * @param tenant the session's tenant, or null if it is unrestricted
 * @param isBound whether the session's user is bound to {@code tenant}
 */
public record AccessScope(@Nullable String tenant, boolean isBound) {
  public static final AccessScope UNRESTRICTED = new AccessScope(null, false);

  /**
   * Returns whether this scope has access to the work of {@code owner}. A service user's connection
   * serves many tenants in turn, so no bound user has access to it.
   */
  public boolean includesScope(AccessScope owner) {
    return tenant == null
        || (!tenant.equals(SessionContext.UNDETERMINED_TENANT)
            && tenant.equals(owner.tenant)
            && (owner.isBound || !isBound));
  }
}
