package io.sluice.storage.scan;

import io.sluice.columnar.Value;
import io.sluice.storage.segment.SegmentKey;
import org.jspecify.annotations.Nullable;

/**
 * A segment that a scan reads.
 *
 * @param tenant the only tenant to read, wherever its rows are, or null for all rows of the segment
 */
record SegmentRequest(SegmentKey key, @Nullable Value tenant) {
  static final SegmentRequest WHOLE = new SegmentRequest(new SegmentKey.Whole(), null);
}
