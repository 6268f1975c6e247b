package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;

/**
 * One compaction of one table in a partition. It applies only to the version of the manifest from
 * which it was computed, since it extends that version's dictionaries.
 *
 * @param added the table's new watermarks, and its new segments
 * @param dictionaries new ones, and new versions of others
 */
public record PartitionDelta(
    long tableId,
    List<Long> removedObjectIds,
    TableSegments added,
    List<StoredDictionary> dictionaries) {
  /** Returns this delta with the commit of the table's log from which it was computed. */
  public PartitionDelta withTableCommit(long version, long commitId) {
    return new PartitionDelta(
        tableId, removedObjectIds, added.withTableCommit(version, commitId), dictionaries);
  }

  public void encode(ByteBuf output) {
    WirePrimitives.writeList(output.writeLong(tableId), removedObjectIds, output::writeLong);
    added.encode(output);
    WirePrimitives.writeList(output, dictionaries, dictionary -> dictionary.encode(output));
  }

  public static PartitionDelta decode(ByteBuf input) {
    return new PartitionDelta(
        input.readLong(),
        WirePrimitives.readList(input, input::readLong),
        TableSegments.decode(input),
        WirePrimitives.readList(input, () -> StoredDictionary.decode(input)));
  }
}
