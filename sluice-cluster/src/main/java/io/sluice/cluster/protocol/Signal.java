package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.storage.source.WireFormat;
import org.jspecify.annotations.Nullable;

/**
 * A request to stop a query or a connection, which may be on any coordinator.
 *
 * @param targetId the id of a query, or the process id of a backend
 * @param requesterTenant if not null, the only tenant whose work may be stopped
 * @param secretKey if not null, the key that the backend must have
 */
public record Signal(
    Kind kind, long targetId, @Nullable String requesterTenant, byte @Nullable [] secretKey) {
  /** What a signal does. */
  public enum Kind {
    CANCEL_QUERY,
    CANCEL_BACKEND,
    TERMINATE_BACKEND
  }

  /** Returns whether the signal may affect a session that is restricted to {@code ownerTenant}. */
  public boolean mayAffectTenant(@Nullable String ownerTenant) {
    return requesterTenant == null || requesterTenant.equals(ownerTenant);
  }

  static Signal decode(ByteBuf input) {
    return new Signal(
        Kind.values()[input.readByte()],
        input.readLong(),
        input.readBoolean() ? WireFormat.readText(input) : null,
        input.readBoolean() ? WireFormat.readBytes(input) : null);
  }

  void encode(ByteBuf output) {
    output.writeByte(kind.ordinal()).writeLong(targetId).writeBoolean(requesterTenant != null);
    if (requesterTenant != null) {
      WireFormat.writeText(output, requesterTenant);
    }
    output.writeBoolean(secretKey != null);
    if (secretKey != null) {
      WireFormat.writeBytes(output, secretKey);
    }
  }
}
