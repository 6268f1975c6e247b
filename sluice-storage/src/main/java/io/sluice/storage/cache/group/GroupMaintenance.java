package io.sluice.storage.cache.group;

import io.sluice.storage.source.DeletedRows;
import io.sluice.storage.source.Manifest;
import java.util.Map;

/** The replacements of file groups that a table requests. Thread-safe. */
public interface GroupMaintenance {
  /** Starts examining the groups of {@code manifest} for merges. */
  void scheduleMerge(Manifest manifest);

  /** Starts replacing a {@code group} that can no longer be loaded by several. */
  void divideGroup(FileGroup group);

  /** Starts evicting a retired {@code group}, and deleting its records. */
  void discardGroup(FileGroup group);

  /**
   * Notes that a view of {@code group} masks rows of its parts, which are the keys of {@code
   * deletesById}.
   */
  void recordDeletes(FileGroup group, Map<Long, DeletedRows> deletesById);

  /** Adds a copy of {@code source} to {@code table}, unless that has any of its parts. Blocks. */
  void transferGroup(FileGroup source, CachedTable table);
}
