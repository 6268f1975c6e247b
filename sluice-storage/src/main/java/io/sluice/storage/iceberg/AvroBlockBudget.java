package io.sluice.storage.iceberg;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.TransientMemory;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * The uncompressed size that the blocks of an Avro file may have during one read. No header states
 * it, so a read that meets a larger block is repeated with a reservation for that block.
 */
final class AvroBlockBudget {
  /** Four times the size at which Avro's writer ends a block. It needs no reservation. */
  private static final int INITIAL_BLOCK_BYTES = 256 * 1024;

  /**
   * A block grows in a buffer of twice its size and is copied, while the reader still holds the
   * previous one.
   */
  private static final int BLOCK_COPY_COUNT = 4;

  private static final ScopedValue<AvroBlockBudget> CURRENT = ScopedValue.newInstance();

  private final long maxBlockBytes;
  private long refusedBlockBytes;

  private AvroBlockBudget(long maxBlockBytes) {
    this.maxBlockBytes = maxBlockBytes;
  }

  /**
   * Runs {@code reader} as a step of {@code memory}, which needs {@code byteCount} besides blocks.
   */
  static <T> T runStep(
      TransientMemory memory, long byteCount, String location, Supplier<T> reader) {
    long blockBytes = 0;
    long requiredBlockBytes = 0;
    while (true) {
      AvroBlockBudget budget = new AvroBlockBudget(Math.max(blockBytes, INITIAL_BLOCK_BYTES));
      try {
        return memory.runStep(
            byteCount + BLOCK_COPY_COUNT * blockBytes,
            location,
            () -> ScopedValue.where(CURRENT, budget).call(reader::get));
      } catch (QueryException failure) {
        if (budget.refusedBlockBytes > 0) {
          requiredBlockBytes = budget.refusedBlockBytes;
          blockBytes = Math.max(requiredBlockBytes, 2 * blockBytes);
        } else if (failure.getSqlState() == SqlState.OUT_OF_MEMORY
            && blockBytes > requiredBlockBytes) {
          // The doubling only saves repetitions.
          blockBytes = requiredBlockBytes;
        } else {
          throw failure;
        }
      }
    }
  }

  /** Returns the size that the current read permits. */
  static int getMaxBlockBytes() {
    return CURRENT.isBound()
        ? Math.clamp(CURRENT.get().maxBlockBytes, 0, Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }

  /** Throws if the current read does not permit a block of {@code blockBytes}. */
  static void checkBlockSize(long blockBytes) throws IOException {
    if (blockBytes > getMaxBlockBytes()) {
      if (CURRENT.isBound() && blockBytes <= Integer.MAX_VALUE) {
        CURRENT.get().refusedBlockBytes = blockBytes;
      }
      throw new IOException(
          "an Avro block has uncompressed_size=%d, above max_size=%d"
              .formatted(blockBytes, getMaxBlockBytes()));
    }
  }
}
