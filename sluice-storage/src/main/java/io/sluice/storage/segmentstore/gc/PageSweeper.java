package io.sluice.storage.segmentstore.gc;

import io.sluice.storage.segmentstore.object.ListedObject;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.segmentstore.page.PageKey;
import io.sluice.storage.segmentstore.page.TieredPageCache;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Drops a worker's pages of the objects that have left the store. */
public record PageSweeper(SegmentStore store, TieredPageCache pages) {
  /** Blocks. It holds the listing of one prefix at a time. */
  public void sweepPages() {
    Set<ObjectKey> deleted = new HashSet<>(pages.listObjects());
    List<String> prefixes =
        deleted.stream()
            .map(key -> key.path().substring(0, key.path().lastIndexOf('/') + 1))
            .distinct()
            .toList();
    for (String prefix : prefixes) {
      store.listObjects(prefix).stream().map(ListedObject::key).forEach(deleted::remove);
    }
    deleted.forEach(pages::deleteDiskObject);
    pages.evictPages(key -> key instanceof PageKey page && deleted.contains(page.object()));
  }
}
