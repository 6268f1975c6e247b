package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.TableDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** Asks for the rows that the delete files of each of {@code parts} remove. */
public record DeleteRequest(TableDefinition table, List<FilePart> parts) implements PeerRequest {
  static DeleteRequest decode(ByteBuf input) {
    return new DeleteRequest(
        TableDefinition.decode(input),
        WirePrimitives.readList(input, () -> FilePart.decode(input)));
  }

  @Override
  public void encode(ByteBuf output) {
    table.encode(output);
    WirePrimitives.writeList(output, parts, part -> part.encode(output));
  }

  @Override
  public long computeReadId() {
    return parts.stream().mapToLong(FilePart::versionId).reduce(0, VectorHasher::hashWords);
  }

  /** Reads the files, and returns the encoded reply. Blocks. */
  public byte[] computeReply(FooterCache footers) {
    List<RoaringBitmap> bitmaps = table.findDeletedRows(parts, footers);
    ByteBuffer reply =
        ByteBuffer.allocate(bitmaps.stream().mapToInt(RoaringBitmap::serializedSizeInBytes).sum());
    bitmaps.forEach(bitmap -> bitmap.serialize(reply));
    return reply.array();
  }

  /** Returns one bitmap for each part. */
  public List<RoaringBitmap> decodeReply(byte[] reply) {
    List<RoaringBitmap> bitmaps = new ArrayList<>();
    for (ByteBuffer input = ByteBuffer.wrap(reply); input.hasRemaining(); ) {
      ImmutableRoaringBitmap bitmap = new ImmutableRoaringBitmap(input);
      input.position(input.position() + bitmap.serializedSizeInBytes());
      bitmaps.add(bitmap.toRoaringBitmap());
    }
    return bitmaps;
  }
}
