package io.sluice.runtime.transport;

/** Receives the messages of one type. */
@FunctionalInterface
public interface MessageHandler<M extends Message> {
  /**
   * Handles {@code message} without blocking, and within the {@link
   * io.sluice.runtime.io.HandlerBudget}. Calls for different senders may be concurrent. A message
   * from the node itself arrives on the sending thread, inside {@link Transport#send}.
   */
  void handleMessage(NodeAddress sender, M message);
}
