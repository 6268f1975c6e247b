package io.sluice.storage.scan;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the segments that the scans of one query have requested on a worker. Thread-safe. */
public final class ScanCounters {
  private final AtomicLong hitCount = new AtomicLong();
  private final AtomicLong missCount = new AtomicLong();

  /** Returns the requests that memory has served. */
  public long getHitCount() {
    return hitCount.get();
  }

  /** Returns the requests that have had to read the disk tier or the files. */
  public long getMissCount() {
    return missCount.get();
  }

  public void addRequests(long addedHitCount, long addedMissCount) {
    hitCount.addAndGet(addedHitCount);
    missCount.addAndGet(addedMissCount);
  }
}
