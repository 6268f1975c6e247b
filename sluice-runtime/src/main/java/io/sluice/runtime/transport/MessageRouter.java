package io.sluice.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.error.BackgroundFailures;
import io.sluice.runtime.io.HandlerBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The handlers and link listeners of a transport. Thread-safe. */
public final class MessageRouter {

  private record Route<M extends Message>(MessageType<M> type, MessageHandler<M> handler) {
    /** Routes are found by the code of the message's own type, which determines its class. */
    @SuppressWarnings("unchecked")
    void deliverMessage(NodeAddress sender, Message message) {
      handler.handleMessage(sender, (M) message);
    }
  }

  private final Map<Integer, Route<?>> routes = new ConcurrentHashMap<>();
  private final List<LinkListener> linkListeners = new CopyOnWriteArrayList<>();

  public <M extends Message> void registerHandler(MessageType<M> type, MessageHandler<M> handler) {
    if (routes.putIfAbsent(type.code(), new Route<>(type, handler)) != null) {
      throw new IllegalStateException("Message type code=" + type.code() + " has a handler");
    }
  }

  public void addLinkListener(LinkListener listener) {
    linkListeners.add(listener);
  }

  /** Passes {@code message} to its handler by reference. */
  public void deliverMessage(NodeAddress sender, Message message) {
    Route<?> route = routes.get(message.getType().code());
    if (route != null) {
      route.deliverMessage(sender, message);
    }
  }

  /** Decodes a message of type {@code code} and passes it to its handler. */
  public void deliverEncoded(NodeAddress sender, int code, ByteBuf body) {
    Route<?> route = routes.get(code);
    if (route != null) {
      HandlerBudget.runHandler(
          route.handler().getClass(),
          body.readableBytes(),
          () -> route.deliverMessage(sender, route.type().decoder().apply(body)));
    }
  }

  public void reportLinkFailure(NodeAddress peer, String reason) {
    for (LinkListener listener : linkListeners) {
      try {
        HandlerBudget.runHandler(
            listener.getClass(), 0, () -> listener.handleLinkFailure(peer, reason));
      } catch (RuntimeException exception) {
        BackgroundFailures.recordFailure("A link listener threw for peer=" + peer, exception);
      }
    }
  }
}
