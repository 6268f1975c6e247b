package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows {@code [firstRow, endRow)} of {@code parts}, which one worker decodes for all the others.
 */
public record SourceChunk(TableDefinition table, List<FilePart> parts, int firstRow, int endRow) {
  /**
   * Gives each of 200 workers several hundred rows in an extract, and a large file over a hundred
   * chunks. A larger row group is a chunk by itself.
   */
  public static final int MAX_ROW_COUNT = 128 * 1024;

  /** The fixed cost of a smaller chunk is not worth the rows that its readers are spared. */
  public static final int MIN_ROW_COUNT = MAX_ROW_COUNT / 4;

  private static final int MAX_PART_COUNT = 128;

  /** Returns whether {@link #divideParts} needs the index of {@code parts}. */
  public static boolean needsIndex(List<FilePart> parts) {
    return parts.stream().anyMatch(part -> part.rowCount() > MAX_ROW_COUNT);
  }

  /** Divides the rows of {@code parts}, in their order. */
  public static List<SourceChunk> divideParts(
      TableDefinition table, List<FilePart> parts, @Nullable RowGroupIndex index) {
    List<SourceChunk> chunks = new ArrayList<>();
    int offset = 0;
    for (int start = 0, end = 1, rowCount = 0; end <= parts.size(); end++) {
      rowCount += parts.get(end - 1).rowCount();
      if (end == parts.size()
          || end - start == MAX_PART_COUNT
          || parts.get(end).rowCount() > MAX_ROW_COUNT - rowCount) {
        new SourceChunk(table, parts.subList(start, end), 0, rowCount)
            .divideRowGroups(index, offset, chunks);
        offset += rowCount;
        start = end;
        rowCount = 0;
      }
    }
    return chunks;
  }

  static SourceChunk decode(ByteBuf input) {
    return new SourceChunk(
        TableDefinition.decode(input),
        WirePrimitives.readList(input, () -> FilePart.decode(input)),
        input.readInt(),
        input.readInt());
  }

  void encode(ByteBuf output) {
    table.encode(output);
    WirePrimitives.writeList(output, parts, part -> part.encode(output));
    output.writeInt(firstRow).writeInt(endRow);
  }

  /** Returns a hash that identifies the chunk's rows and columns, in any shard. */
  public long computeId() {
    return VectorHasher.hashWords(
        VectorHasher.hashWords(table.selectShard(null).getId(), FilePart.hashIds(parts)),
        ((long) firstRow << Integer.SIZE) | endRow);
  }

  public int getRowCount() {
    return endRow - firstRow;
  }

  /**
   * Divides these whole parts, whose first row is row {@code offset} of {@code index}. Row groups
   * of different tenants are kept apart, because a cold query waits for its whole chunks.
   */
  private void divideRowGroups(
      @Nullable RowGroupIndex index, int offset, List<SourceChunk> chunks) {
    if (getRowCount() <= MAX_ROW_COUNT) {
      chunks.add(this);
      return;
    }
    int count = requireNonNull(index).findRowGroup(offset + endRow - 1) + 1;
    for (int start = index.findRowGroup(offset), end = start + 1; end <= count; end++) {
      if (end == count
          || index.getFirstRow(end + 1) - index.getFirstRow(start) > MAX_ROW_COUNT
          || (index.getFirstRow(end) - index.getFirstRow(start) >= MIN_ROW_COUNT
              && index.getTenantBounds().advancesAt(end))) {
        chunks.add(
            new SourceChunk(
                table, parts, index.getFirstRow(start) - offset, index.getFirstRow(end) - offset));
        start = end;
      }
    }
  }
}
