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
public record FileSlice(
    StoredObject object, long footerHash, int firstRowGroup, int endRowGroup, FileOverlay overlay) {

  FileSlice withDeletes(List<FileOverlay.DeleteFile> deletes) {
    return new FileSlice(
        object,
        footerHash,
        firstRowGroup,
        endRowGroup,
        new FileOverlay(overlay.partitionValues(), deletes));
  }

  static void encodeSlices(ByteBuf output, String tableLocation, List<FileSlice> slices) {
    output.writeInt(slices.size());
    String previousLocation = tableLocation;
    for (FileSlice slice : slices) {
      WirePrimitives.writeTextSuffix(output, previousLocation, slice.object.location());
      output.writeLong(slice.object.size());
      WirePrimitives.writeText(output, slice.object.version());
      output.writeLong(slice.footerHash).writeInt(slice.firstRowGroup).writeInt(slice.endRowGroup);
      slice.overlay.encode(output);
      previousLocation = slice.object.location();
    }
  }

  static List<FileSlice> decodeSlices(ByteBuf input, String tableLocation) {
    List<FileSlice> slices = new ArrayList<>();
    String location = tableLocation;
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      location = WirePrimitives.readTextSuffix(input, location);
      StoredObject object =
          new StoredObject(location, input.readLong(), WirePrimitives.readText(input));
      slices.add(
          new FileSlice(
              object,
              input.readLong(),
              input.readInt(),
              input.readInt(),
              FileOverlay.decode(input)));
    }
    return slices;
  }
}
