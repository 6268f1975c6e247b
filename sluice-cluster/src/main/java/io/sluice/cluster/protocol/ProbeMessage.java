package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.storage.source.OwnedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Renews a session's lease and asks for a {@link StatusMessage}.
 *
 * @param joinTarget the target of the {@link JoinMessage} if the probe opens the session, else null
 * @param ownedRows null if they are unchanged
 * @param mapVersion that of the coordinator's latest placement map
 * @param map that map, if the node may lack it
 * @param hasData whether the coordinator's data location has a table
 * @param isDelayed whether the coordinator finds the round trips to the node far too long
 */
public record ProbeMessage(
    long sessionId,
    @Nullable NodeAddress joinTarget,
    @Nullable OwnedRows ownedRows,
    long mapVersion,
    @Nullable PlacementMap map,
    List<RemoteCpu> remoteCpuTimes,
    boolean hasData,
    boolean isDelayed)
    implements Message {
  public static final MessageType<ProbeMessage> TYPE =
      new MessageType<>(MessageCodes.PROBE, ProbeMessage::decode);

  /** The CPU time that an attempt has used on the other workers, which decays its priority. */
  public record RemoteCpu(long attemptId, long cpuNanos) {}

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(sessionId).writeBoolean(joinTarget != null);
    if (joinTarget != null) {
      joinTarget.encode(output);
    }
    output.writeBoolean(ownedRows != null);
    if (ownedRows != null) {
      ownedRows.encode(output);
    }
    PlacementMap.encode(output.writeLong(mapVersion), map);
    WirePrimitives.writeList(
        output, remoteCpuTimes, time -> output.writeLong(time.attemptId).writeLong(time.cpuNanos));
    output.writeBoolean(hasData).writeBoolean(isDelayed);
  }

  private static ProbeMessage decode(ByteBuf input) {
    return new ProbeMessage(
        input.readLong(),
        input.readBoolean() ? NodeAddress.decode(input) : null,
        input.readBoolean() ? OwnedRows.decode(input) : null,
        input.readLong(),
        PlacementMap.decode(input),
        WirePrimitives.readList(input, () -> new RemoteCpu(input.readLong(), input.readLong())),
        input.readBoolean(),
        input.readBoolean());
  }
}
