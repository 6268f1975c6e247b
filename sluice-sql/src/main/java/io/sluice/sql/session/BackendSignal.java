package io.sluice.sql.session;

import io.sluice.columnar.Value;
import org.jspecify.annotations.Nullable;

/**
 * A request to cancel the running statements of client connections, or with {@code terminate} to
 * close those connections. The coordinator checks that the session may do so.
 *
 * @param processId null if the rows of the plan are the process ids
 * @param omitsMissing whether a process id without a connection gives no row, instead of FALSE
 */
public record BackendSignal(@Nullable Value processId, boolean terminate, boolean omitsMissing) {}
