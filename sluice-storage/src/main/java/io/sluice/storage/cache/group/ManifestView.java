package io.sluice.storage.cache.group;

import io.sluice.storage.source.Manifest;
import java.util.List;

/** Views of file groups that together hold each row of {@code manifest} exactly once. */
public record ManifestView(Manifest manifest, List<GroupView> views) {
  /**
   * Returns whether no group has been retired. An outdated manifest view is still correct, but
   * cold.
   */
  public boolean isCurrent() {
    for (int index = 0; index < views.size(); index++) {
      if (views.get(index).getGroup().isRetired()) {
        return false;
      }
    }
    return true;
  }
}
