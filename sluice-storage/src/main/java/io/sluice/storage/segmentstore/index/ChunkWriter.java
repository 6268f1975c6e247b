package io.sluice.storage.segmentstore.index;

import io.sluice.columnar.FlatVector;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segmentstore.format.ColumnLoader;
import io.sluice.storage.segmentstore.format.ObjectWriter;
import io.sluice.storage.segmentstore.manifest.StoredDictionary;
import io.sluice.storage.segmentstore.manifest.StoredDictionary.Chunk;
import io.sluice.storage.segmentstore.object.SegmentStore;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Writes the chunks of dictionaries. Calls block.
 *
 * <p>Small chunks of all dictionaries share objects, which saves requests. A large chunk's object
 * has no other dictionary, so an erasure need not copy it.
 */
final class ChunkWriter implements AutoCloseable {
  private static final int MAX_MEAN_CHUNK_BYTES = 2 << 20;
  private static final int MAX_SHARED_CHUNK_BYTES = 1 << 20;
  private static final int MAX_SHARED_OBJECT_BYTES = 16 << 20;

  private final SegmentStore store;
  private final LongSupplier ids;
  private final MemoryBudget budget;
  private final ScopedBudget sharedBudget;
  private ObjectWriter sharedObject;

  ChunkWriter(SegmentStore store, LongSupplier ids, MemoryBudget budget) {
    this.store = store;
    this.ids = ids;
    this.budget = budget;
    this.sharedBudget = new ScopedBudget(budget);
    this.sharedObject = new ObjectWriter(ids.getAsLong());
  }

  /** Returns how many of the non-empty {@code entries} fill a chunk. */
  static int countChunkEntries(FlatVector entries) {
    long byteCount = Math.max(1, entries.getUsedBytes());
    return Math.clamp(
        (long) MAX_MEAN_CHUNK_BYTES * entries.getRowCount() / byteCount, 1, MAX_MEAN_CHUNK_BYTES);
  }

  /** Writes one dictionary's {@code entries} from {@code firstCode} on. */
  List<Chunk> writeEntries(FlatVector entries, int firstCode) {
    int chunkEntryCount = countChunkEntries(entries);
    List<Chunk> chunks = new ArrayList<>();
    ObjectWriter ownObject = new ObjectWriter(ids.getAsLong());
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      for (int start = firstCode; start < entries.getRowCount(); start += chunkEntryCount) {
        FlatVector values = entries.getLayout().createVector();
        values.appendRange(
            entries, start, Math.min(chunkEntryCount, entries.getRowCount() - start));
        ByteBuffer bytes = SegmentCodec.allocateBuffer(values.getRetainedBytes(), scratch);
        SegmentCodec.encodeVector(values, bytes);
        chunks.add(
            bytes.flip().remaining() > MAX_SHARED_CHUNK_BYTES
                ? new Chunk(ownObject.appendExtent(bytes), values.getRowCount())
                : appendSharedChunk(bytes, values.getRowCount()));
      }
      ownObject.writeObject(store);
    }
    return chunks;
  }

  /** Returns {@code dictionary} with copies of the chunks that share their objects. */
  StoredDictionary moveSharedChunks(StoredDictionary dictionary) {
    List<Chunk> chunks = new ArrayList<>(dictionary.chunks());
    for (int index = 0; index < chunks.size(); index++) {
      Chunk chunk = chunks.get(index);
      if (chunk.extent().length() <= MAX_SHARED_CHUNK_BYTES) {
        try (ScratchBudget scratch = new ScratchBudget(budget)) {
          ByteBuffer bytes = new ColumnLoader(store, scratch).readExtent(chunk.extent());
          chunks.set(index, appendSharedChunk(bytes, chunk.entryCount()));
        }
      }
    }
    return dictionary.withContent(dictionary.contentId(), chunks);
  }

  /** Writes the small chunks that are still in memory. */
  void flushChunks() {
    sharedObject.writeObject(store);
    sharedObject = new ObjectWriter(ids.getAsLong());
    sharedBudget.close();
  }

  @Override
  public void close() {
    sharedBudget.close();
  }

  private Chunk appendSharedChunk(ByteBuffer bytes, int entryCount) {
    if (sharedObject.getByteCount() > MAX_SHARED_OBJECT_BYTES) {
      flushChunks();
    }
    byte[] copy = sharedBudget.allocateBytes(bytes.remaining());
    bytes.get(copy);
    return new Chunk(sharedObject.appendExtent(ByteBuffer.wrap(copy)), entryCount);
  }
}
