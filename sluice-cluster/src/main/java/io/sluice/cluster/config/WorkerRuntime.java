package io.sluice.cluster.config;

import io.sluice.execution.exchange.ExchangeService;
import io.sluice.execution.reuse.Precomputer;
import io.sluice.execution.reuse.StateCache;
import io.sluice.execution.spill.SpillSpace;
import io.sluice.runtime.io.DiskProbe;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.scheduler.Scheduler;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.scan.TableReader;

/** The services that a node needs in addition to its {@link NodeRuntime} to be a worker. */
public record WorkerRuntime(
    Scheduler scheduler,
    IoExecutor ioExecutor,
    ExchangeService exchanges,
    SpillSpace spillSpace,
    DiskProbe diskProbe,
    TableReader tableReader,
    SegmentCache segmentCache,
    StateCache stateCache,
    Precomputer precomputer) {
  /** Links both caches, so that no node has results that outlive their rows. */
  public WorkerRuntime {
    segmentCache.getEraser().setDerivedCache(stateCache);
  }
}
