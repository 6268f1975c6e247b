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
 */
public record RowGroupRange(
    StoredObject object, long footerHash, int firstRowGroup, int endRowGroup, FileOverlay overlay) {

  RowGroupRange withDeletes(List<FileOverlay.DeleteFile> deletes) {
    return new RowGroupRange(
        object,
        footerHash,
        firstRowGroup,
        endRowGroup,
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
              FileOverlay.decode(input, location)));
    }
    return ranges;
  }
}
