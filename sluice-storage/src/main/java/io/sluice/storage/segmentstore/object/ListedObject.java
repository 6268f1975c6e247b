package io.sluice.storage.segmentstore.object;

/** An entry of a listing. It has no time, because nothing may rely on the store's clock. */
public record ListedObject(ObjectKey key, long byteCount) {}
