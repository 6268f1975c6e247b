package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.PartitionId;
import io.sluice.storage.segmentstore.format.Section;
import java.util.List;

/**
 * A committed batch, with the row ids in {@code [firstRowId, endRowId)}. A partition consumes all
 * of its sections of a batch at once, and the batches in their order.
 */
public record Level0Batch(long firstRowId, long endRowId, List<Section> sections) {
  public List<Section> listSections(PartitionId partition) {
    return sections.stream().filter(section -> section.overlapsPartition(partition)).toList();
  }

  void encode(ByteBuf output) {
    output.writeLong(firstRowId).writeLong(endRowId);
    WirePrimitives.writeList(output, sections, section -> section.encode(output));
  }

  static Level0Batch decode(ByteBuf input) {
    return new Level0Batch(
        input.readLong(),
        input.readLong(),
        WirePrimitives.readList(input, () -> Section.decode(input)));
  }
}
