package io.sluice.cluster.admission;

/** A sum of the charges of attempts on one worker. Not thread-safe. */
final class Load {
  long cpuNanos;
  long memoryBytes;
  int attemptCount;

  void addCharge(long addedNanos, long addedBytes, int addedCount) {
    cpuNanos += addedNanos;
    memoryBytes += addedBytes;
    attemptCount += addedCount;
  }
}
