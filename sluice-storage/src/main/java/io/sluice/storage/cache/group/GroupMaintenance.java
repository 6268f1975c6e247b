package io.sluice.storage.cache.group;

import io.sluice.storage.source.Manifest;

/** The replacements of file groups that a table requests. Thread-safe. */
public interface GroupMaintenance {
  /** Starts examining the groups of {@code manifest} for merges. */
  void scheduleMerge(Manifest manifest);

  /** Starts replacing a {@code group} that can no longer be loaded by several. */
  void divideGroup(FileGroup group);

  /** Adds a copy of {@code source} to {@code table}, unless that has any of its parts. Blocks. */
  void transferGroup(FileGroup source, CachedTable table);
}
