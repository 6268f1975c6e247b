package io.sluice.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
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

  /** A body up to this size is covered by the limit on connections and reserves nothing. */
  private static final int UNRESERVED_BODY_BYTES = 16 * 1024;

  /** A query that runs this long sends its schema and id without waiting for its rows. */
  private static final long SCHEMA_DELAY_MILLIS = 20;

  private static final int MAX_IDLE_CHECK_COUNT = 10;

  private final Channel channel;
  private final ClientLimits limits;
  private final SocketWriter socket;
  private final RequestRouter router;
  private final Runnable wakeUpAction = this::processInput;
  private final ArrayDeque<HttpObject> backlog = new ArrayDeque<>(2);
  private final Future<?> idleTimer;
  private ByteBuf body = Unpooled.buffer(0);
  private long reservedBytes;
  private @Nullable HttpRequest request;
  private @Nullable Response response;
  private @Nullable QueryResponder query;
  private int remainingIdleCheckCount = 1;
  private boolean isSchemaTimerStarted;
  private boolean isProcessing;

  /** Creates the handler of {@code channel}; one over the connection limit may not run queries. */
  public HttpConnection(Channel channel, HttpContext context, boolean isOverLimit) {
    this.channel = channel;
    this.limits = context.limits();
    this.socket = new SocketWriter(channel, limits);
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
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    releaseBody();
    if (query != null) {
      query.cancelQuery(
          new QueryException(
              SqlState.QUERY_CANCELED, "canceling statement because the client disconnected"));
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
    channel.config().setAutoRead(backlog.isEmpty());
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
    if (query != null && query.sendLines()) {
      query = null;
    }
    if (response != null && response.isFinished()) {
      response = null;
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
      limits.checkMessageSize(HttpUtil.getContentLength(head, 0L));
      if (HttpUtil.is100ContinueExpected(head)) {
        ByteBufUtil.writeAscii(socket.getBuffer(), "HTTP/1.1 100 Continue\r\n\r\n");
        socket.flushOutput();
      }
    }
    if (message instanceof HttpContent content) {
      appendBody(content.content());
    }
    if (message instanceof LastHttpContent) {
      byte[] content = ByteBufUtil.getBytes(body);
      releaseBody();
      request = null;
      response = new Response(socket, head);
      router.routeRequest(head, content, response);
    }
  }

  private void appendBody(ByteBuf content) {
    int byteCount = content.readableBytes();
    limits.checkMessageSize((long) body.readableBytes() + byteCount);
    if (body.readableBytes() + byteCount > UNRESERVED_BODY_BYTES) {
      limits.reserveSessionBytes(byteCount);
      reservedBytes += byteCount;
    }
    body.writeBytes(content);
  }

  private void releaseBody() {
    if (reservedBytes > 0) {
      limits.releaseSessionBytes(reservedBytes);
      reservedBytes = 0;
      body = Unpooled.buffer(0);
    }
    body.clear();
  }

  private void failRequest(RuntimeException failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
    HttpException refusal = HttpException.wrapFailure(cause == null ? failure : cause);
    if (refusal.getError().getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.atError().setCause(failure).log("cannot handle an HTTP request");
    }
    if (request != null) {
      // The rest of the request is unread, so the next one cannot be found.
      response = new Response(socket, request);
      response.disableKeepAlive();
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
