package io.sluice.storage.segmentstore.maintenance;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.index.Indexer;

/** The outcome of an {@link IndexTask}. */
public sealed interface TaskResult {
  record Indexed(Indexer.Result result) implements TaskResult {}

  /** The partition's committed segments have all of its rows below {@code consumedRowId}. */
  record Compacted(long consumedRowId) implements TaskResult {}

  /**
   * @param isDamage whether an object of the store was missing or had the wrong content
   */
  record Failed(String message, boolean isDamage) implements TaskResult {}

  default void encode(ByteBuf output) {
    switch (this) {
      case Indexed(Indexer.Result result) -> result.encode(output.writeByte(0));
      case Compacted(long consumedRowId) -> output.writeByte(1).writeLong(consumedRowId);
      case Failed(String message, boolean isDamage) -> {
        WirePrimitives.writeText(output.writeByte(2), message);
        output.writeBoolean(isDamage);
      }
    }
  }

  static TaskResult decode(ByteBuf input) {
    byte kind = input.readByte();
    return switch (kind) {
      case 0 -> new Indexed(Indexer.Result.decode(input));
      case 1 -> new Compacted(input.readLong());
      case 2 -> new Failed(WirePrimitives.readText(input), input.readBoolean());
      default -> throw new IllegalArgumentException("unknown task result: kind=" + kind);
    };
  }
}
