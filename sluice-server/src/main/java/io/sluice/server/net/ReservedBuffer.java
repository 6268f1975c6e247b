package io.sluice.server.net;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.sluice.cluster.api.ClientMemory;
import io.sluice.runtime.memory.HeapRegions;

/** An array that stays reserved until the buffer and all of its retained slices are released. */
public final class ReservedBuffer extends UnpooledHeapByteBuf {
  private final ClientMemory.Account memory;

  private ReservedBuffer(ClientMemory.Account memory, byte[] data) {
    super(UnpooledByteBufAllocator.DEFAULT, data, data.length);
    this.memory = memory;
  }

  /** Reserves {@code data}, of which {@code length} bytes are readable, or throws 53200. */
  public static ReservedBuffer wrapArray(ClientMemory.Account memory, byte[] data, int length) {
    memory.addBytes(HeapRegions.measureArray(data.length));
    ReservedBuffer buffer = new ReservedBuffer(memory, data);
    buffer.writerIndex(length);
    return buffer;
  }

  /** Reserves and allocates an empty buffer of a fixed {@code capacity}, or throws 53200. */
  public static ReservedBuffer allocateBuffer(ClientMemory.Account memory, int capacity) {
    memory.addBytes(HeapRegions.measureArray(capacity));
    ReservedBuffer buffer = new ReservedBuffer(memory, new byte[capacity]);
    buffer.clear();
    return buffer;
  }

  @Override
  protected void deallocate() {
    memory.addBytes(-HeapRegions.measureArray(capacity()));
    super.deallocate();
  }
}
