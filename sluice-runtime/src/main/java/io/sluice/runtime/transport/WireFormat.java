package io.sluice.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes on a link. A frame is its body's length and CRC-32C, four bytes each, and then the
 * body: a type code and a message. Each side's first frame is a handshake.
 */
final class WireFormat {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int MAX_HANDSHAKE_BYTES = 512;

  /** A larger message travels in fragments, because a node has little direct memory for frames. */
  static final int MAX_CONTENT_BYTES = 256 << 10;

  static final int MAX_BODY_BYTES = 1 + MAX_CONTENT_BYTES;
  static final int HANDSHAKE_CODE = 0;
  static final int HEARTBEAT_CODE = 1;

  /** Ends an idle link. The body is the number of messages that its sender has received. */
  static final int CLOSE_CODE = -1;

  /**
   * Begins a message in fragments. The body is its code, and the lengths of encoding and payload.
   */
  static final int LARGE_MESSAGE_CODE = -2;

  /** Continues the unfinished message that began last. */
  static final int FRAGMENT_CODE = -3;

  private static final int MAGIC = 0x534C4345;

  /** Increase it in each release that changes the encoding of a message or a plan. */
  private static final int RELEASE_VERSION = 14;

  /** The property lets one build rehearse an upgrade to an incompatible one. */
  private static final int PROTOCOL_VERSION =
      Integer.getInteger(TransportConfig.PROTOCOL_VERSION_PROPERTY, RELEASE_VERSION);

  private WireFormat() {}

  /** Appends a frame of type {@code code} whose message {@code encoder} writes. */
  static void writeFrame(ByteBuf output, int code, Consumer<ByteBuf> encoder) {
    int headerIndex = output.writerIndex();
    output.writeLong(0).writeByte(code);
    encoder.accept(output);
    int bodyIndex = headerIndex + HEADER_BYTES;
    int bodyBytes = output.writerIndex() - bodyIndex;
    output.setInt(headerIndex, bodyBytes);
    output.setInt(headerIndex + Integer.BYTES, computeChecksum(output, bodyIndex, bodyBytes));
  }

  /** Consumes one frame and returns its verified body, or returns null if it is incomplete. */
  static @Nullable ByteBuf readFrame(ByteBuf input, int maxBodyBytes) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int bodyBytes = input.getInt(input.readerIndex());
    if (bodyBytes < 1 || bodyBytes > maxBodyBytes) {
      throw new CorruptedFrameException(
          "frame has length=" + bodyBytes + ", outside [1, " + maxBodyBytes + "]");
    }
    if (input.readableBytes() < HEADER_BYTES + bodyBytes) {
      return null;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    int checksum = computeChecksum(input, input.readerIndex(), bodyBytes);
    if (checksum != expectedChecksum) {
      throw new CorruptedFrameException(
          "frame has checksum=%08x, expected_checksum=%08x".formatted(checksum, expectedChecksum));
    }
    return input.readSlice(bodyBytes);
  }

  static void writeHandshake(ByteBuf output, NodeAddress localAddress) {
    writeFrame(
        output,
        HANDSHAKE_CODE,
        body -> localAddress.encode(body.writeInt(MAGIC).writeInt(PROTOCOL_VERSION)));
  }

  /** Checks the body of a handshake frame and returns the peer's advertised address. */
  static NodeAddress readHandshake(ByteBuf body) {
    if (body.readByte() != HANDSHAKE_CODE || body.readInt() != MAGIC) {
      throw new CorruptedFrameException("the first frame is not a Sluice handshake");
    }
    int version = body.readInt();
    if (version != PROTOCOL_VERSION) {
      throw new CorruptedFrameException(
          "peer has protocol_version=" + version + ", expected_version=" + PROTOCOL_VERSION);
    }
    return NodeAddress.decode(body);
  }

  private static int computeChecksum(ByteBuf buffer, int index, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(index, length));
    return (int) checksum.getValue();
  }
}
