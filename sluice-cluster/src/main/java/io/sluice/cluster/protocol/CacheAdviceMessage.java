package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.source.SourceSet;
import io.sluice.storage.source.WireFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker what to load ahead and what to delete. No answer of a query depends on it.
 *
 * @param peers the workers that divide the decoding of files in arrival order, or null if unchanged
 * @param liveSetIds the sorted ids of all source sets that are worth keeping, or null
 * @param obsoleteSetIds the sorted ids of sets that have left the catalog
 */
public record CacheAdviceMessage(
    @Nullable List<NodeAddress> peers,
    long @Nullable [] liveSetIds,
    long[] obsoleteSetIds,
    List<Fill> fills)
    implements Message {
  public static final MessageType<CacheAdviceMessage> TYPE =
      new MessageType<>(MessageCodes.CACHE_ADVICE, CacheAdviceMessage::decode);

  /** Sets of one table, the newest first, and the columns that tenant queries read from it. */
  public record Fill(List<SourceSet> sets, BitSet columns) {}

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeBoolean(peers != null);
    if (peers != null) {
      WireFormat.writeList(output, peers, peer -> peer.encode(output));
    }
    output.writeBoolean(liveSetIds != null);
    if (liveSetIds != null) {
      writeIds(output, liveSetIds);
    }
    writeIds(output, obsoleteSetIds);
    WireFormat.writeList(
        output,
        fills,
        fill -> {
          WireFormat.writeList(output, fill.sets(), set -> set.encode(output));
          WireFormat.writeBytes(output, fill.columns().toByteArray());
        });
  }

  private static CacheAdviceMessage decode(ByteBuf input) {
    return new CacheAdviceMessage(
        input.readBoolean() ? WireFormat.readList(input, () -> NodeAddress.decode(input)) : null,
        input.readBoolean() ? readIds(input) : null,
        readIds(input),
        WireFormat.readList(
            input,
            () ->
                new Fill(
                    WireFormat.readList(input, () -> SourceSet.decode(input)),
                    BitSet.valueOf(WireFormat.readBytes(input)))));
  }

  private static void writeIds(ByteBuf output, long[] setIds) {
    output.writeInt(setIds.length);
    Arrays.stream(setIds).forEach(output::writeLong);
  }

  private static long[] readIds(ByteBuf input) {
    long[] setIds = new long[WireFormat.readCount(input)];
    Arrays.setAll(setIds, _ -> input.readLong());
    return setIds;
  }
}
