package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts one worker's part of an attempt. The encoded form depends on the session's earlier
 * messages, so a {@link StartEncoder} creates it and a {@link StartDecoder} reads it.
 */
public final class StartMessage implements Message {
  public static final MessageType<StartMessage> TYPE =
      new MessageType<>(
          MessageCodes.START,
          input -> new StartMessage(input.readLong(), WirePrimitives.readBytes(input), false));

  private final long sessionId;
  private final @Nullable Assignment assignment;
  private final byte @Nullable [] encodedAssignment;
  private final boolean isDeferrable;

  /** Creates a message for the sender's own node. */
  public StartMessage(long sessionId, Assignment assignment) {
    this.sessionId = sessionId;
    this.assignment = assignment;
    this.encodedAssignment = null;
    this.isDeferrable = false;
  }

  StartMessage(long sessionId, byte[] encodedAssignment, boolean isDeferrable) {
    this.sessionId = sessionId;
    this.assignment = null;
    this.encodedAssignment = encodedAssignment;
    this.isDeferrable = isDeferrable;
  }

  public long getSessionId() {
    return sessionId;
  }

  /** Returns the assignment. Call it once for each message of a session, in their order. */
  public Assignment readAssignment(StartDecoder decoder) {
    return assignment != null
        ? assignment
        : decoder.decodeAssignment(Objects.requireNonNull(encodedAssignment));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public boolean isDeferrable() {
    return isDeferrable;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeBytes(
        output.writeLong(sessionId), Objects.requireNonNull(encodedAssignment));
  }
}
