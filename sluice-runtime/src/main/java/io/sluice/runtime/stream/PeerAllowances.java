package io.sluice.runtime.stream;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.NodeAddress;
import io.sluice.runtime.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes that each peer may send without a grant, which bound the data that arrives before its
 * receiver opens. Progress never depends on them. Thread-safe.
 */
final class PeerAllowances {
  static final int ALLOWANCE_BYTES = 256 << 10;

  /** Used allowance returns in amounts of at least this size, to save messages. */
  private static final int RETURN_BYTES = ALLOWANCE_BYTES / 4;

  private static final class Balance {
    long sentBytes;
    long owedBytes;
  }

  private final Transport transport;

  @GuardedBy("this")
  private final Map<NodeAddress, Balance> balances = new HashMap<>();

  PeerAllowances(Transport transport) {
    this.transport = transport;
  }

  /** Takes {@code bytes} of the allowance for sending to {@code peer}. */
  synchronized boolean tryAcquire(NodeAddress peer, int bytes) {
    Balance balance = getBalance(peer);
    if (balance.sentBytes + bytes > ALLOWANCE_BYTES) {
      return false;
    }
    balance.sentBytes += bytes;
    return true;
  }

  synchronized void handleReturn(NodeAddress peer, long bytes) {
    Balance balance = getBalance(peer);
    balance.sentBytes = Math.max(0, balance.sentBytes - bytes);
  }

  /** Returns the allowance that {@code message} used, once a query or nobody holds its frame. */
  void returnAllowance(NodeAddress peer, Message message) {
    if (!(message instanceof DataMessage data) || !data.onAllowance()) {
      return;
    }
    long returnedBytes;
    synchronized (this) {
      Balance balance = getBalance(peer);
      balance.owedBytes += data.frame().length();
      if (balance.owedBytes < RETURN_BYTES) {
        return;
      }
      returnedBytes = balance.owedBytes;
      balance.owedBytes = 0;
    }
    transport.send(
        peer, new FlowMessage(FlowMessage.Kind.ALLOWANCE, data.streamId(), returnedBytes));
  }

  /** Restores the full allowance, because frames or returns may have been lost. */
  synchronized void resetPeer(NodeAddress peer) {
    balances.remove(peer);
  }

  @GuardedBy("this")
  private Balance getBalance(NodeAddress peer) {
    return balances.computeIfAbsent(peer, _ -> new Balance());
  }
}
