package io.sluice.storage.segment;

import java.time.Duration;

/** What waits for the reply to a {@link PeerRequest}. */
public enum RequestPriority {
  /** A snapshot with new local files, which coordinators publish after this timeout anyway. */
  ARRIVAL(1, 5),

  /** A query or a merge. On a cold cluster, every worker has a queue of chunks to decode. */
  DEMAND(10, 5),

  /** Nothing. The other worker answers with the CPU time that its queries leave. */
  BACKGROUND(30, 20);

  private final Duration peerTimeout;
  private final Duration loadTimeout;

  RequestPriority(int peerTimeoutSeconds, int loadTimeoutSeconds) {
    this.peerTimeout = Duration.ofSeconds(peerTimeoutSeconds);
    this.loadTimeout = Duration.ofSeconds(loadTimeoutSeconds);
  }

  /** Returns the time after which a worker that has not answered gets no requests for a while. */
  public Duration getPeerTimeout() {
    return peerTimeout;
  }

  /** Returns how long a load waits for one reply before it continues without other workers. */
  Duration getLoadTimeout() {
    return loadTimeout;
  }
}
