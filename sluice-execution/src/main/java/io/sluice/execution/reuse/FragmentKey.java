package io.sluice.execution.reuse;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.storage.catalog.Split;
import java.util.List;

/**
 * Everything besides a span's rows on which the span's state depends.
 *
 * @param timePosition the scan column whose range predicates all rows of a span satisfy, or -1
 * @param parameters those that the fragment uses outside these predicates and its {@link
 *     TimeConditions}; one is the tenant
 * @param joinedVersions the rows of each of the fragment's other scans
 */
record FragmentKey(
    FragmentDefinition definition,
    int timePosition,
    List<Value> parameters,
    FormatSettings settings,
    List<List<Split.Version>> joinedVersions) {
  private static final int BYTES_PER_OBJECT = 64;

  /**
   * Returns whether the states may go to disk. A record is deleted with its facts only, so it must
   * have no values of other tables.
   */
  boolean isStorable() {
    return joinedVersions.isEmpty();
  }

  /** Returns the name of a storable key on disk. */
  byte[] computeDigest() {
    return Digests.computeDigest(
        List.of(definition.getDigest(), timePosition, parameters, settings));
  }

  long estimateRetainedBytes() {
    long byteCount = definition.estimateRetainedBytes() + estimateRetainedBytes(parameters);
    for (List<Split.Version> versions : joinedVersions) {
      byteCount += (long) BYTES_PER_OBJECT * versions.size();
    }
    return byteCount;
  }

  static long estimateRetainedBytes(List<Value> values) {
    long byteCount = 0;
    for (Value value : values) {
      byteCount += BYTES_PER_OBJECT + (value instanceof Value.Bytes(byte[] b) ? b.length : 0);
    }
    return byteCount;
  }
}
