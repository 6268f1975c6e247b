package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;

/**
 * Consecutive row groups of one version of a file, in serialized form. It is the smallest unit that
 * enters or leaves a table.
 *
 * @param id identifies the stored rows: a hash of the table's row order and the file's version
 * @param versionId also covers the delete files, and equals {@code id} if there are none
 * @param rowCount the stored rows, deleted ones included; at least 1
 * @param descriptor what the part's {@link TableDefinition} needs to open it
 */
public record FilePart(long id, long versionId, int rowCount, byte[] descriptor) {
  private static final int OVERHEAD_BYTES = 64;

  /** Returns a hash that identifies the stored rows of {@code parts}, in their order. */
  public static long hashIds(List<FilePart> parts) {
    long hash = 0;
    for (FilePart part : parts) {
      hash = VectorHasher.hashWords(hash, part.id());
    }
    return hash;
  }

  public boolean hasDeletes() {
    return versionId != id;
  }

  public int estimateRetainedBytes() {
    return OVERHEAD_BYTES + descriptor.length;
  }

  public void encode(ByteBuf output) {
    WirePrimitives.writeBytes(
        output.writeLong(id).writeLong(versionId).writeInt(rowCount), descriptor);
  }

  public static FilePart decode(ByteBuf input) {
    return new FilePart(
        input.readLong(), input.readLong(), input.readInt(), WirePrimitives.readBytes(input));
  }
}
