package io.sluice.storage.segmentstore.page;

/** Names a value that the {@link PageCache} can hold, and tells how to get it. */
public sealed interface CacheRequest<T> permits PageRequest, ValueRequest {
  /** Requests with equal keys have equivalent values. */
  Object key();
}
