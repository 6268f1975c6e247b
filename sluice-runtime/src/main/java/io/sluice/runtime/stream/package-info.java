/**
 * Ordered, verified streams of frames between nodes, under credit.
 *
 * <p>A channel connects some senders with some receivers, with one stream for each pair. A sender
 * announces its backlog; the receiver reserves memory for it and grants cumulative byte credit. The
 * first small frames of a stream need no grant: they draw on a fixed allowance for each peer. The
 * last frame carries the stream's row count and checksum, and the receiver answers it, or ends the
 * stream early, with a close message. Control messages need no credit.
 */
package io.sluice.runtime.stream;
