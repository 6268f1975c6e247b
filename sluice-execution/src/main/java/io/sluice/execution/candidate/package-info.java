/**
 * Discards partial states before their exchange if their group cannot be among the top N by a count
 * or a sum. {@link io.sluice.execution.candidate.CandidateSearch} has the proof.
 */
package io.sluice.execution.candidate;
