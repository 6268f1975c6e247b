package io.sluice.storage.segmentstore.object;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts one node's requests to a store, and their bytes. */
public final class MeteredStore implements SegmentStore {
  /** Deletes count as writes, and listings as reads. */
  public record Totals(long readCount, long readBytes, long writeCount, long writtenBytes) {}

  private final SegmentStore store;
  private final LongAdder readCount = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder writeCount = new LongAdder();
  private final LongAdder writtenBytes = new LongAdder();

  public MeteredStore(SegmentStore store) {
    this.store = store;
  }

  public Totals getTotals() {
    return new Totals(readCount.sum(), readBytes.sum(), writeCount.sum(), writtenBytes.sum());
  }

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
    writeCount.increment();
    content.forEach(part -> writtenBytes.add(part.remaining()));
    return store.putIfAbsent(key, content);
  }

  @Override
  public void readRange(ObjectKey key, long offset, List<ByteBuffer> targets) {
    readCount.increment();
    targets.forEach(target -> readBytes.add(target.remaining()));
    store.readRange(key, offset, targets);
  }

  @Override
  public byte @Nullable [] readObject(ObjectKey key) {
    readCount.increment();
    byte[] bytes = store.readObject(key);
    readBytes.add(bytes == null ? 0 : bytes.length);
    return bytes;
  }

  @Override
  public List<ListedObject> listObjects(String prefix) {
    readCount.increment();
    return store.listObjects(prefix);
  }

  @Override
  public void deleteObject(ObjectKey key) {
    writeCount.increment();
    store.deleteObject(key);
  }
}
