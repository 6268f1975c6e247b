package io.sluice.bench.fault;

import java.time.Instant;
import java.util.Map;

/** What one process held at one time. A resource that was not measured has no value. */
public record ResourceSample(Instant time, String nodeId, long pid, Map<Resource, Long> values) {
  /** A resource, with the growth that counts as noise. */
  public enum Resource {
    RESIDENT_BYTES(32 << 20),
    /** The live heap, less what the pool has reserved. */
    UNRESERVED_HEAP_BYTES(16 << 20),
    /** What queries have reserved. Its minimum counts, because running queries only add to it. */
    QUERY_MEMORY_BYTES(16 << 20),
    THREADS(2),
    DESCRIPTORS(16),
    DISK_CACHE_BYTES(64 << 20),
    SPILL_BYTES(64 << 20);

    final long tolerance;

    Resource(long tolerance) {
      this.tolerance = tolerance;
    }
  }

  /** Returns the sample as a line of tab-separated values. */
  public String formatLine() {
    StringBuilder line = new StringBuilder(time + "\t" + nodeId + "\t" + pid);
    values.forEach((resource, value) -> line.append("\t" + resource + "=" + value));
    return line.toString();
  }
}
