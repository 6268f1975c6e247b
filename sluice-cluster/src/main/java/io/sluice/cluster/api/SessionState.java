package io.sluice.cluster.api;

import io.sluice.runtime.error.QueryException;
import io.sluice.sql.session.SessionContext;
import io.sluice.sql.session.StatementContext;
import io.sluice.storage.store.LocationRedactor;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a client's session that affects a query.
 *
 * @param tenant the only tenant whose rows and queries the session may see, or null for all
 * @param tenantBound whether the user is bound to {@code tenant} and cannot change it
 * @param partitionCount the partitions of every stage but the final one, or 0 for the planner's
 *     choice
 * @param statementTimeoutMillis the time after which the service cancels a query, or 0 for never
 * @param processId the value of {@code pg_backend_pid()}; 0 over HTTP
 * @param settings what {@code current_setting} returns, by lowercase name
 */
public record SessionState(
    String user,
    @Nullable String tenant,
    boolean tenantBound,
    ZoneId timeZone,
    int partitionCount,
    long statementTimeoutMillis,
    int processId,
    Map<String, String> settings,
    StatementContext statement)
    implements SessionContext {
  public static final String REUSE_SETTING = "sluice.reuse_partial_results";

  public boolean reusesPartialResults() {
    return !"off".equals(settings.get(REUSE_SETTING));
  }

  public SessionState(
      String user,
      @Nullable String tenant,
      boolean tenantBound,
      ZoneId timeZone,
      int partitionCount,
      long statementTimeoutMillis,
      int processId,
      Map<String, String> settings) {
    this(
        user,
        tenant,
        tenantBound,
        timeZone,
        partitionCount,
        statementTimeoutMillis,
        processId,
        settings,
        StatementContext.STANDALONE);
  }

  public SessionState withStatement(StatementContext context) {
    return new SessionState(
        user,
        tenant,
        tenantBound,
        timeZone,
        partitionCount,
        statementTimeoutMillis,
        processId,
        settings,
        context);
  }

  /** Returns the session without its settings and statement, which can retain much memory. */
  public SessionState withoutDetails() {
    return new SessionState(
        user,
        tenant,
        tenantBound,
        timeZone,
        partitionCount,
        statementTimeoutMillis,
        processId,
        Map.of());
  }

  /** Returns {@code failure} as this session may see it. */
  public QueryException redactFailure(QueryException failure) {
    if (tenant == null) {
      return failure;
    }
    QueryException redacted = LocationRedactor.redactFailure(failure);
    String genericMessage =
        switch (failure.getSqlState()) {
          // These can name any node, address or state directory.
          case CONNECTION_FAILURE -> "a node of the cluster, or a link between nodes, has failed";
          case INTERNAL_ERROR -> "internal error";
          case DISK_FULL -> "spill space is full";
          case IO_ERROR -> redacted.equals(failure) ? "I/O error on a node of the cluster" : null;
          default -> null;
        };
    return tenantBound && genericMessage != null
        ? new QueryException(failure.getSqlState(), genericMessage, failure)
        : redacted;
  }

  public AccessScope getScope() {
    return tenant == null ? AccessScope.UNRESTRICTED : new AccessScope(tenant, tenantBound);
  }
}
