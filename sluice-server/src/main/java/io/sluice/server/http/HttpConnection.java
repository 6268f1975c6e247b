package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.CloseReasons;
import io.sluice.server.net.ReservedBytes;
import io.sluice.server.net.SocketWriter;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client of the HTTP port. It assembles requests from Netty's decoder and answers them one at a
 * time. All of its state is confined to the channel's event loop.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /**
   * A body that may be larger is read only after its headers are authenticated, and is reserved.
   */
  private static final int UNRESERVED_BODY_BYTES = 10_000;

  /** A query that runs this long sends its schema and id without waiting for its rows. */
  private static final long SCHEMA_DELAY_MILLIS = 20;

  private static final int MAX_IDLE_CHECK_COUNT = 10;
  private static final int PROBE_INTERVAL_MILLIS = 500;

  private final Channel channel;
  private final ClientLimits limits;
  private final SocketWriter socket;
  private final RequestRouter router;
  private final Runnable wakeUpAction = this::processInput;
  private final ArrayDeque<HttpObject> backlog = new ArrayDeque<>(2);
  private final Future<?> idleTimer;
  private ByteBuf body = Unpooled.buffer(0);
  private final ReservedBytes bodyMemory;
  private final ReservedBytes requestMemory;

  /** The owner of the current body's reservation, or null if it needs none. */
  private @Nullable String bodyOwner;

  /** Takes the body of the current request instead, if that has rows. */
  private @Nullable RowUpload upload;

  private boolean isAuthenticating;
  private @Nullable HttpRequest request;
  private @Nullable Response response;
  private @Nullable QueryResponder query;
  private int remainingIdleCheckCount = 1;
  private boolean isSchemaTimerStarted;
  private boolean isProcessing;
  private boolean isProbing;

  /** Creates the handler of {@code channel}; one over the connection limit may not run queries. */
  public HttpConnection(Channel channel, HttpContext context, boolean isOverLimit) {
    this.channel = channel;
    this.limits = context.limits();
    this.socket = new SocketWriter(channel, limits);
    this.bodyMemory = new ReservedBytes(limits.getSessionMemory());
    this.requestMemory = new ReservedBytes(limits.getRequestMemory());
    this.router = new RequestRouter(this, context, isOverLimit);
    socket.setDrainListener(wakeUpAction);
    long intervalNanos = ClientLimits.HANDSHAKE_TIMEOUT.toNanos();
    this.idleTimer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfIdle, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (socket.isClosing() || !channel.isActive()) {
      ReferenceCountUtil.release(message);
      return;
    }
    backlog.add((HttpObject) message);
    processInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    idleTimer.cancel(false);
    dropInput();
    requestMemory.releaseReservation();
    if (query != null) {
      query.cancelQuery(CloseReasons.getReason(channel));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.atDebug().setCause(cause).log("closing a client connection");
    channel.close();
  }

  Channel getChannel() {
    return channel;
  }

  Runnable getWakeUpAction() {
    return wakeUpAction;
  }

  /**
   * Sets the size of the current request, which is reserved until its response ends, or throws
   * 53200.
   */
  void reserveRequestBytes(String owner, long byteCount) {
    requestMemory.resizeReservation(owner, byteCount);
  }

  /** Continues the current request with the value of {@code future}, at once if it is complete. */
  <T> void awaitValue(CompletableFuture<T> future, Consumer<T> consumer) {
    if (future.isDone()) {
      consumer.accept(future.join());
      return;
    }
    future.whenCompleteAsync(
        (_, _) -> {
          try {
            if (channel.isActive()) {
              consumer.accept(future.join());
            }
          } catch (RuntimeException e) {
            failRequest(e);
          }
          processInput();
        },
        channel.eventLoop());
  }

  /** Makes {@code responder} produce the current response. */
  void streamQuery(QueryResponder responder) {
    query = responder;
    // One timer serves consecutive queries, because each would cost a system call.
    if (!isSchemaTimerStarted) {
      isSchemaTimerStarted = true;
      channel
          .eventLoop()
          .schedule(this::handleSchemaTimeout, SCHEMA_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void handleSchemaTimeout() {
    isSchemaTimerStarted = false;
    if (query != null) {
      query.sendSchemaEarly();
      processInput();
    }
  }

  private void processInput() {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    try {
      while (channel.isActive()
          && advanceResponse()
          && !isAuthenticating
          && !backlog.isEmpty()
          && socket.checkCapacity()) {
        consumeMessage(backlog.remove());
      }
    } catch (RuntimeException | Error e) {
      // The state is unknown, and the client must not wait for a response.
      channel.close();
      throw e;
    } finally {
      isProcessing = false;
    }
    if (socket.isClosing()) {
      dropInput();
    }
    channel.config().setAutoRead(backlog.isEmpty());
    if (!backlog.isEmpty() && query != null && !isProbing) {
      isProbing = true;
      channel.eventLoop().schedule(this::probeClient, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * While the socket is not read, a client's close waits behind its pipelined requests. A write to
   * a closed socket reveals it.
   */
  private void probeClient() {
    isProbing = false;
    if (channel.isActive() && query != null && !backlog.isEmpty()) {
      query.sendWhitespace();
      processInput();
    }
  }

  private void consumeMessage(HttpObject message) {
    try {
      handleMessage(message);
    } catch (RuntimeException e) {
      failRequest(e);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  /** Returns whether the previous request has been answered. */
  private boolean advanceResponse() {
    if (query != null && query.sendAvailable()) {
      query = null;
    }
    if (response != null && response.isFinished()) {
      response = null;
      requestMemory.releaseReservation();
      remainingIdleCheckCount = MAX_IDLE_CHECK_COUNT;
    }
    return response == null;
  }

  private void handleMessage(HttpObject message) {
    if (message instanceof HttpRequest head) {
      request = head;
    }
    HttpRequest head = request;
    if (head == null) {
      return;
    } else if (message.decoderResult().isFailure()) {
      throw HttpException.createBadRequest("malformed HTTP request");
    } else if (message == head) {
      handleHead(head);
    }
    if (message instanceof HttpContent content) {
      appendBody(content.content());
    }
    if (message instanceof LastHttpContent && upload instanceof RowUpload complete) {
      upload = null;
      request = null;
      response = router.createResponse(socket, head);
      router.finishUpload(complete, response);
    } else if (message instanceof LastHttpContent) {
      byte[] content = ByteBufUtil.getBytes(body);
      releaseBody();
      request = null;
      response = router.createResponse(socket, head);
      router.routeRequest(head, content, response);
    }
  }

  private void handleHead(HttpRequest head) {
    if (RowUpload.matchesUri(head.uri()) && !head.method().equals(HttpMethod.OPTIONS)) {
      isAuthenticating = true;
      awaitValue(
          router.authenticateRequest(head),
          user -> {
            isAuthenticating = false;
            upload = router.startUpload(head, user);
            requestBody(head);
          });
      return;
    }
    long contentLength = HttpUtil.getContentLength(head, 0L);
    limits.checkMessageSize(contentLength);
    if (contentLength <= UNRESERVED_BODY_BYTES && !HttpUtil.isTransferEncodingChunked(head)) {
      requestBody(head);
      return;
    }
    isAuthenticating = true;
    awaitValue(
        router.authenticateRequest(head),
        user -> {
          isAuthenticating = false;
          bodyOwner = user.getMemoryOwner();
          requestBody(head);
        });
  }

  private void requestBody(HttpRequest head) {
    if (HttpUtil.is100ContinueExpected(head)) {
      ByteBufUtil.writeAscii(socket.getBuffer(), "HTTP/1.1 100 Continue\r\n\r\n");
      socket.flushOutput();
    }
  }

  private void appendBody(ByteBuf content) {
    if (upload != null) {
      upload.appendContent(content);
      return;
    }
    long byteCount = (long) body.readableBytes() + content.readableBytes();
    limits.checkMessageSize(byteCount);
    if (byteCount > body.capacity()) {
      int capacity = (int) (byteCount + byteCount / 8);
      if (bodyOwner != null) {
        bodyMemory.resizeReservation(bodyOwner, capacity);
      }
      body.capacity(capacity);
    }
    body.writeBytes(content);
  }

  private void releaseBody() {
    if (upload != null) {
      upload.abandonUpload();
      upload = null;
    }
    bodyMemory.releaseReservation();
    bodyOwner = null;
    body = body.capacity() > ReservedBytes.UNRESERVED_BYTES ? Unpooled.buffer(0) : body.clear();
  }

  private void dropInput() {
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    releaseBody();
  }

  private void failRequest(RuntimeException failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
    HttpException refusal = HttpException.wrapFailure(cause == null ? failure : cause);
    if (refusal.getError().getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.atError().setCause(failure).log("cannot handle an HTTP request");
    }
    if (request != null) {
      // The rest of the request is unread, so the next one cannot be found.
      response = router.createResponse(socket, request);
      response.disableKeepAlive();
      socket.markUnreadInput();
      request = null;
    }
    if (response != null && !response.isFinished()) {
      response.sendError(refusal);
    }
  }

  private void closeIfIdle() {
    if (response == null && --remainingIdleCheckCount == 0) {
      channel.close();
    }
  }
}
