/**
 * Keeps partial states out of the exchange before their final step.
 *
 * <p>Each partition spools its states with the <em>bucket</em> of their key's hash, and sends a
 * summary. The summaries yield a list of buckets, which is broadcast, and only the states of those
 * buckets are exchanged. A spool keeps the stages a tree, where a reply would be a cycle.
 *
 * <p>Below a top-N, the list has every group of the result, and the other states are dropped:
 * {@link io.sluice.execution.candidate.CandidateSelection} has the proof. Otherwise it has every
 * key with several states, and the others are finished in their partition: see {@link
 * io.sluice.execution.candidate.RepeatedKeys}. A collision of hashes only adds states to the
 * exchange.
 */
package io.sluice.execution.candidate;
