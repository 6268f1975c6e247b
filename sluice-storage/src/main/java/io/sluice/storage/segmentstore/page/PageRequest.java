package io.sluice.storage.segmentstore.page;

/** A page and how to decode it. */
public record PageRequest<T>(PageKey key, PageDecoder<T> decoder) implements CacheRequest<T> {}
