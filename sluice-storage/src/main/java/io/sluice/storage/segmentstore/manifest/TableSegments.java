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
 * @param tableVersion the version of the table's log that the last compaction read, or 0 if unknown
 * @param tableCommitId that version's commit. The row ids have a meaning only in its history
 */
public record TableSegments(
    long consumedRowId,
    long purgedVersion,
    long cleanVersion,
    List<Segment> segments,
    long tableVersion,
    long tableCommitId) {
  public static final TableSegments EMPTY = new TableSegments(0, 0, 0, List.of());

  public TableSegments(
      long consumedRowId, long purgedVersion, long cleanVersion, List<Segment> segments) {
    this(consumedRowId, purgedVersion, cleanVersion, segments, 0, 0);
  }

  TableSegments withTableCommit(long version, long commitId) {
    return new TableSegments(
        consumedRowId, purgedVersion, cleanVersion, segments, version, commitId);
  }

  void encode(ByteBuf output) {
    output.writeLong(consumedRowId).writeLong(purgedVersion).writeLong(cleanVersion);
    WirePrimitives.writeList(output, segments, segment -> segment.encode(output));
    output.writeLong(tableVersion).writeLong(tableCommitId);
  }

  static TableSegments decode(ByteBuf input) {
    return new TableSegments(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        WirePrimitives.readList(input, () -> Segment.decode(input)),
        input.readLong(),
        input.readLong());
  }
}
