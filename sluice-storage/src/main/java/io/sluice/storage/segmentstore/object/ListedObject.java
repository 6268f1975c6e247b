package io.sluice.storage.segmentstore.object;

/**
 * An entry of a listing.
 *
 * @param creationMicros microseconds since 1970, on the store's clock
 */
public record ListedObject(ObjectKey key, long byteCount, long creationMicros) {}
