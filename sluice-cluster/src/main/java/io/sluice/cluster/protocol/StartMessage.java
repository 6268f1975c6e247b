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
  private final Runnable dequeueAction;

  /** Creates a message for the sender's own node. */
  public StartMessage(long sessionId, Assignment assignment) {
    this.sessionId = sessionId;
    this.assignment = assignment;
    this.encodedAssignment = null;
    this.isDeferrable = false;
    this.dequeueAction = () -> {};
  }

  StartMessage(long sessionId, byte[] encodedAssignment, boolean isDeferrable) {
    this(sessionId, encodedAssignment, isDeferrable, () -> {});
  }

  private StartMessage(
      long sessionId,
      byte @Nullable [] encodedAssignment,
      boolean isDeferrable,
      Runnable dequeueAction) {
    this.dequeueAction = dequeueAction;
    this.sessionId = sessionId;
    this.assignment = null;
    this.encodedAssignment = encodedAssignment;
    this.isDeferrable = isDeferrable;
  }

  /**
   * Returns this encoded message with an action that runs when the transport no longer holds it.
   */
  public StartMessage withDequeueAction(Runnable action) {
    return new StartMessage(sessionId, encodedAssignment, isDeferrable, action);
  }

  @Override
  public void handleDequeue() {
    dequeueAction.run();
  }

  public long getSessionId() {
    return sessionId;
  }

  /** Returns the length of the encoded assignment, or 0 for a message to the sender's own node. */
  public int getEncodedBytes() {
    return encodedAssignment == null ? 0 : encodedAssignment.length;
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
