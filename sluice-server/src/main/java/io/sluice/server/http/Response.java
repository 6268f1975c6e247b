package io.sluice.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.SocketWriter;
import java.net.URLEncoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Frames the response to one request: a complete body, or the stream of a result. */
final class Response {
  static final String JSON_LINES = "application/x-ndjson";

  private static final byte[] STREAM_HEADERS =
      ("HTTP/1.1 200 OK\r\nContent-Type: " + JSON_LINES + "\r\n").getBytes(US_ASCII);
  private static final byte[] CHUNKED_HEADER =
      "Transfer-Encoding: chunked\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(US_ASCII);
  private static final String CLOSE_HEADER = "Connection: close\r\n";
  private static final String BROWSER_HEADERS =
      """
      Cache-Control: no-store\r
      X-Content-Type-Options: nosniff\r
      Content-Security-Policy: default-src 'self'; frame-ancestors 'none'\r
      """;
  private static final String PREFLIGHT_HEADERS =
      """
      HTTP/1.1 204 No Content\r
      Access-Control-Allow-Methods: GET, POST, DELETE\r
      Access-Control-Allow-Headers: Authorization, Content-Type, Content-Encoding, Idempotency-Key, traceparent\r
      Access-Control-Max-Age: 7200\r
      """;
  private static final int CHUNK_SIZE_DIGIT_COUNT = 8;

  /** Compressing a larger piece would delay the other connections of the network thread. */
  private static final int MAX_COMPRESSED_PIECE_BYTES = 256 << 10;

  private static final int CRLF = '\r' << 8 | '\n';

  private final SocketWriter socket;
  private final boolean isChunked;
  private final boolean hasBody;
  private final boolean isPageRequest;
  private final boolean hasToken;
  private final String originHeaders;
  private ResultFormat format = ResultFormat.JSON;
  private @Nullable GzipFramer gzip;
  private @Nullable String queryId;
  private @Nullable String warning;
  private boolean isKeepAlive;
  private boolean isStreaming;
  private boolean isFinished;

  Response(SocketWriter socket, HttpRequest request, @Nullable String allowedOrigin) {
    this.socket = socket;
    this.hasToken = AccessControl.hasToken(request);
    this.originHeaders =
        allowedOrigin == null
            ? ""
            : "Access-Control-Allow-Origin: " + allowedOrigin + "\r\nVary: Origin\r\n";
    this.isPageRequest =
        request.headers().contains("Upgrade-Insecure-Requests")
            || "navigate".equals(request.headers().get("Sec-Fetch-Mode"));
    this.isChunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    this.isKeepAlive = isChunked && HttpUtil.isKeepAlive(request);
    this.hasBody = !request.method().equals(HttpMethod.HEAD);
  }

  SocketWriter getSocket() {
    return socket;
  }

  ResultFormat getFormat() {
    return format;
  }

  /**
   * Sets how a stream is encoded. DataRow messages become CSV.
   *
   * @throws QueryException for CSV without chunks, which could not show that it is incomplete
   */
  void setFormat(ResultFormat format, boolean isCompressed) {
    if (!isChunked && format.protocol() == ResultFormat.Protocol.POSTGRES) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "\"format\": \"csv\" needs HTTP/1.1, because HTTP/1.0 cannot show that a result has failed"
              + " midway");
    }
    this.format = format;
    this.gzip = isCompressed ? new GzipFramer() : null;
  }

  /** Sets the warning that the headers of a file without an end marker have. */
  void setWarning(@Nullable String warning) {
    this.warning = warning;
  }

  private boolean isFile() {
    return format.protocol() != ResultFormat.Protocol.JSON;
  }

  /** Sets the id that the headers of a file name. */
  void setQueryId(@Nullable String queryId) {
    this.queryId = queryId;
  }

  /** Makes the connection close after this response. */
  void disableKeepAlive() {
    isKeepAlive = false;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Tells a browser which requests the allowed origin may send. */
  void sendPreflight() {
    ByteBufUtil.writeAscii(socket.getBuffer(), PREFLIGHT_HEADERS + formatCommonHeaders() + "\r\n");
    finishResponse();
  }

  void sendBody(HttpResponseStatus status, String contentType, byte[] body) {
    String headers =
        "HTTP/1.1 %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n%s%s%s\r\n"
            .formatted(
                status,
                contentType,
                body.length,
                BROWSER_HEADERS,
                formatStatusHeaders(status),
                formatCommonHeaders());
    ByteBufUtil.writeAscii(socket.getBuffer(), headers);
    socket.getBuffer().writeBytes(body, 0, hasBody ? body.length : 0);
    finishResponse();
  }

  /** Ends the response with the failure of its statement, which in JSON Lines is no HTTP error. */
  void sendQueryError(QueryException error) {
    if (isFile()) {
      sendError(
          new HttpException(
              error.getSqlState().isRetryable()
                  ? HttpResponseStatus.SERVICE_UNAVAILABLE
                  : HttpResponseStatus.UNPROCESSABLE_ENTITY,
              error));
    } else {
      appendLines(output -> ByteBufUtil.writeUtf8(output, JsonLines.formatError(error)));
      finishStream();
    }
  }

  /**
   * Ends the response with an error line. Once a stream has begun, its status stays 200. A file
   * cannot hold the line, so its connection closes without the last HTTP chunk.
   */
  void sendError(HttpException refusal) {
    byte[] line = JsonLines.formatError(refusal.getError()).getBytes(UTF_8);
    if (isStreaming && isFile()) {
      disableKeepAlive();
      finishResponse();
    } else if (isStreaming) {
      appendLines(output -> output.writeBytes(line));
      finishStream();
    } else if (isPageRequest) {
      sendBody(
          refusal.getStatus(),
          "text/plain; charset=utf-8",
          formatErrorPage(refusal).getBytes(UTF_8));
    } else {
      sendBody(refusal.getStatus(), JSON_LINES, line);
    }
  }

  private String formatCommonHeaders() {
    return isKeepAlive ? originHeaders : originHeaders + CLOSE_HEADER;
  }

  private String formatFileHeaders() {
    String mediaType =
        switch (format.protocol()) {
          case ARROW -> "application/vnd.apache.arrow.stream";
          case ARROW_FILE -> "application/vnd.apache.arrow.file";
          case PARQUET -> "application/vnd.apache.parquet";
          default -> "text/csv; charset=utf-8";
        };
    return "HTTP/1.1 200 OK\r\nContent-Type: %s\r\n".formatted(mediaType)
        + (warning == null
            ? ""
            : "Sluice-Warning: %s\r\n".formatted(URLEncoder.encode(warning, UTF_8)))
        + (queryId == null
            ? ""
            : "Sluice-Query-Id: %s\r\nAccess-Control-Expose-Headers: Sluice-Query-Id, Sluice-Warning\r\n"
                .formatted(queryId));
  }

  private String formatStatusHeaders(HttpResponseStatus status) {
    if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      return "Retry-After: 1\r\n";
    }
    return status.equals(HttpResponseStatus.UNAUTHORIZED) ? formatChallenge() : "";
  }

  private String formatChallenge() {
    return hasToken
        ? "WWW-Authenticate: Bearer realm=\"Sluice\", error=\"invalid_token\"\r\n"
        : "WWW-Authenticate: Basic realm=\"Sluice\", charset=\"UTF-8\"\r\n";
  }

  /** Returns the text for a browser that opens a page, and would download an error line. */
  private static String formatErrorPage(HttpException refusal) {
    String message = refusal.getError().getMessage();
    return refusal.getStatus().equals(HttpResponseStatus.UNAUTHORIZED)
        ? "Sign-in failed: %s.\nReload the page to enter a user name and password.\n"
            .formatted(message)
        : "%s: %s.\n".formatted(refusal.getStatus(), message);
  }

  /** Appends what {@code producer} writes, which must not be empty, to a stream with status 200. */
  void appendLines(Consumer<ByteBuf> producer) {
    int start = beginChunk();
    if (gzip == null) {
      producer.accept(socket.getBuffer());
    } else {
      ByteBuf piece = Unpooled.buffer();
      producer.accept(piece);
      gzip.writeCompressed(piece, socket.getBuffer());
    }
    endChunk(start, 0);
  }

  /** Appends a line of {@code rows}, which the socket releases, between two ASCII texts. */
  void appendRows(String prefix, ByteBuf rows, String suffix) {
    if (gzip == null) {
      appendUncompressed(output -> ByteBufUtil.writeAscii(output, prefix), rows, suffix);
      return;
    }
    try {
      if (rows.readableBytes() <= MAX_COMPRESSED_PIECE_BYTES) {
        appendLines(output -> {
          ByteBufUtil.writeAscii(output, prefix);
          ByteBufUtil.writeAscii(output.writeBytes(rows), suffix);
        });
      } else {
        appendLines(output -> ByteBufUtil.writeAscii(output, prefix));
        appendStoredBlocks(gzip, rows);
        appendLines(output -> ByteBufUtil.writeAscii(output, suffix));
      }
    } finally {
      rows.release();
    }
  }

  private void appendStoredBlocks(GzipFramer framer, ByteBuf rows) {
    while (rows.isReadable()) {
      ByteBuf block =
          rows.readRetainedSlice(Math.min(rows.readableBytes(), GzipFramer.MAX_STORED_BLOCK_BYTES));
      appendUncompressed(output -> framer.writeStoredHeader(block, output), block, "");
    }
  }

  private void appendUncompressed(Consumer<ByteBuf> prefixProducer, ByteBuf rows, String suffix) {
    int start = beginChunk();
    int rowBytes = rows.readableBytes();
    prefixProducer.accept(socket.getBuffer());
    int prefixEnd = socket.getBuffer().writerIndex();
    socket.appendRetained(rows);
    int copiedBytes = socket.getBuffer().writerIndex() - prefixEnd;
    ByteBufUtil.writeAscii(socket.getBuffer(), suffix);
    endChunk(start, rowBytes - copiedBytes);
  }

  /** Returns the index in the socket's buffer at which the chunk's content starts. */
  private int beginChunk() {
    ByteBuf output = socket.getBuffer();
    if (!isStreaming) {
      isStreaming = true;
      if (isFile()) {
        ByteBufUtil.writeAscii(output, formatFileHeaders());
      } else {
        output.writeBytes(STREAM_HEADERS);
      }
      ByteBufUtil.writeAscii(output, formatCommonHeaders());
      if (gzip != null) {
        ByteBufUtil.writeAscii(output, "Content-Encoding: gzip\r\n");
      }
      if (isChunked) {
        output.writeBytes(CHUNKED_HEADER);
      } else {
        output.writeShort(CRLF);
      }
    }
    if (isChunked) {
      output.writeZero(CHUNK_SIZE_DIGIT_COUNT).writeShort(CRLF);
    }
    return output.writerIndex();
  }

  /** Ends a chunk that has {@code queuedBytes} outside the socket's buffer. */
  private void endChunk(int start, int queuedBytes) {
    if (!isChunked) {
      return;
    }
    ByteBuf output = socket.getBuffer();
    int sizeIndex = start - Short.BYTES - CHUNK_SIZE_DIGIT_COUNT;
    int size = output.writerIndex() - start + queuedBytes;
    for (int digit = CHUNK_SIZE_DIGIT_COUNT - 1; digit >= 0; digit--, size >>>= 4) {
      output.setByte(sizeIndex + digit, Character.forDigit(size & 15, 16));
    }
    output.writeShort(CRLF);
  }

  void finishStream() {
    if (gzip instanceof GzipFramer framer) {
      int start = beginChunk();
      framer.writeTrailer(socket.getBuffer());
      endChunk(start, 0);
    }
    if (isChunked) {
      socket.getBuffer().writeBytes(LAST_CHUNK);
    }
    finishResponse();
  }

  private void finishResponse() {
    isFinished = true;
    if (isKeepAlive) {
      socket.flushOutput();
    } else {
      socket.flushAndClose();
    }
  }
}
