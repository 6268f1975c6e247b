package io.sluice.server.net;

import java.util.concurrent.atomic.LongAdder;

/** Counts a node's waits for its clients to read. Thread-safe. */
public final class ClientWaits {
  private final LongAdder startCount = new LongAdder();
  private final LongAdder endCount = new LongAdder();

  public void startWait() {
    startCount.increment();
  }

  public void endWait() {
    endCount.increment();
  }

  public long countCurrentWaits() {
    return startCount.sum() - endCount.sum();
  }

  /** Returns a count that grows while any client reads. */
  public long countTransitions() {
    return startCount.sum() + endCount.sum();
  }
}
