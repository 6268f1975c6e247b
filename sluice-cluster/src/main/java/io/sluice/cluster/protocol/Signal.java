package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.api.AccessScope;
import io.sluice.columnar.wire.WirePrimitives;
import org.jspecify.annotations.Nullable;

/**
 * A request to stop a query or a connection, which may be on any coordinator.
 *
 * @param targetId the id of a query, or the process id of a backend
 * @param requester limits the work that may be stopped
 * @param secretKey if not null, the key that the backend must have
 */
public record Signal(Kind kind, long targetId, AccessScope requester, byte @Nullable [] secretKey) {
  /** What a signal does. */
  public enum Kind {
    CANCEL_QUERY,
    CANCEL_BACKEND,
    TERMINATE_BACKEND
  }

  /** A signal on its way to other coordinators. All its copies have the same {@code id}. */
  public record Delivery(long id, Signal signal) {
    static Delivery decode(ByteBuf input) {
      return new Delivery(input.readLong(), Signal.decode(input));
    }

    void encode(ByteBuf output) {
      signal.encode(output.writeLong(id));
    }
  }

  private static Signal decode(ByteBuf input) {
    return new Signal(
        Kind.values()[input.readByte()],
        input.readLong(),
        new AccessScope(
            input.readBoolean() ? WirePrimitives.readText(input) : null, input.readBoolean()),
        input.readBoolean() ? WirePrimitives.readBytes(input) : null);
  }

  void encode(ByteBuf output) {
    output.writeByte(kind.ordinal()).writeLong(targetId).writeBoolean(requester.tenant() != null);
    if (requester.tenant() != null) {
      WirePrimitives.writeText(output, requester.tenant());
    }
    output.writeBoolean(requester.isBound());
    output.writeBoolean(secretKey != null);
    if (secretKey != null) {
      WirePrimitives.writeBytes(output, secretKey);
    }
  }
}
