/**
 * The PostgreSQL wire protocol, versions 3.0 and 3.2.
 *
 * <p>{@code PostgresConnection} frames messages and runs one {@code Operation} at a time on the
 * channel's event loop. {@code StartupProtocol} negotiates TLS and authenticates; {@code
 * QueryProtocol} then handles simple and extended queries, both through {@code Portal}s. All state
 * of a connection is confined to its event loop.
 */
package io.sluice.server.postgres;
