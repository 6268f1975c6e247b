package io.sluice.storage.segmentstore.format;

import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects the content of one data object, without copying it. */
public final class ObjectWriter {
  private final long objectId;
  private final List<ByteBuffer> content = new ArrayList<>();
  private long byteCount;

  public ObjectWriter(long objectId) {
    this.objectId = objectId;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Appends the remaining {@code bytes}, and returns their location and checksum. */
  public Extent appendExtent(ByteBuffer bytes) {
    Extent extent = Extent.describeBytes(objectId, byteCount, bytes);
    appendBytes(bytes);
    return extent;
  }

  /** Writes the object, unless it is empty. Blocks. */
  public void writeObject(SegmentStore store) {
    // With a random id, an existing object is from a request whose reply was lost. If it were
    // another, the checksums would reveal that.
    if (byteCount > 0) {
      var _ = store.putIfAbsent(ObjectKey.createDataKey(objectId), content);
    }
  }

  void appendBytes(ByteBuffer bytes) {
    content.add(bytes);
    byteCount += bytes.remaining();
  }
}
