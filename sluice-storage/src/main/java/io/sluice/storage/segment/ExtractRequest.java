package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableDefinition;
import java.util.BitSet;
import java.util.List;

/**
 * Asks for an {@linkplain ExtractCodec extract} of the rows of {@code chunk} whose tenants are in
 * {@code buckets}, and in the shard of its table. The reply numbers the rows within the chunk.
 */
public record ExtractRequest(SourceChunk chunk, BitSet buckets, List<Integer> columnIndexes)
    implements PeerRequest {
  static ExtractRequest decode(ByteBuf input) {
    SourceChunk chunk = SourceChunk.decode(input);
    return new ExtractRequest(
        chunk,
        BitSet.valueOf(WirePrimitives.readBytes(input)),
        WirePrimitives.readList(input, () -> chunk.table().getLayout().decodeColumnIndex(input)));
  }

  @Override
  public TableDefinition table() {
    return chunk.table();
  }

  @Override
  public List<FilePart> parts() {
    return chunk.parts();
  }

  @Override
  public long computeReadId() {
    return chunk.computeId();
  }

  @Override
  public void encode(ByteBuf output) {
    chunk.encode(output);
    WirePrimitives.writeBytes(output, buckets.toByteArray());
    WirePrimitives.writeList(
        output, columnIndexes, index -> chunk.table().getLayout().encodeColumnIndex(output, index));
  }

  /** Returns a hash that is equal for the requests that one {@link DecodedChunk} answers. */
  public long computePartitioningId() {
    TableDefinition table = chunk.table();
    if (table.getLayout().shardFilter()
        instanceof ShardFilter(Shard.KeyRange range, int keyColumnIndex)) {
      table =
          table.selectShard(
              new ShardFilter(
                  new Shard.KeyRange(range.tenant(), 0, range.count()), keyColumnIndex));
    }
    return VectorHasher.hashWords(chunk.computeId(), table.getId());
  }

  boolean selectsPartition(int partition) {
    return switch (chunk.table().getLayout().findShard()) {
      case null -> buckets.get(partition);
      case Shard.KeyRange range -> partition == range.index();
      case Shard.OtherTenants _ -> true;
    };
  }
}
