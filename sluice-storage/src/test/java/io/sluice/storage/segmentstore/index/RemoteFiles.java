package io.sluice.storage.segmentstore.index;

import io.sluice.storage.store.ListingPass;
import io.sluice.storage.store.ListingVisitor;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.ReadableObject;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Local files that count as remote, and the reads that they have served. */
record RemoteFiles(ObjectStore local, AtomicLong requestCount, AtomicLong byteCount)
    implements ObjectStore {
  RemoteFiles(ObjectStore local) {
    this(local, new AtomicLong(), new AtomicLong());
  }

  @Override
  public List<String> listDirectories(String location) {
    return local.listDirectories(location);
  }

  @Override
  public ListingPass visitObjects(String location, ListingVisitor visitor) {
    return local.visitObjects(location, visitor);
  }

  @Override
  public long readSize(String location) {
    return local.readSize(location);
  }

  @Override
  public boolean isRemote(String location) {
    return true;
  }

  @Override
  public long getReadBytes() {
    return byteCount.get();
  }

  @Override
  public ReadableObject openObject(StoredObject object) {
    return new ReadableObject() {
      @Override
      public void readFully(long position, byte[] target, int offset, int length) {
        requestCount.incrementAndGet();
        byteCount.addAndGet(length);
        try (ReadableObject input = local.openObject(object)) {
          input.readFully(position, target, offset, length);
        }
      }

      @Override
      public int getPreferredReadBytes() {
        return 2 << 20;
      }

      @Override
      public void close() {}
    };
  }
}
