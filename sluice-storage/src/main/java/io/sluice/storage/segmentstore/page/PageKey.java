package io.sluice.storage.segmentstore.page;

import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.ObjectKey;

/**
 * A range of an object that is read, verified, cached and evicted as a whole.
 *
 * @param checksum the result of {@link Checksums} for the range, which its writer has recorded
 */
public record PageKey(ObjectKey object, long offset, int length, long checksum) {
  public long getEndOffset() {
    return offset + length;
  }
}
