package io.sluice.runtime.stream;

import io.sluice.runtime.io.Timer;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/**
 * The channels of one node. Thread-safe.
 *
 * <p>The ends of a channel open in any order. A link failure fails every end that has an open
 * stream with that peer. A sender is complete only when its receivers have answered, so if a
 * message is lost, at least one end fails.
 */
public final class StreamService {
  /** Early messages wait at least this long, which exceeds the time to detect a failed node. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Transport transport;
  private final Timer timer;
  private final PeerAllowances allowances;
  private final EndpointTable senders = new EndpointTable();
  private final EndpointTable receivers = new EndpointTable();
  private final AtomicBoolean expiryScheduled = new AtomicBoolean();

  /** Creates the service and registers it with {@code transport}. */
  public StreamService(Transport transport, Timer timer) {
    this.transport = transport;
    this.timer = timer;
    this.allowances = new PeerAllowances(transport);
    transport.registerHandler(DataMessage.TYPE, this::handleData);
    transport.registerHandler(FlowMessage.TYPE, this::handleFlow);
    transport.addLinkListener(this::handleLinkFailure);
  }

  /**
   * Opens a sending end, which the caller closes.
   *
   * @param priority returns the priority of the frames, which must never become more urgent
   */
  public FrameSender openSender(ChannelEnd end, IntSupplier priority) {
    FrameSender sender = new FrameSender(this, end, priority);
    senders.addEndpoint(sender);
    return sender;
  }

  /** Opens a receiving end, which the caller closes. Early frames arrive before this returns. */
  public FrameReceiver openReceiver(ChannelEnd end, FrameListener listener) {
    FrameReceiver receiver = new FrameReceiver(this, end, listener);
    returnAllowances(receivers.addEndpoint(receiver));
    receiver.runDeferredCalls();
    return receiver;
  }

  public NodeAddress getLocalAddress() {
    return transport.getLocalAddress();
  }

  /** Returns the number of ends that are not closed. */
  public int getOpenEndCount() {
    return senders.listEndpoints().size() + receivers.listEndpoints().size();
  }

  Transport getTransport() {
    return transport;
  }

  PeerAllowances getAllowances() {
    return allowances;
  }

  void removeSender(FrameSender sender) {
    senders.removeEndpoint(sender, false);
  }

  void removeReceiver(FrameReceiver receiver, boolean endedEarly) {
    receivers.removeEndpoint(receiver, endedEarly);
    if (endedEarly) {
      scheduleExpiry();
    }
  }

  private void handleData(NodeAddress sender, DataMessage message) {
    // A frame that needed a grant cannot precede its receiver.
    boolean mayBeEarly = message.onAllowance() || message.frame().length() == 0;
    if (!routeMessage(receivers, message.channelId(), sender, message, mayBeEarly)) {
      allowances.returnAllowance(sender, message);
    }
  }

  private void handleFlow(NodeAddress sender, FlowMessage message) {
    switch (message.kind()) {
      case BACKLOG -> routeMessage(receivers, message.channelId(), sender, message, true);
      case CREDIT -> routeMessage(senders, message.channelId(), sender, message, false);
      case CLOSE -> routeMessage(senders, message.channelId(), sender, message, true);
      case ALLOWANCE -> allowances.handleReturn(sender, message.offset());
    }
  }

  /** Returns whether the message is held for an end that has not opened. */
  private boolean routeMessage(
      EndpointTable table, ChannelId id, NodeAddress sender, Message message, boolean mayBeEarly) {
    boolean held =
        table.routeMessage(id, sender, message, mayBeEarly) == EndpointTable.Outcome.HELD;
    if (held) {
      scheduleExpiry();
    }
    return held;
  }

  private void handleLinkFailure(NodeAddress peer, String reason) {
    allowances.resetPeer(peer);
    senders.listEndpoints().forEach(sender -> sender.handleLinkFailure(peer, reason));
    receivers.listEndpoints().forEach(receiver -> receiver.handleLinkFailure(peer, reason));
  }

  private void scheduleExpiry() {
    if (!expiryScheduled.get() && expiryScheduled.compareAndSet(false, true)) {
      timer.scheduleAction(RETENTION_NANOS, this::expireRecords);
    }
  }

  private void expireRecords() {
    senders.expireRecords();
    returnAllowances(receivers.expireRecords());
    expiryScheduled.set(false);
    if (senders.hasRecords() || receivers.hasRecords()) {
      scheduleExpiry();
    }
  }

  private void returnAllowances(List<EndpointTable.Envelope> envelopes) {
    envelopes.forEach(
        envelope -> allowances.returnAllowance(envelope.sender(), envelope.message()));
  }
}
