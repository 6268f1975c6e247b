/**
 * Runs the queries of one coordinator's clients.
 *
 * <p>A {@code QueryExecution} plans a statement and talks to its client. Its {@code
 * AttemptSupervisor} places, retries and hedges attempts, and each {@code Attempt} talks to its
 * workers. All three handle their events through one {@code Mailbox} for each query, on the thread
 * that delivers the event, so there is no coordinator thread and no lock shared by all queries.
 */
package io.sluice.cluster.coordinator;
