package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.List;

/**
 * The row groups {@code [firstRowGroup, endRowGroup)} of one file.
 *
 * @param footerHash lets a worker verify that its copy of the file is the coordinator's
 * @param schemaBytes the memory of the parsed schema
 * @param rowGroupBytes the memory of these parsed row groups
 */
public record RowGroupRange(
    StoredObject object,
    long footerHash,
    int firstRowGroup,
    int endRowGroup,
    long schemaBytes,
    long rowGroupBytes,
    FileOverlay overlay) {
  /** The binding of a table column in one file, or its bounds in one row group. */
  private static final int BYTES_PER_COLUMN_ENTRY = 48;

  /**
   * Returns the memory of the open range, without its schema, in a table of {@code columnCount}
   * columns.
   */
  public long estimateOpenBytes(int columnCount) {
    return rowGroupBytes
        + (1L + endRowGroup - firstRowGroup) * columnCount * BYTES_PER_COLUMN_ENTRY;
  }

  RowGroupRange withDeletes(List<FileOverlay.DeleteFile> deletes) {
    return new RowGroupRange(
        object,
        footerHash,
        firstRowGroup,
        endRowGroup,
        schemaBytes,
        rowGroupBytes,
        new FileOverlay(overlay.partitionValues(), deletes));
  }

  static void encodeRanges(ByteBuf output, String tableLocation, List<RowGroupRange> ranges) {
    output.writeInt(ranges.size());
    String previousLocation = tableLocation;
    for (RowGroupRange range : ranges) {
      WirePrimitives.writeTextSuffix(output, previousLocation, range.object.location());
      output.writeLong(range.object.size());
      WirePrimitives.writeText(output, range.object.version());
      output.writeLong(range.footerHash).writeInt(range.firstRowGroup).writeInt(range.endRowGroup);
      output.writeLong(range.schemaBytes).writeLong(range.rowGroupBytes);
      range.overlay.encode(output, range.object.location());
      previousLocation = range.object.location();
    }
  }

  static List<RowGroupRange> decodeRanges(ByteBuf input, String tableLocation) {
    List<RowGroupRange> ranges = new ArrayList<>();
    String location = tableLocation;
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      location = WirePrimitives.readTextSuffix(input, location);
      StoredObject object =
          new StoredObject(location, input.readLong(), WirePrimitives.readText(input));
      ranges.add(
          new RowGroupRange(
              object,
              input.readLong(),
              input.readInt(),
              input.readInt(),
              input.readLong(),
              input.readLong(),
              FileOverlay.decode(input, location)));
    }
    return ranges;
  }
}
