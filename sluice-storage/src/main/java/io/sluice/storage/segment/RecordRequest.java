package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.source.TableDefinition;
import java.util.List;

/**
 * Asks for records of one file group in a disk tier. The reply is a {@linkplain
 * ExtractCodec#decodeBlocks list of blocks} for the first of {@code names}, with an empty block for
 * a record that is not stored.
 *
 * @param awaitedStage the ordinal of a stage of the disk fill, or -1. Until the owner has completed
 *     that stage of the bucket, the reply is {@link PeerReplies#createPending}
 */
public record RecordRequest(
    TableDefinition table, int bucket, int awaitedStage, long groupId, List<byte[]> names)
    implements UnitRequest {
  private static final int BYTES_PER_KEY = 48;

  static RecordRequest decode(ByteBuf input) {
    return new RecordRequest(
        TableDefinition.decode(input),
        input.readUnsignedByte(),
        input.readByte(),
        input.readLong(),
        WirePrimitives.readList(input, () -> WirePrimitives.readBytes(input)));
  }

  @Override
  public void encode(ByteBuf output) {
    table.encode(output);
    WirePrimitives.writeList(
        output.writeByte(bucket).writeByte(awaitedStage).writeLong(groupId),
        names,
        name -> WirePrimitives.writeBytes(output, name));
  }

  @Override
  public long estimateRetainedBytes() {
    return table.estimateRetainedBytes()
        + names.stream().mapToLong(name -> BYTES_PER_KEY + name.length).sum();
  }
}
