package io.sluice.storage.segmentstore.page;

/** Whether a reader's pages are likely to be read again. */
public enum PageAccess {
  /** By a selective query. Such pages are the working set that the cache protects. */
  RECURRING,

  /** By a large scan or a compaction. Such pages are evicted first, and displace no others. */
  ONCE
}
