package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.store.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a table format adds to the content of one data file.
 *
 * @param partitionValues by field id, for columns that the file may omit. Cached parts keep them
 *     when the schema changes
 */
public record FileOverlay(Map<Integer, Value> partitionValues, List<DeleteFile> deletes) {
  public static final FileOverlay NONE = new FileOverlay(Map.of(), List.of());

  /** A file that deletes rows of the data file. */
  public sealed interface DeleteFile {
    StoredObject object();
  }

  /** Parquet rows of a data file's location and a row position. */
  public record PositionDeletes(StoredObject object) implements DeleteFile {}

  /**
   * Parquet rows that delete all rows with the same values in the table's {@code columnIndexes}.
   */
  public record EqualityDeletes(StoredObject object, List<Integer> columnIndexes)
      implements DeleteFile {}

  /** A bitmap of row positions within a Puffin file. */
  public record DeletionVector(StoredObject object, long offset, int length)
      implements DeleteFile {}

  /** Writes each delete file's location as a difference to {@code dataLocation}. */
  void encode(ByteBuf output, String dataLocation) {
    output.writeBoolean(equals(NONE));
    if (!equals(NONE)) {
      WirePrimitives.writeList(
          output,
          List.copyOf(new TreeMap<>(partitionValues).entrySet()),
          entry -> WirePrimitives.writeValue(output.writeInt(entry.getKey()), entry.getValue()));
      WirePrimitives.writeList(
          output, deletes, file -> encodeDeleteFile(output, dataLocation, file));
    }
  }

  static FileOverlay decode(ByteBuf input, String dataLocation) {
    if (input.readBoolean()) {
      return NONE;
    }
    Map<Integer, Value> values = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      values.put(input.readInt(), WirePrimitives.readValue(input));
    }
    return new FileOverlay(
        values, WirePrimitives.readList(input, () -> decodeDeleteFile(input, dataLocation)));
  }

  static long hashDeleteFile(DeleteFile file) {
    ByteBuf output = Unpooled.buffer();
    encodeDeleteFile(output, "", file);
    return VectorHasher.computeFingerprint(
        output.array(), output.arrayOffset(), output.writerIndex());
  }

  private static void encodeDeleteFile(ByteBuf output, String dataLocation, DeleteFile file) {
    WirePrimitives.writeTextSuffix(output, dataLocation, file.object().location());
    WirePrimitives.writeText(output.writeLong(file.object().size()), file.object().version());
    switch (file) {
      case PositionDeletes _ -> output.writeByte(0);
      case EqualityDeletes(_, List<Integer> columns) ->
          WirePrimitives.writeList(output.writeByte(1), columns, output::writeInt);
      case DeletionVector(_, long offset, int length) ->
          output.writeByte(2).writeLong(offset).writeInt(length);
    }
  }

  private static DeleteFile decodeDeleteFile(ByteBuf input, String dataLocation) {
    StoredObject object =
        new StoredObject(
            WirePrimitives.readTextSuffix(input, dataLocation),
            input.readLong(),
            WirePrimitives.readText(input));
    return switch (input.readByte()) {
      case 0 -> new PositionDeletes(object);
      case 1 -> new EqualityDeletes(object, WirePrimitives.readList(input, input::readInt));
      default -> new DeletionVector(object, input.readLong(), input.readInt());
    };
  }
}
