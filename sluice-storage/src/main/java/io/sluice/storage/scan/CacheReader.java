package io.sluice.storage.scan;

import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.cache.fill.WarmUp;
import io.sluice.storage.source.OwnedRows;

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
  public long getFileReadBytes() {
    return cache.getReadBytes();
  }

  @Override
  public long getStoredReadBytes() {
    return cache.getDiskReadBytes();
  }

  @Override
  public void setOwnership(OwnedRows rows) {
    cache.setOwnership(rows);
  }

  @Override
  public CacheStatus sampleStatus() {
    WarmUp warmUp = cache.getWarmUp();
    return new CacheStatus(
        warmUp.isLoading(),
        warmUp.isCompiling(),
        cache.getPreloadState(),
        cache.listHeldUnits(),
        warmUp.isReady(),
        warmUp.getFillShare());
  }
}
