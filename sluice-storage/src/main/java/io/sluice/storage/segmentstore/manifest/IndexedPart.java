package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Int64Range;

/**
 * A file part whose rows are in the store, including those that delete files remove. The row at
 * position {@code p} of the part has the id {@code firstRowId + p}.
 *
 * @param partId the {@link FilePart#id}
 * @param columns a query that needs one that they do not cover, because it has another type now or
 *     was unreadable, masks the part and reads its file
 */
public record IndexedPart(long partId, long firstRowId, int rowCount, ColumnSet columns) {
  public Int64Range getRowIds() {
    return new Int64Range(firstRowId, firstRowId + rowCount - 1);
  }

  IndexedPart shiftRowIds(long offset) {
    return new IndexedPart(partId, firstRowId + offset, rowCount, columns);
  }

  void encode(ByteBuf output, ColumnSet.Codec codec) {
    codec.encode(output.writeLong(partId).writeLong(firstRowId).writeInt(rowCount), columns);
  }

  static IndexedPart decode(ByteBuf input, ColumnSet.Codec codec) {
    return new IndexedPart(
        input.readLong(), input.readLong(), input.readInt(), codec.decode(input));
  }
}
