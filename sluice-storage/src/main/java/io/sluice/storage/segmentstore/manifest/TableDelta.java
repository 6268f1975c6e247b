package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;

/**
 * One commit of a table's log. It applies to any state, so a loser of a race can commit it again.
 *
 * @param removedParts parts that have left the table or are indexed again. One that the state does
 *     not have with the same row ids is ignored
 * @param batches applied after the removals. The rows of a part that the state already has are
 *     removed at once
 * @param retiredRowId every partition has consumed its sections below this id
 * @param retiredVersion every partition has purged the removals up to this version
 */
public record TableDelta(
    List<IndexedPart> removedParts,
    List<IndexedBatch> batches,
    long retiredRowId,
    long retiredVersion) {
  public static TableDelta addBatches(List<IndexedBatch> batches) {
    return new TableDelta(List.of(), batches, 0, 0);
  }

  public void encode(ByteBuf output) {
    ColumnSet.Codec codec = new ColumnSet.Codec();
    WirePrimitives.writeList(output, removedParts, part -> part.encode(output, codec));
    WirePrimitives.writeList(output, batches, batch -> batch.encode(output));
    output.writeLong(retiredRowId).writeLong(retiredVersion);
  }

  public static TableDelta decode(ByteBuf input) {
    ColumnSet.Codec codec = new ColumnSet.Codec();
    return new TableDelta(
        WirePrimitives.readList(input, () -> IndexedPart.decode(input, codec)),
        WirePrimitives.readList(input, () -> IndexedBatch.decode(input)),
        input.readLong(),
        input.readLong());
  }
}
