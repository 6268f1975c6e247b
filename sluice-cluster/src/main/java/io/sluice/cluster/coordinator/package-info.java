/**
 * Runs the queries of one coordinator's clients.
 *
 * <p>Each query has three nested state machines. A {@code QueryExecution} plans a statement, holds
 * its tenant's slot and talks to its client. Its {@code AttemptSupervisor} begins attempts on one
 * snapshot, as {@code RetryPolicy} and {@code HedgePolicy} allow, and each {@code Attempt} talks to
 * its workers. Every timeout has a {@code MailboxTimer} of its own.
 *
 * <p>All of them handle their events through one {@code Mailbox} for each query, on the thread that
 * delivers the event, so there is no coordinator thread and no lock shared by all queries.
 */
package io.sluice.cluster.coordinator;
