/**
 * Ordered, verified streams of frames between nodes, under credit.
 *
 * <p>A channel connects some senders with some receivers, with one stream for each pair. Credit is
 * a cumulative byte offset, which the receiver backs with memory. A sender without credit announces
 * its next frames, and progress needs only the grants that answer such announcements. Two optional
 * sources spare their round trips: the first frames of a stream draw on an allowance for each peer,
 * and a longer stream gets a window of credit ahead of its frames. The last frame carries the
 * stream's row count and checksum, and the receiver answers it, or ends the stream early, with a
 * close message. Control messages need no credit.
 */
package io.sluice.runtime.stream;
