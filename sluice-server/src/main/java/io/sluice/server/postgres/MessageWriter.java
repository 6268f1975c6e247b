package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.sluice.columnar.Column;
import io.sluice.columnar.PostgresType;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.net.SocketWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Appends the server's messages to a connection's output. It never flushes. */
record MessageWriter(SocketWriter socket) {
  static final char PARSE_COMPLETE = '1';
  static final char BIND_COMPLETE = '2';
  static final char CLOSE_COMPLETE = '3';
  static final char COPY_IN_RESPONSE = 'G';
  static final char COPY_OUT_RESPONSE = 'H';
  static final char NO_DATA = 'n';
  static final char PORTAL_SUSPENDED = 's';
  static final char EMPTY_QUERY_RESPONSE = 'I';

  /** The message of the error that makes drivers prepare a statement again. */
  static final String CHANGED_RESULT_MESSAGE = "cached plan must not change result type";

  private static final int MAX_ERROR_MESSAGE_LENGTH = 4096;
  private static final byte[] END_MARKER_PREFIX =
      "SNOTICE\0VNOTICE\0C00000\0Mend of result: query_id=".getBytes(StandardCharsets.US_ASCII);

  void writeCopyResponse(char type, int columnCount, boolean isBinary) {
    int start = beginMessage(type);
    ByteBuf output = socket.getBuffer().writeBoolean(isBinary).writeShort(columnCount);
    for (int column = 0; column < columnCount; column++) {
      output.writeShort(isBinary ? 1 : 0);
    }
    endMessage(start);
  }

  void writeEmptyMessage(char type) {
    socket.getBuffer().writeByte(type).writeInt(Integer.BYTES);
  }

  void writeAuthentication(int code, String data) {
    int start = beginMessage('R');
    ByteBufUtil.writeUtf8(socket.getBuffer().writeInt(code), data);
    endMessage(start);
  }

  void writeProtocolNegotiation(int version, List<String> unknownOptions) {
    int start = beginMessage('v');
    socket.getBuffer().writeInt(version).writeInt(unknownOptions.size());
    unknownOptions.forEach(this::writeString);
    endMessage(start);
  }

  void writeBackendKey(int processId, byte[] secretKey) {
    int start = beginMessage('K');
    socket.getBuffer().writeInt(processId).writeBytes(secretKey);
    endMessage(start);
  }

  void writeParameterStatus(String name, String value) {
    int start = beginMessage('S');
    writeString(name);
    writeString(value);
    endMessage(start);
  }

  void writeReadyForQuery(char transactionStatus) {
    socket.getBuffer().writeByte('Z').writeInt(Integer.BYTES + 1).writeByte(transactionStatus);
  }

  void writeParameterDescription(int[] oids) {
    int start = beginMessage('t');
    ByteBuf buffer = socket.getBuffer().writeShort(oids.length);
    for (int oid : oids) {
      buffer.writeInt(oid);
    }
    endMessage(start);
  }

  /** Describes {@code columns}; without {@code hasModifiers}, decimals have no stated digits. */
  void writeRowDescription(List<Column> columns, ResultFormat format, boolean hasModifiers) {
    int start = beginMessage('T');
    ByteBuf buffer = socket.getBuffer().writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      writeString(column.name());
      // The table's OID and the attribute number stay 0, as for a computed column.
      buffer.writeInt(0).writeShort(0);
      buffer.writeInt(column.findOid());
      buffer.writeShort(PostgresType.findLength(column.type()));
      buffer.writeInt(hasModifiers ? PostgresType.findModifier(column.type()) : -1);
      buffer.writeShort(format.binaryColumns().get(index) ? 1 : 0);
    }
    endMessage(start);
  }

  void writeCommandComplete(String tag) {
    int start = beginMessage('C');
    writeString(tag);
    endMessage(start);
  }

  void writeEndMarker(String queryId, long rowCount, String checksum) {
    int start = beginMessage('N');
    socket.getBuffer().writeBytes(END_MARKER_PREFIX);
    writeString(queryId + " row_count=" + rowCount + " checksum=" + checksum);
    socket.getBuffer().writeByte(0);
    endMessage(start);
  }

  void writeWarning(String sqlState, String message) {
    writeReport('N', "WARNING", sqlState, message, 0);
  }

  /** Writes an ErrorResponse with the {@code severity} ERROR or FATAL. */
  void writeError(String severity, QueryException error) {
    writeReport(
        'E', severity, error.getSqlState().getCode(), error.getMessage(), error.getPosition());
  }

  private void writeReport(
      char type, String severity, String sqlState, String message, int position) {
    int start = beginMessage(type);
    writeString("S" + severity);
    writeString("V" + severity);
    writeString("C" + sqlState);
    writeString(
        message.length() > MAX_ERROR_MESSAGE_LENGTH
            ? "M" + message.substring(0, MAX_ERROR_MESSAGE_LENGTH) + "..."
            : "M" + message);
    if (position > 0) {
      writeString("P" + position);
    }
    if (message.equals(CHANGED_RESULT_MESSAGE)) {
      // pgjdbc and asyncpg recognize the error by the PostgreSQL routine that raises it.
      writeString("RRevalidateCachedQuery");
    }
    socket.getBuffer().writeByte(0);
    endMessage(start);
  }

  /** Writes a NUL-terminated string. A NUL in it, which data can supply, would end it early. */
  private void writeString(String text) {
    ByteBuf buffer = socket.getBuffer();
    ByteBufUtil.writeUtf8(buffer, text.replace('\0', ' '));
    buffer.writeByte(0);
  }

  /** Starts a message, and returns the index that {@link #endMessage} needs. */
  int beginMessage(char type) {
    return socket.getBuffer().writeByte(type).writeInt(0).writerIndex() - Integer.BYTES;
  }

  void endMessage(int lengthIndex) {
    ByteBuf buffer = socket.getBuffer();
    buffer.setInt(lengthIndex, buffer.writerIndex() - lengthIndex);
  }
}
