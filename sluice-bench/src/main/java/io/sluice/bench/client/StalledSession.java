package io.sluice.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * A PostgreSQL session that sends a query and reads none of its result, which no JDBC driver can
 * do. It supports neither TLS nor passwords.
 */
public final class StalledSession implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int CANCEL_REQUEST_CODE = 80_877_102;

  private final InetSocketAddress address;
  private final Socket socket;
  private byte[] backendKey = {};

  /** Opens a session with {@code settings} as its start-up parameters. */
  public StalledSession(InetSocketAddress address, Map<String, String> settings)
      throws IOException {
    this.address = address;
    this.socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    var parameters = new StringBuilder("user\0" + ClientSettings.DEFAULT_USER + "\0");
    settings.forEach((name, value) -> parameters.append(name + "\0" + value + "\0"));
    writePacket(socket, PROTOCOL_VERSION, (parameters + "\0").getBytes(UTF_8));
    var input = new DataInputStream(socket.getInputStream());
    for (byte type = 0; type != 'Z'; ) {
      type = input.readByte();
      byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
      if (type == 'K') {
        backendKey = body;
      } else if (type == 'E') {
        throw new IOException(address + " refused the session: " + new String(body, UTF_8));
      }
    }
  }

  public int getProcessId() {
    return ByteBuffer.wrap(backendKey).getInt();
  }

  public void sendQuery(String sql) throws IOException {
    byte[] text = (sql + "\0").getBytes(UTF_8);
    int length = Integer.BYTES + text.length;
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(1 + length).put((byte) 'Q').putInt(length).put(text).array());
  }

  /** Sends a CancelRequest for this session on a new connection. */
  public void sendCancelRequest() throws IOException {
    try (Socket connection = new Socket(address.getAddress(), address.getPort())) {
      writePacket(connection, CANCEL_REQUEST_CODE, backendKey);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static void writePacket(Socket target, int code, byte[] body) throws IOException {
    int length = 2 * Integer.BYTES + body.length;
    target
        .getOutputStream()
        .write(ByteBuffer.allocate(length).putInt(length).putInt(code).put(body).array());
  }
}
