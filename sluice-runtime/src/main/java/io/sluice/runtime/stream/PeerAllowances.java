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
 *
 * <p>While its budget lasts, a node extends the allowance of each peer that has used some of it,
 * which spares medium exchanges their round trips for credit.
 */
final class PeerAllowances {
  private static final int BASE_BYTES = 256 << 10;
  private static final int EXTENDED_BYTES = 2 << 20;

  /** A stream uses at most one such part of an allowance, and no less returns in one message. */
  private static final int PART_COUNT = 4;

  private static final class Balance {
    long sendLimitBytes = BASE_BYTES;
    long sentBytes;
    long receiveLimitBytes = BASE_BYTES;
    long owedBytes;
  }

  private final Transport transport;

  @GuardedBy("this")
  private final Map<NodeAddress, Balance> balances = new HashMap<>();

  @GuardedBy("this")
  private long freeExtensionCount;

  PeerAllowances(Transport transport, long budgetBytes) {
    this.transport = transport;
    this.freeExtensionCount = budgetBytes / EXTENDED_BYTES;
  }

  /**
   * Takes {@code bytes} for a stream to {@code peer} that has already taken {@code streamBytes}.
   */
  synchronized boolean tryAcquire(NodeAddress peer, int bytes, long streamBytes) {
    Balance balance = getBalance(peer);
    if (balance.sentBytes + bytes > balance.sendLimitBytes
        || streamBytes + bytes > balance.sendLimitBytes / PART_COUNT) {
      return false;
    }
    balance.sentBytes += bytes;
    return true;
  }

  synchronized void handleExtension(NodeAddress peer, long limitBytes) {
    getBalance(peer).sendLimitBytes = limitBytes;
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
    boolean isExtended;
    synchronized (this) {
      Balance balance = getBalance(peer);
      balance.owedBytes += data.frame().length();
      if (balance.owedBytes < balance.receiveLimitBytes / PART_COUNT) {
        return;
      }
      returnedBytes = balance.owedBytes;
      balance.owedBytes = 0;
      isExtended = balance.receiveLimitBytes == BASE_BYTES && freeExtensionCount > 0;
      if (isExtended) {
        balance.receiveLimitBytes = EXTENDED_BYTES;
        freeExtensionCount--;
      }
    }
    if (isExtended) {
      transport.send(
          peer, new FlowMessage(FlowMessage.Kind.EXTENSION, data.streamId(), EXTENDED_BYTES));
    }
    transport.send(
        peer, new FlowMessage(FlowMessage.Kind.ALLOWANCE, data.streamId(), returnedBytes));
  }

  /** Restores the base allowance, because frames or returns may have been lost. */
  synchronized void resetPeer(NodeAddress peer) {
    if (balances.remove(peer) instanceof Balance balance
        && balance.receiveLimitBytes == EXTENDED_BYTES) {
      freeExtensionCount++;
    }
  }

  @GuardedBy("this")
  private Balance getBalance(NodeAddress peer) {
    return balances.computeIfAbsent(peer, _ -> new Balance());
  }
}
