package io.sluice.server.net;

/** Admits a number of events per second, in bursts of at most that number. Thread-safe. */
public final class TokenBucket {
  private final double eventsPerSecond;
  private double tokenCount;
  private long refillNanos;
  private boolean isStarted;

  public TokenBucket(double eventsPerSecond) {
    this.eventsPerSecond = eventsPerSecond;
    this.tokenCount = eventsPerSecond;
  }

  public synchronized boolean tryAcquire(long nowNanos) {
    long elapsedNanos = isStarted ? nowNanos - refillNanos : 0;
    if (elapsedNanos >= 0) {
      tokenCount = Math.min(eventsPerSecond, tokenCount + elapsedNanos * eventsPerSecond / 1e9);
      refillNanos = nowNanos;
      isStarted = true;
    }
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }
}
