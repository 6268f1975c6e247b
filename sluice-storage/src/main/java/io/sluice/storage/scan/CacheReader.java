package io.sluice.storage.scan;

import io.sluice.storage.cache.SegmentCache;

/** Reads tables through a worker's private cache. */
public record CacheReader(SegmentCache cache) implements TableReader {
  @Override
  public RunSource openSource(ScanRequest request, ReadHints hints, RunSink sink) {
    return new CacheRunSource(cache, request, hints, sink);
  }

  @Override
  public boolean canLocateRuns() {
    return cache.hasDiskTier();
  }

  @Override
  public long countReadBytes() {
    return cache.getReadBytes() + cache.getDiskReadBytes();
  }
}
