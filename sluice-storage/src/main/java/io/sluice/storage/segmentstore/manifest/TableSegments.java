package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;

/**
 * What one partition has compacted of one table.
 *
 * @param consumedRowId the segments have the partition's rows below this id, and no others
 * @param purgedVersion the segments may lack the rows of removals up to this version of the table's
 *     log, and have the rows of all later ones
 * @param cleanVersion they have no row of the removals up to this version
 */
public record TableSegments(
    long consumedRowId, long purgedVersion, long cleanVersion, List<Segment> segments) {
  public static final TableSegments EMPTY = new TableSegments(0, 0, 0, List.of());

  void encode(ByteBuf output) {
    output.writeLong(consumedRowId).writeLong(purgedVersion).writeLong(cleanVersion);
    WirePrimitives.writeList(output, segments, segment -> segment.encode(output));
  }

  static TableSegments decode(ByteBuf input) {
    return new TableSegments(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        WirePrimitives.readList(input, () -> Segment.decode(input)));
  }
}
