package io.sluice.storage.segment;

/** A small key that is equal for two segments only if equal row numbers mean equal rows. */
public interface SegmentIdentity {
  SegmentKey key();
}
