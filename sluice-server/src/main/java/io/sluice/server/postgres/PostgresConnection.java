package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.CloseReasons;
import io.sluice.server.net.SocketWriter;
import io.sluice.server.session.ServerContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client of the PostgreSQL port. It handles buffered messages in order until one must wait, for
 * a query or for the socket, and continues when that event occurs.
 */
public final class PostgresConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresConnection.class);

  private static final int PROBE_INTERVAL_MILLIS = 500;
  private static final CompletableFuture<?> NO_RELOAD = CompletableFuture.completedFuture(true);

  private final Channel channel;
  private final ClientLimits limits;
  private final MessageReader reader;
  private final SocketWriter socket;
  private final MessageWriter writer;
  private final Runnable wakeUpAction = this::processInput;
  private @Nullable StartupProtocol startup;
  private @Nullable QueryProtocol queries;
  private Operation operation = Operation.COMPLETED;
  private Supplier<CompletableFuture<?>> credentialReload = () -> NO_RELOAD;
  private CompletableFuture<?> awaitedReload = NO_RELOAD;
  private boolean isProcessing;
  private boolean isProbing;

  /** Odd while messages wait or are being handled, and even while the connection is idle. */
  private volatile long activityId;

  /** Creates the handler of {@code channel}; one over the connection limit may only cancel. */
  public PostgresConnection(Channel channel, ServerContext server, boolean isOverLimit) {
    this.channel = channel;
    this.limits = server.limits();
    this.reader = new MessageReader(server.limits());
    this.socket = new SocketWriter(channel, server.limits());
    this.writer = new MessageWriter(socket);
    socket.setDrainListener(wakeUpAction);
    this.startup = new StartupProtocol(this, server, isOverLimit);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (!socket.isClosing()) {
        setActive(true);
        reader.appendBytes(bytes);
      }
    } finally {
      bytes.release();
    }
    processInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reader.releaseReservation();
    closeSession();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.atDebug().setCause(cause).log("closing a client connection");
    channel.close();
  }

  Channel getChannel() {
    return channel;
  }

  MessageWriter getWriter() {
    return writer;
  }

  /** Returns the action that continues the current operation. It must run on the event loop. */
  Runnable getWakeUpAction() {
    return wakeUpAction;
  }

  /** Continues the current operation soon. Any thread may call this. */
  void scheduleWakeUp() {
    channel.eventLoop().execute(wakeUpAction);
  }

  /** Continues the current operation after the event loop has served its other sockets. */
  void yieldEventLoop() {
    // A task without a delay would run before the next poll.
    channel.eventLoop().schedule(wakeUpAction, 1, TimeUnit.NANOSECONDS);
  }

  /** Fails the unfinished operation, if there is one. No portal of it may be running. */
  void failOperation(QueryException reason) {
    if (operation != Operation.COMPLETED) {
      operation =
          () -> {
            throw reason;
          };
      scheduleWakeUp();
    }
  }

  /**
   * Identifies the current run of messages, or the idle time after it. Any thread may call this.
   */
  long getActivityId() {
    return activityId;
  }

  /** Handles no further message, and closes the connection once {@code step} has ended. */
  void closeAfter(CompletableFuture<?> step) {
    continueAfter(step.handle((_, _) -> true), _ -> closeConnection());
  }

  /** Handles no further message until {@code action} has run with the result of {@code step}. */
  <T> void continueAfter(CompletableFuture<T> step, Consumer<T> action) {
    operation =
        Operation.awaitValue(
            step,
            this::scheduleWakeUp,
            value -> {
              action.accept(value);
              return Operation.COMPLETED;
            });
  }

  /** Makes the connection wait whenever the result of {@code source} is not done. */
  void setCredentialReload(Supplier<CompletableFuture<?>> source) {
    credentialReload = source;
  }

  /** A message whose body is valid until the next one is taken, or the operation waits. */
  record Message(char type, MessageBody body) {}

  /** Takes the next message for the current operation, or returns null if it is incomplete. */
  @Nullable Message pollCopyMessage() {
    if (queries == null || !reader.hasBufferedBytes()) {
      return null;
    }
    char type = reader.peekType();
    MessageBody body = reader.pollMessage(1, queries.getMemoryOwner());
    return body == null ? null : new Message(type, body);
  }

  /** Ends the startup phase. */
  void startQueries(QueryProtocol protocol) {
    startup = null;
    queries = protocol;
    limits.addSession();
  }

  /** Reports {@code error} as fatal and closes the connection. */
  void failConnection(QueryException error) {
    if (!socket.isClosing()) {
      CloseReasons.setReason(channel, error);
      writer.writeError("FATAL", error);
      closeConnection();
    }
  }

  void closeConnection() {
    socket.flushAndClose();
    closeSession();
  }

  private void closeSession() {
    operation = Operation.COMPLETED;
    if (queries != null) {
      queries.closeSession();
      queries = null;
      limits.removeSession();
    }
  }

  private void processInput() {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    try {
      while (channel.isActive()
          && !socket.isClosing()
          && hasCurrentCredentials()
          && advanceOperation()
          && startOperation()) {
        // Each iteration completes one message.
      }
      if (channel.isActive() && !socket.isClosing()) {
        reader.trimBuffer();
      }
    } catch (RuntimeException e) {
      failConnection(wrapFailure(e));
    } catch (Error e) {
      // The state is unknown, and the client must not wait for a response.
      channel.close();
      throw e;
    } finally {
      isProcessing = false;
    }
    if (socket.isClosing()) {
      reader.releaseReservation();
    }
    setActive(operation != Operation.COMPLETED || reader.hasBufferedBytes());
    channel.config().setAutoRead(reader.needsInput());
    if (!reader.needsInput() && !isProbing) {
      scheduleProbe();
    }
  }

  private void setActive(boolean isActive) {
    long currentId = activityId;
    if (isActive != (currentId % 2 == 1)) {
      activityId = currentId + 1;
    }
  }

  private void scheduleProbe() {
    isProbing = true;
    channel.eventLoop().schedule(this::probeClient, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * While the socket is not read, a client's close waits behind its unread messages. A message to a
   * closed socket reveals it, and ParameterStatus is valid at any time.
   */
  private void probeClient() {
    isProbing = false;
    if (channel.isActive() && queries != null && !reader.needsInput()) {
      if (socket.checkCapacity()) {
        writer.writeParameterStatus("server_encoding", "UTF8");
        socket.flushOutput();
      }
      scheduleProbe();
    }
  }

  /** Returns false, and schedules a wake-up, while the credentials are reloaded after a pause. */
  private boolean hasCurrentCredentials() {
    CompletableFuture<?> reload = credentialReload.get();
    if (reload.isDone()) {
      return true;
    }
    if (reload != awaitedReload) {
      awaitedReload = reload;
      var _ = reload.thenRun(this::scheduleWakeUp);
    }
    return false;
  }

  /** Returns whether the current operation is complete. */
  private boolean advanceOperation() {
    try {
      if (!operation.advance()) {
        return false;
      }
    } catch (RuntimeException e) {
      reportFailure(e);
    }
    operation = Operation.COMPLETED;
    if (queries != null) {
      queries.releaseRequest();
    }
    return true;
  }

  /** Starts handling the next message, and returns whether there was one. Errors here are fatal. */
  private boolean startOperation() {
    if (!reader.hasBufferedBytes() || !socket.checkCapacity()) {
      return false;
    }
    if (startup != null) {
      return startup.handleInput(reader);
    }
    char type = reader.peekType();
    QueryProtocol.checkMessageType(type);
    if (queries == null) {
      return false;
    }
    MessageBody body;
    try {
      body = reader.pollMessage(1, queries.getMemoryOwner());
    } catch (QueryException e) {
      queries.refuseMessage(type, e);
      return true;
    }
    if (body == null) {
      return false;
    }
    try {
      operation = queries.handleMessage(type, body);
    } catch (RuntimeException e) {
      reportFailure(e);
    }
    return true;
  }

  private void reportFailure(RuntimeException failure) {
    QueryException error = wrapFailure(failure);
    if (queries == null || error.getSqlState() == SqlState.INVALID_AUTHORIZATION_SPECIFICATION) {
      failConnection(error);
    } else {
      queries.reportError(error);
    }
  }

  private static QueryException wrapFailure(RuntimeException failure) {
    if (!(failure instanceof QueryException)) {
      LOGGER.atError().setCause(failure).log("cannot handle a client's message");
    }
    return QueryException.wrapFailure(failure);
  }
}
