package io.sluice.storage.source;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.parquet.ColumnChunk;
import io.sluice.storage.parquet.FieldProjection;
import io.sluice.storage.parquet.PrimitiveType;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.StoredObject;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The column chunks of which this node has decoded every row without contradicting the footer. A
 * chunk may displace another, which is then read again. Thread-safe.
 */
public final class VerifiedChunks {
  private static final int SLOT_COUNT = 1 << 16;
  private static final int SLOTS_PER_SET = 8;
  private static final long NO_CHUNK = 0;

  private final AtomicLongArray chunkIds = new AtomicLongArray(SLOT_COUNT);

  VerifiedChunks() {}

  /**
   * Returns whether {@code failure} shows that no read can verify a chunk. Its statistics then stay
   * in force, so that it fails only the queries that may need its rows.
   */
  public static boolean preventsVerification(QueryException failure) {
    return switch (failure.getSqlState()) {
      case DATA_CORRUPTED, DATATYPE_MISMATCH, NUMERIC_VALUE_OUT_OF_RANGE, FEATURE_NOT_SUPPORTED ->
          true;
      default -> false;
    };
  }

  boolean containsChunk(StoredObject object, RowGroup rowGroup, ColumnBinding binding) {
    long chunkId = computeChunkId(object, rowGroup, binding);
    return chunkId != NO_CHUNK && findSlot(chunkId, chunkId) >= 0;
  }

  /** Records that a reader of {@code binding} has returned all rows of {@code rowGroup}. */
  void addChunk(StoredObject object, RowGroup rowGroup, ColumnBinding binding) {
    long chunkId = computeChunkId(object, rowGroup, binding);
    if (chunkId != NO_CHUNK && findSlot(chunkId, chunkId) < 0) {
      int freeSlot = findSlot(chunkId, NO_CHUNK);
      chunkIds.set(freeSlot >= 0 ? freeSlot : Math.floorMod(chunkId, SLOT_COUNT), chunkId);
    }
  }

  /** Returns a slot in the set of {@code chunkId} that holds {@code content}, or -1. */
  private int findSlot(long chunkId, long content) {
    int firstSlot = Math.floorMod(chunkId, SLOT_COUNT) & -SLOTS_PER_SET;
    for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
      if (chunkIds.get(slot) == content) {
        return slot;
      }
    }
    return -1;
  }

  /** The id includes the statistics, since a reader that distrusts the writer checks none. */
  private static long computeChunkId(
      StoredObject object, RowGroup rowGroup, ColumnBinding binding) {
    if (!(binding instanceof ColumnBinding.Stored(FieldProjection.Scalar scalar))
        || scalar.field().type().conversion() == PrimitiveType.Conversion.UNSCALED_NANOS) {
      return NO_CHUNK;
    }
    ColumnChunk chunk = rowGroup.chunks()[scalar.field().leafIndex()];
    long hash = VectorHasher.hashWords(object.size(), chunk.offset());
    for (Value part :
        new Value[] {
          Value.fromText(object.location()),
          Value.fromText(object.version()),
          Value.fromLong(chunk.nullCount()),
          chunk.min(),
          chunk.max()
        }) {
      hash = VectorHasher.hashWords(hash, VectorHasher.hashValue(part));
    }
    return hash;
  }
}
