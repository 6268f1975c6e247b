package io.sluice.storage.segment;

import java.time.Duration;

/** What waits for the reply to a {@link PeerRequest}. */
public enum RequestPriority {
  /** A snapshot with new local files, which coordinators publish after this timeout anyway. */
  ARRIVAL(1, -10),

  /** A query or a merge. On a cold cluster, every worker has a queue of chunks to decode. */
  DEMAND(10, 0),

  /** The disk fill, while queries miss the cache. It would starve beside them otherwise. */
  URGENT_FILL(30, 1),

  /**
   * Nothing. The other worker answers with the CPU time that its queries leave, so a timeout only
   * repeats the load later.
   */
  BACKGROUND(30, 0);

  private final Duration peerTimeout;
  private final Duration slack;

  RequestPriority(int peerTimeoutSeconds, int slackSeconds) {
    this.slack = Duration.ofSeconds(slackSeconds);
    this.peerTimeout = Duration.ofSeconds(peerTimeoutSeconds);
  }

  /** Returns whether the load is repeated later if the other worker has no memory for it. */
  public boolean isRepeatable() {
    return this == URGENT_FILL || this == BACKGROUND;
  }

  /** Returns the time from a request to its deadline. Earlier deadlines are answered first. */
  public Duration getSlack() {
    return slack;
  }

  /** Returns the time after which a worker that has not answered gets no requests for a while. */
  public Duration getPeerTimeout() {
    return peerTimeout;
  }
}
