package io.sluice.storage.cache.load;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.group.Segment;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The result of an attempt to run a {@link SegmentLoad}. */
public sealed interface LoadOutcome {
  /** The segments are cached. The caller releases one pin of each. */
  record Loaded(Collection<Segment> segments) implements LoadOutcome {}

  /**
   * A running load is in the way. The caller may try again when {@code end} completes. That has the
   * load's I/O error, if it has failed to read the same segments.
   */
  record Deferred(CompletableFuture<Optional<QueryException>> end) implements LoadOutcome {}

  /** The segments do not fit in memory. */
  record Refused() implements LoadOutcome {}
}
