package io.sluice.storage.segment;

import io.sluice.columnar.Value;

/** Identifies a segment within its source set. */
public sealed interface SegmentKey {
  /** All rows of one tenant, which may be NULL. */
  record Tenant(Value tenant) implements SegmentKey {}

  /** The rows of the tenants in one bucket that are too small for segments of their own. */
  record Remainder(int bucket) implements SegmentKey {}

  /** All rows of a set that is not clustered by tenant. */
  record Whole() implements SegmentKey {}
}
