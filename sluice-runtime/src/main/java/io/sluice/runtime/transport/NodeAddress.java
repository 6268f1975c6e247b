package io.sluice.runtime.transport;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** The address on which a node's transport listens. It identifies the node to its peers. */
public record NodeAddress(String host, int port) {
  /** Reads an address that {@link #encode} wrote. */
  public static NodeAddress decode(ByteBuf input) {
    String host = input.readString(input.readUnsignedByte(), StandardCharsets.UTF_8);
    return new NodeAddress(host, input.readUnsignedShort());
  }

  public void encode(ByteBuf output) {
    byte[] hostBytes = host.getBytes(StandardCharsets.UTF_8);
    output.writeByte(hostBytes.length).writeBytes(hostBytes).writeShort(port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
