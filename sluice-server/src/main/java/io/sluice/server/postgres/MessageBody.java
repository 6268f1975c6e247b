package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.ParameterValue;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a client's message or binary value. Reading past its end is an error. */
record MessageBody(ByteBuf bytes) {
  byte readByte() {
    return requireBytes(Byte.BYTES).readByte();
  }

  short readShort() {
    return requireBytes(Short.BYTES).readShort();
  }

  int readUnsignedShort() {
    return requireBytes(Short.BYTES).readUnsignedShort();
  }

  int readInt() {
    return requireBytes(Integer.BYTES).readInt();
  }

  long readLong() {
    return requireBytes(Long.BYTES).readLong();
  }

  /** Reads a NUL-terminated UTF-8 string. */
  String readString() {
    int length = bytes.bytesBefore((byte) 0);
    if (length < 0) {
      throw createProtocolError("invalid string in message");
    }
    String text = length == 0 ? "" : readText(length);
    bytes.skipBytes(1);
    return text;
  }

  String readRemainingText() {
    return readText(bytes.readableBytes());
  }

  byte[] readRemainingBytes() {
    byte[] content = new byte[bytes.readableBytes()];
    bytes.readBytes(content);
    return content;
  }

  /** Reads a value with a four-byte length; the length -1 gives null. */
  @Nullable MessageBody readValue() {
    int length = readInt();
    return length == -1 ? null : new MessageBody(requireBytes(length).readSlice(length));
  }

  void expectEnd() {
    if (bytes.isReadable()) {
      throw createProtocolError("invalid message format");
    }
  }

  static QueryException createProtocolError(String message) {
    return new QueryException(SqlState.PROTOCOL_VIOLATION, message);
  }

  private String readText(int length) {
    int start = bytes.readerIndex();
    String text = bytes.readString(length, StandardCharsets.UTF_8);
    // Decoding replaces malformed input with U+FFFD, so only then is a strict check needed.
    if (text.indexOf('\uFFFD') >= 0
        && !ByteBufUtil.isText(bytes, start, length, StandardCharsets.UTF_8)) {
      throw ParameterValue.createEncodingError();
    }
    return text;
  }

  private ByteBuf requireBytes(int byteCount) {
    if (byteCount < 0 || bytes.readableBytes() < byteCount) {
      throw createProtocolError("insufficient data left in message");
    }
    return bytes;
  }
}
