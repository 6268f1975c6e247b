package io.sluice.storage.segment;

import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Builds a {@link ColumnBody} whose size is not known in advance, in buffers that it reserves. */
final class BodyWriter implements AutoCloseable {
  private static final int MAX_BUFFER_BYTES = 1 << 17;

  private final ScopedBudget budget;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private final int[] blockOffsets;
  private final int[] scratch;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int precedingBytes;
  private int blockCount;

  BodyWriter(int rowCount, MemoryBudget budget) {
    this.budget = new ScopedBudget(budget);
    this.blockOffsets = new int[ColumnBody.countBlocks(rowCount) + 1];
    this.scratch = new int[Math.min(rowCount, EncodedColumn.BLOCK_ROW_COUNT)];
  }

  /** Returns the buffer to append to, which has room for {@code byteCount} and for padding. */
  ByteBuffer reserveBytes(int byteCount) {
    int minCapacity = byteCount + BitPacking.PADDING_BYTES;
    if (buffer.remaining() < minCapacity) {
      precedingBytes = getByteCount();
      int capacity = Math.max(minCapacity, Math.min(MAX_BUFFER_BYTES, 2 * buffer.capacity()));
      budget.reserve(capacity);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
      buffers.add(buffer);
    }
    return buffer;
  }

  int getByteCount() {
    return Math.addExact(precedingBytes, buffer.position());
  }

  /** Appends the first {@code count} of {@code values} as an {@link IntBlock}. */
  void appendInts(int[] values, int count) {
    IntBlockWriter writer = IntBlockWriter.chooseEncoding(values, 0, count);
    ByteBuffer target = reserveBytes(writer.countBytes());
    writer.writeBlock(values, 0, scratch, target.array(), target.arrayOffset() + target.position());
    target.position(target.position() + writer.countBytes());
  }

  void finishBlock() {
    blockOffsets[++blockCount] = getByteCount();
  }

  /** Returns the body, which the caller reserves. */
  ColumnBody createBody() {
    byte[] bytes = new byte[Math.addExact(getByteCount(), BitPacking.PADDING_BYTES)];
    ByteBuffer target = ByteBuffer.wrap(bytes);
    buffers.forEach(source -> target.put(source.flip()));
    return new ColumnBody(blockOffsets, bytes);
  }

  @Override
  public void close() {
    budget.close();
  }
}
