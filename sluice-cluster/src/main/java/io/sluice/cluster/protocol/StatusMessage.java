package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.source.OwnedRows;
import io.sluice.storage.source.PreloadState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link ProbeMessage}.
 *
 * @param isDraining whether the node is about to stop, and so wants no new attempts
 * @param isLoading whether the worker should get no attempts: it has just started and is loading
 *     its cache, or its disk does not answer
 * @param isCompiling whether the worker has loaded its cache, and needs attempts to compile its
 *     code
 * @param isDelayed whether the latest probe of any coordinator has said so
 * @param heldUnits the owned units whose hot columns the worker has caught up on
 * @param mapVersion that of the node's placement map
 * @param map that map, if it is newer than the coordinator's
 * @param attempts the session's attempts that have run since the previous status
 */
public record StatusMessage(
    long sessionId,
    boolean isDraining,
    boolean isLoading,
    boolean isCompiling,
    boolean isDelayed,
    PreloadState preloadState,
    OwnedRows.Units heldUnits,
    long mapVersion,
    @Nullable PlacementMap map,
    NodeUsage usage,
    List<AttemptUsage> attempts)
    implements Message {
  public static final MessageType<StatusMessage> TYPE =
      new MessageType<>(MessageCodes.STATUS, StatusMessage::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(sessionId).writeBoolean(isDraining).writeBoolean(isLoading);
    output.writeBoolean(isCompiling).writeBoolean(isDelayed);
    heldUnits.encode(output.writeByte(preloadState.ordinal()));
    PlacementMap.encode(output.writeLong(mapVersion), map);
    usage.encode(output);
    WirePrimitives.writeList(output, attempts, attempt -> attempt.encode(output));
  }

  private static StatusMessage decode(ByteBuf input) {
    return new StatusMessage(
        input.readLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        PreloadState.values()[input.readByte()],
        OwnedRows.Units.decode(input),
        input.readLong(),
        PlacementMap.decode(input),
        NodeUsage.decode(input),
        WirePrimitives.readList(input, () -> AttemptUsage.decode(input)));
  }
}
