package io.sluice.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class WireFormatTest {
  /** The version follows the type code and the magic number. */
  private static final int VERSION_OFFSET = 1 + Integer.BYTES;

  @Test
  void refusesAHandshakeOfAnotherVersion() {
    NodeAddress address = new NodeAddress("peer", 1);
    ByteBuf frame = Unpooled.buffer();
    WireFormat.writeHandshake(frame, address);
    ByteBuf body = WireFormat.readFrame(frame, WireFormat.MAX_HANDSHAKE_BYTES);

    assertThat(WireFormat.readHandshake(body.copy())).isEqualTo(address);
    assertThatThrownBy(() -> WireFormat.readHandshake(body.setInt(VERSION_OFFSET, 999)))
        .hasMessageContaining("peer has protocol_version=999, expected_version=");
  }
}
