package io.sluice.storage.segmentstore.maintenance;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.manifest.IndexedTable;
import io.sluice.storage.source.FilePart;
import java.util.List;

/** What a scheduler asks of a worker. */
public sealed interface IndexTask {
  long generationId();

  /** Returns whether the task has so little input that it mostly waits for the store. */
  default boolean isSmall() {
    return false;
  }

  /** Writes level 0 for {@code parts}. The scheduler commits it. */
  record IndexParts(long generationId, long mapVersion, IndexedTable table, List<FilePart> parts)
      implements IndexTask {}

  /**
   * Compacts and commits all level 0 that {@code partition} has at {@code tableVersion}, and drops
   * the rows of the removals up to {@code purgeVersion}.
   */
  record CompactPartition(
      long generationId,
      PartitionId partition,
      long tableId,
      long tableVersion,
      long tableCommitId,
      long purgeVersion,
      boolean isSmall)
      implements IndexTask {}

  default void encode(ByteBuf output) {
    output.writeLong(generationId());
    switch (this) {
      case IndexParts task -> {
        task.table.encode(output.writeBoolean(true).writeLong(task.mapVersion));
        WirePrimitives.writeList(output, task.parts, part -> part.encode(output));
      }
      case CompactPartition task -> {
        task.partition.encode(output.writeBoolean(false));
        output.writeLong(task.tableId).writeLong(task.tableVersion).writeLong(task.tableCommitId);
        output.writeLong(task.purgeVersion);
        output.writeBoolean(task.isSmall);
      }
    }
  }

  static IndexTask decode(ByteBuf input) {
    long generationId = input.readLong();
    return input.readBoolean()
        ? new IndexParts(
            generationId,
            input.readLong(),
            IndexedTable.decode(input),
            WirePrimitives.readList(input, () -> FilePart.decode(input)))
        : new CompactPartition(
            generationId,
            PartitionId.decode(input),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readBoolean());
  }
}
