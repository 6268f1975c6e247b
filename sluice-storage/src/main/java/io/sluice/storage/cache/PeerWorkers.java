package io.sluice.storage.cache;

import io.sluice.storage.segment.SliceSource;
import io.sluice.storage.source.SourceSet;
import org.jspecify.annotations.Nullable;

/** The workers that divide the decoding of files in arrival order among them. Thread-safe. */
@FunctionalInterface
public interface PeerWorkers {
  /** Returns the source of slices of {@code set}, or null if this worker decodes all of it. */
  @Nullable SliceSource findSliceSource(SourceSet set);
}
