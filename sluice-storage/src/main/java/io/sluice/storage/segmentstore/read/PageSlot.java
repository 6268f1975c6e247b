package io.sluice.storage.segmentstore.read;

import io.sluice.storage.segmentstore.page.CacheRequest;
import io.sluice.storage.segmentstore.page.Page;
import org.jspecify.annotations.Nullable;

/** A request with the page that last satisfied it, which saves the next lookup. Thread-safe. */
final class PageSlot<T> {
  final CacheRequest<T> request;

  /** It is not pinned, and may have been evicted. */
  volatile @Nullable Page<T> page;

  PageSlot(CacheRequest<T> request) {
    this.request = request;
  }
}
