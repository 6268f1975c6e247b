package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.Section;
import java.util.List;

/**
 * One compacted object: a partition's rows of one table in a range of time. It has a section for
 * each tenant, and one that mixes the smallest tenants if there are very many.
 *
 * @param dictionaryIds the shared dictionaries whose codes the sections have
 */
public record Segment(List<Section> sections, List<Long> dictionaryIds) {
  public long getObjectId() {
    return sections.getFirst().directory().objectId();
  }

  public long countRows() {
    return sections.stream().mapToLong(Section::rowCount).sum();
  }

  public long countBytes() {
    return sections.stream().mapToLong(Section::byteCount).sum();
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeList(output, sections, section -> section.encode(output));
    WirePrimitives.writeList(output, dictionaryIds, output::writeLong);
  }

  static Segment decode(ByteBuf input) {
    return new Segment(
        WirePrimitives.readList(input, () -> Section.decode(input)),
        WirePrimitives.readList(input, input::readLong));
  }
}
