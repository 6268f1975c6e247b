package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.TableDefinition;
import java.util.List;

/**
 * Asks an owner of {@code bucket} for an extract of its cached segments. The reply numbers the rows
 * from 0 in the order of {@code partIds}, however the owner has grouped those parts.
 *
 * @param manifestKey lets the owner form its groups again if it has evicted them
 * @param tenants the extract has all rows of these; if there are none, all rows of the bucket
 * @param mayWait whether the sender prefers {@link PeerReplies#createPending} to a refusal
 */
public record CopyRequest(
    TableDefinition table,
    long manifestKey,
    List<Long> partIds,
    int bucket,
    List<SegmentKey> tenants,
    List<Integer> columnIndexes,
    boolean mayWait)
    implements UnitRequest {
  private static final int BYTES_PER_PART = 24;
  private static final int BYTES_PER_TENANT = 96;

  static CopyRequest decode(ByteBuf input) {
    TableDefinition table = TableDefinition.decode(input);
    return new CopyRequest(
        table,
        input.readLong(),
        WirePrimitives.readList(input, input::readLong),
        input.readUnsignedByte(),
        WirePrimitives.readList(input, () -> SegmentKey.decode(input)),
        WirePrimitives.readList(input, () -> table.getLayout().decodeColumnIndex(input)),
        input.readBoolean());
  }

  @Override
  public void encode(ByteBuf output) {
    table.encode(output);
    WirePrimitives.writeList(output.writeLong(manifestKey), partIds, output::writeLong);
    WirePrimitives.writeList(output.writeByte(bucket), tenants, tenant -> tenant.encode(output));
    WirePrimitives.writeList(
        output, columnIndexes, index -> table.getLayout().encodeColumnIndex(output, index));
    output.writeBoolean(mayWait);
  }

  @Override
  public long estimateRetainedBytes() {
    return table.estimateRetainedBytes()
        + (long) BYTES_PER_PART * partIds.size()
        + (long) BYTES_PER_TENANT * tenants.size();
  }
}
