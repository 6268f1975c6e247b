package io.sluice.runtime.transport;

/**
 * Sends messages between nodes. Thread-safe.
 *
 * <p>A message is delivered at most once. It never overtakes an earlier message to the same peer
 * that has the same or a more urgent priority. If one is lost, the sender's link listeners are
 * called; a later message opens a new connection.
 */
public interface Transport {
  /** The priority of control messages, which precede the data of every query. */
  int CONTROL_PRIORITY = -1;

  NodeAddress getLocalAddress();

  /** Registers the only handler of {@code type}. A message without a handler is dropped. */
  <M extends Message> void registerHandler(MessageType<M> type, MessageHandler<M> handler);

  void addLinkListener(LinkListener listener);

  /**
   * Queues {@code message} without blocking. The caller bounds and accounts for what it queues, and
   * must hold no lock that a handler takes, because delivery to the node itself is synchronous.
   *
   * @param priority {@link #CONTROL_PRIORITY}, or the priority level of the query
   */
  void send(NodeAddress peer, int priority, Message message);

  /** Sends {@code message} with {@link #CONTROL_PRIORITY}. */
  default void send(NodeAddress peer, Message message) {
    send(peer, CONTROL_PRIORITY, message);
  }
}
