/**
 * The messages between coordinators and workers.
 *
 * <p>A node joins each coordinator and gets a session. The coordinator's probes renew the session,
 * and either side ends it when a message may have been lost, which ends all of its attempts. Within
 * a session, a worker answers every start message with exactly one end message, so a light query
 * costs two messages.
 */
package io.sluice.cluster.protocol;
