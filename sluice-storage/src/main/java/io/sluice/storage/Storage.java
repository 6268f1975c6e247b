package io.sluice.storage;

import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.cache.SegmentCache;
import io.sluice.storage.catalog.DirectoryCatalog;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.LocalObjectStore;
import java.nio.file.Path;

/** A node's access to a data location: its catalog if it coordinates, its cache if it scans. */
public final class Storage {
  private final String location;
  private final Clock clock;
  private final FooterCache footers;
  private final SegmentCache segmentCache;

  /** Creates the storage of the local directory {@code location}. This reads nothing. */
  public Storage(String location, MemoryPool pool, Clock clock, IoExecutor ioExecutor) {
    this.location = Path.of(location).toAbsolutePath().normalize().toString();
    this.clock = clock;
    this.footers = new FooterCache(new LocalObjectStore(), pool);
    this.segmentCache = new SegmentCache(footers, pool, clock, ioExecutor);
  }

  /** Lists all tables and reads their footers. Blocks. */
  public DirectoryCatalog openCatalog(String tenantColumn) {
    return DirectoryCatalog.openCatalog(location, tenantColumn, footers, clock);
  }

  public SegmentCache getSegmentCache() {
    return segmentCache;
  }
}
