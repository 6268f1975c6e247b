package io.sluice.cluster.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_stat_activity}.
 *
 * @param state as in PostgreSQL, such as {@code active} or {@code idle in transaction}
 * @param sql the running statement, or an empty string
 * @param queryStartTime the start of the running or the last query
 */
public record BackendSnapshot(
    int processId,
    String user,
    String applicationName,
    String clientAddress,
    int clientPort,
    Instant startTime,
    String state,
    String sql,
    @Nullable Instant queryStartTime) {
  public BackendSnapshot withSql(String newSql) {
    return new BackendSnapshot(
        processId,
        user,
        applicationName,
        clientAddress,
        clientPort,
        startTime,
        state,
        newSql,
        queryStartTime);
  }
}
