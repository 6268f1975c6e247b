package io.sluice.runtime.stream;

import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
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

  private static final int ALLOWANCE_POOL_DIVISOR = 128;

  private static final int LOAN_POOL_DIVISOR = 8;

  private final Transport transport;
  private final LoanBudget loanBudget;
  private final Timer timer;
  private final PeerAllowances allowances;
  private final EndpointTable senders = new EndpointTable();
  private final EndpointTable receivers = new EndpointTable();
  private final AtomicBoolean expiryScheduled = new AtomicBoolean();

  /** Creates the service and registers it with {@code transport}. */
  public StreamService(Transport transport, Timer timer, MemoryPool pool) {
    this.transport = transport;
    this.timer = timer;
    this.loanBudget = new LoanBudget(pool.getCapacityBytes() / LOAN_POOL_DIVISOR);
    this.allowances =
        new PeerAllowances(transport, pool.getCapacityBytes() / ALLOWANCE_POOL_DIVISOR);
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
    receivers
        .addEndpoint(receiver)
        .forEach(early -> allowances.returnAllowance(early.sender(), early.message()));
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

  LoanBudget getLoanBudget() {
    return loanBudget;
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
    routeToReceiver(sender, message, message.onAllowance() || message.frame().length() == 0);
  }

  private void handleFlow(NodeAddress sender, FlowMessage message) {
    switch (message.kind()) {
      case BACKLOG -> routeToReceiver(sender, message, true);
      case CREDIT, VERIFIED -> senders.routeMessage(sender, message, false);
      case CLOSE -> {
        if (senders.routeMessage(sender, message, true) == EndpointTable.Outcome.HELD) {
          scheduleExpiry();
        }
      }
      case PROBE -> {}
      case EXTENSION -> allowances.handleExtension(sender, message.offset());
      case ALLOWANCE -> allowances.handleReturn(sender, message.offset());
    }
  }

  private void routeToReceiver(NodeAddress sender, StreamMessage message, boolean mayBeEarly) {
    switch (receivers.routeMessage(sender, message, mayBeEarly)) {
      case DELIVERED -> allowances.returnAllowance(sender, message);
      case HELD -> scheduleExpiry();
      case DROPPED -> rejectMessage(sender, message);
    }
  }

  /** Stops a sender whose receiver is gone; the receiver's own close message may have been lost. */
  private void rejectMessage(NodeAddress sender, StreamMessage message) {
    allowances.returnAllowance(sender, message);
    transport.send(sender, new FlowMessage(FlowMessage.Kind.CLOSE, message.streamId(), 0));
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
    receivers
        .expireRecords()
        .forEach(expired -> rejectMessage(expired.sender(), expired.message()));
    expiryScheduled.set(false);
    if (senders.hasRecords() || receivers.hasRecords()) {
      scheduleExpiry();
    }
  }
}
