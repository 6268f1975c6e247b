package io.sluice.storage.segmentstore.page;

import io.sluice.storage.segmentstore.object.ListedObject;
import io.sluice.storage.segmentstore.object.ObjectKey;
import io.sluice.storage.segmentstore.object.SegmentStore;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies each new object to the disk tier, so that a partition's owner never reads it back. */
record WriteThroughStore(SegmentStore store, DiskPageTier disk) implements SegmentStore {
  @Override
  public String getLocation() {
    return store.getLocation();
  }

  @Override
  public boolean isRemote() {
    return store.isRemote();
  }

  @Override
  public boolean putIfAbsent(ObjectKey key, List<ByteBuffer> content) {
    boolean isCreated = store.putIfAbsent(key, content);
    if (isCreated) {
      disk.writeRange(key, 0, content);
    }
    return isCreated;
  }

  @Override
  public void readRange(ObjectKey key, long offset, List<ByteBuffer> targets) {
    store.readRange(key, offset, targets);
  }

  @Override
  public byte @Nullable [] readObject(ObjectKey key) {
    return store.readObject(key);
  }

  @Override
  public List<ListedObject> listObjects(String prefix) {
    return store.listObjects(prefix);
  }

  @Override
  public void deleteObject(ObjectKey key) {
    store.deleteObject(key);
    disk.deleteObject(key);
  }
}
