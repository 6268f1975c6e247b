package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.Extent;
import io.sluice.storage.source.TableLayout;
import java.util.List;

/**
 * The distinct values that one partition has of one tenant, in the columns of all tables with one
 * name and type. A code that a segment uses never changes its value.
 *
 * @param id the name by which sections refer to it. It is random, and never 0
 * @param contentId the key of cached entries: of any two versions with this id, one continues the
 *     other. It changes when unused entries are erased
 * @param tenant SQL's NULL in a table without tenants
 * @param chunks the entries in the order of their codes. A later version may divide them otherwise
 */
public record StoredDictionary(
    long id, long contentId, Value tenant, String columnName, DataType type, List<Chunk> chunks) {
  /** Consecutive entries, as {@code SegmentCodec.encodeVector} writes them. */
  public record Chunk(Extent extent, int entryCount) {}

  public StoredDictionary withContent(long newContentId, List<Chunk> newChunks) {
    return new StoredDictionary(id, newContentId, tenant, columnName, type, List.copyOf(newChunks));
  }

  public int countEntries() {
    return chunks.stream().mapToInt(Chunk::entryCount).sum();
  }

  public long countBytes() {
    return chunks.stream().mapToLong(chunk -> chunk.extent().length()).sum();
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeValue(output.writeLong(id).writeLong(contentId), tenant);
    WirePrimitives.writeText(output, columnName);
    TableLayout.encodeType(output, type);
    WirePrimitives.writeList(
        output,
        chunks,
        chunk -> {
          chunk.extent().encode(output);
          output.writeInt(chunk.entryCount());
        });
  }

  static StoredDictionary decode(ByteBuf input) {
    return new StoredDictionary(
        input.readLong(),
        input.readLong(),
        WirePrimitives.readValue(input),
        WirePrimitives.readText(input),
        TableLayout.decodeType(input),
        WirePrimitives.readList(input, () -> new Chunk(Extent.decode(input), input.readInt())));
  }
}
