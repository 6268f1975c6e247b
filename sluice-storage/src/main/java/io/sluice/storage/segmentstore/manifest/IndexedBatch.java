package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.Section;
import java.util.List;
import java.util.stream.Stream;

/**
 * The level-0 sections of some parts, before their commit. Its row ids start at 0, and the commit
 * shifts them, so an indexer needs no state of the log.
 */
public record IndexedBatch(
    List<StoredColumn> columns, List<IndexedPart> parts, List<Section> sections) {
  /** Returns the row id after the last part's. */
  public long getEndRowId() {
    return parts.isEmpty() ? 0 : parts.getLast().getRowIds().high() + 1;
  }

  /** Returns the parts of this batch, followed by those of {@code next} from the same schema. */
  public IndexedBatch appendBatch(IndexedBatch next) {
    long offset = getEndRowId();
    return new IndexedBatch(
        parts.isEmpty() ? next.columns : columns,
        Stream.concat(parts.stream(), next.parts.stream().map(part -> part.shiftRowIds(offset)))
            .toList(),
        Stream.concat(
                sections.stream(),
                next.sections.stream().map(section -> section.shiftRowIds(offset)))
            .toList());
  }

  public void encode(ByteBuf output) {
    ColumnSet.Codec codec = new ColumnSet.Codec();
    WirePrimitives.writeList(output, columns, column -> column.encode(output));
    WirePrimitives.writeList(output, parts, part -> part.encode(output, codec));
    WirePrimitives.writeList(output, sections, section -> section.encode(output));
  }

  public static IndexedBatch decode(ByteBuf input) {
    ColumnSet.Codec codec = new ColumnSet.Codec();
    return new IndexedBatch(
        WirePrimitives.readList(input, () -> StoredColumn.decode(input)),
        WirePrimitives.readList(input, () -> IndexedPart.decode(input, codec)),
        WirePrimitives.readList(input, () -> Section.decode(input)));
  }
}
