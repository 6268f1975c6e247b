package io.sluice.storage.cache;

import io.sluice.storage.segment.SegmentKey;
import java.util.Map;

/** The result of an attempt to load a {@link SegmentGroup}. */
public sealed interface LoadOutcome {
  /** The group is cached. The caller releases one pin of each segment. */
  record Loaded(Map<SegmentKey, Segment> segments) implements LoadOutcome {}

  /** A running load is in the way. The caller's retry action runs when a load ends. */
  record Deferred() implements LoadOutcome {}

  /** The group does not fit in memory. */
  record Refused() implements LoadOutcome {}
}
