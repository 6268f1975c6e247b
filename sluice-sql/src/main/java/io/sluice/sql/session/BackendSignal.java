package io.sluice.sql.session;

/**
 * A request to cancel the running statement of a client connection, or with {@code terminate} to
 * close that connection. The coordinator checks that the session may do so.
 */
public record BackendSignal(int processId, boolean terminate) {}
