package io.sluice.storage.cache;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.segment.SliceRequest;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers other workers' requests for slices, decoding each column of a part once. It never waits
 * for another worker or for a load, so workers that request from each other cannot deadlock.
 * Thread-safe.
 */
public final class SliceServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SliceServer.class);

  /** Decoding one column of a part may take at most one part in this many of the pool. */
  private static final int PART_CAPACITY_DIVISOR = 2;

  private final SegmentCache cache;
  private final EvictionQueue queue;
  private final Map<CachedPart.Key, CachedPart> parts = new ConcurrentHashMap<>();

  /** An encoded slice, whose memory stays reserved until {@code releaseAction} runs. */
  public record Slice(byte[] content, Runnable releaseAction) {}

  SliceServer(SegmentCache cache, EvictionQueue queue) {
    this.cache = cache;
    this.queue = queue;
  }

  /** Returns the requested slice, or null if it does not fit or cannot be read. Blocks. */
  public @Nullable Slice createSlice(SourceSet sourceSet, SliceRequest request) {
    try (LoadBudget budget = new LoadBudget(queue, true)) {
      CachedSet set = cache.openSet(sourceSet);
      RowGroupIndex index = set.getIndex();
      int columnIndex = request.getColumnIndex(index.getLayout());
      if (request.part().getRowCount(index)
              * SegmentGroup.getScratchRowBytes(index, new int[] {columnIndex})
          > cache.getCapacityBytes() / PART_CAPACITY_DIVISOR) {
        return null;
      }
      CachedPart part = pinPart(new CachedPart.Key(set.getId(), request.part(), columnIndex));
      try {
        byte[] content = part.loadColumn(set.getData(), queue, budget).encodeSlice(request, budget);
        budget.detachBytes(content.length);
        return new Slice(content, () -> queue.release(content.length));
      } finally {
        part.releasePin();
      }
    } catch (QueryException failure) {
      // The requesting worker reads the files itself, and reports their errors to its query.
      LOGGER.debug("cannot supply a slice: {}", failure.getMessage());
      return null;
    }
  }

  private CachedPart pinPart(CachedPart.Key key) {
    return parts.compute(
        key,
        (_, known) ->
            known != null && known.tryPin()
                ? known
                : new CachedPart(key, evicted -> parts.remove(key, evicted)));
  }
}
